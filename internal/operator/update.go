package operator

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// Apply signs the settings in pollen.toml into a new catalog. Every other
// change does so too.
func (d *Directory) Apply() error {
	return d.updateCatalog(func(*catalog.Catalog) error { return nil })
}

// ConfirmShares signs that the origins at addresses have saved the current catalog, so that no other waits for them. It signs nothing if none does.
func (d *Directory) ConfirmShares(addresses []string) error {
	return d.updateCatalog(func(next *catalog.Catalog) error {
		next.ConfirmShareChanges(func(address string) bool { return slices.Contains(addresses, address) })
		return nil
	})
}

// CheckApplied returns an error if pollen.toml has settings that are not in the
// catalog. A server calls it at startup, so that a lowered budget is never
// silently ignored.
func (d *Directory) CheckApplied() error {
	if !d.matchesConfig(d.stored.Load()) {
		return fmt.Errorf("%s differs from the signed catalog; run \"pollen apply\" on the machine that has the operator key", d.getPath(ConfigFileName))
	}
	return nil
}

// LoadAuthority returns the operator's private key.
func (d *Directory) LoadAuthority() (*identity.Authority, error) {
	path := d.getPath(PrivateDirectoryName, authorityFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("this command needs the operator key; run it on the machine that has the key: %w", err)
	}
	authority, err := identity.DecodeAuthority(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if _, err := catalog.Decode(authority.PublicKey(), d.Catalogs.List()[0].Signed()); err != nil {
		return nil, fmt.Errorf("%s is the key of another operator directory: %w", path, err)
	}
	return authority, nil
}

// updateCatalog calls change under the lock with a shallow copy of the newest
// catalog, then signs and stores the result. It returns ErrOutdated or ErrCopied
// without calling change.
func (d *Directory) updateCatalog(change func(next *catalog.Catalog) error) error {
	return d.runWithNextCatalog(func(authority *identity.Authority, next *catalog.Catalog) error {
		if err := change(next); err != nil {
			return err
		}
		return d.writeCatalog(authority, *next)
	})
}

// runWithNextCatalog is updateCatalog for an action that signs and stores next itself.
func (d *Directory) runWithNextCatalog(action func(authority *identity.Authority, next *catalog.Catalog) error) error {
	return d.runLocked(func(authority *identity.Authority) error {
		if err := d.checkNewestLocked(); err != nil {
			return err
		}
		next := *d.Catalog()
		d.resolveDisputedReleases(&next, time.Now())
		if err := d.saveEmbargoKeys(authority, &next); err != nil { // A restored backup may lack some.
			return err
		}
		d.staged.Store(new([]stagedFile))
		defer d.staged.Store(nil)
		return action(authority, &next)
	})
}

// writeCatalog signs and stores next.
func (d *Directory) writeCatalog(authority *identity.Authority, next catalog.Catalog) error {
	signed, err := d.signCatalog(authority, next, nil)
	if err == nil {
		err = d.saveEmbargoKeys(authority, signed)
	}
	if err != nil {
		return err
	}
	return d.storeCatalog(signed) // Also if nothing changed: an interrupted command may have written only the checkpoint.
}

// signCatalog makes every check that can refuse next, and signs it under a new sequence number, unless
// nothing changed: each new catalog is sent to every member. unstored is nil, or the version that next adds.
func (d *Directory) signCatalog(authority *identity.Authority, next catalog.Catalog, unstored *manifest.Source) (*catalog.Catalog, error) {
	next = d.applyConfig(next)
	if err := d.assignEgressAccount(&next); err != nil {
		return nil, err
	}
	if reflect.DeepEqual(&next, d.Catalog()) {
		return &next, nil
	}
	if err := d.checkOrderHidesNames(&next, unstored); err != nil {
		return nil, err
	}
	next.Sequence = max(next.Sequence+1, d.MinSequence)
	if current := d.Catalog(); current != nil && current.EgressLimit > 0 && next.Budget > current.Budget {
		next.BudgetRaiseTime = time.Now().Unix()
	}
	if current := d.Catalog(); current != nil && hasMemberChange(current, &next) {
		next.RecordMemberChange(current, d.ClockOffsets.readLaterTime())
	}
	next.RecordShareChange(d.Catalog())
	if d.AreServersSilent && d.Catalog().NewestVersion() == 0 { // No origin runs, or has a piece to send at its former share.
		next.ConfirmShareChanges(func(string) bool { return true })
	}
	next.RecordChanges(d.Catalog())
	signed, err := catalog.Sign(authority, next)
	if errors.Is(err, catalog.ErrTooLarge) && next.DeadlineAudiences != nil {
		next.DeadlineAudiences = nil
		signed, err = catalog.Sign(authority, next)
	}
	if errors.Is(err, catalog.ErrTooLarge) {
		omitEmbargoDigests(&next)
		signed, err = catalog.Sign(authority, next)
	}
	if errors.Is(err, catalog.ErrTooLarge) && next.SealedLabels != nil {
		next.SealedLabels = nil
		signed, err = catalog.Sign(authority, next)
	}
	if errors.Is(err, catalog.ErrTooLarge) {
		removeSealedTargets(&next)
		omitExclusions(&next)
		return catalog.Sign(authority, next)
	}
	return signed, err
}

func (d *Directory) storeCatalog(signed *catalog.Catalog) error {
	if err := d.writeStagedFiles(); err != nil {
		return err
	}
	if err := d.writeCheckpoint(signed); err != nil {
		return err
	}
	if err := disk.WriteFile(d.getPath(catalogFileName), signed.Signed(), 0o644); err != nil {
		return fmt.Errorf("the change is signed but not yet in force; the next command that signs, such as \"pollen apply\", completes it: %w", err)
	}
	return d.loadCatalog()
}
