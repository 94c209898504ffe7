package operator

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// Apply signs the settings in pollen.toml into a new catalog. Every other
// change does so too.
func (d *Directory) Apply() error {
	return d.updateCatalog(func(*catalog.Catalog) error { return nil })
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
	if _, err := catalog.Decode(authority.PublicKey(), d.Catalog().Signed()); err != nil {
		return nil, fmt.Errorf("%s is the key of another operator directory: %w", path, err)
	}
	return authority, nil
}

// runLocked calls action with the directory's lock held and its catalog reloaded.
func (d *Directory) runLocked(action func(*identity.Authority) error) (err error) {
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	lock, err := disk.LockDirectory(disk.OS{}, d.getPath(PrivateDirectoryName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := d.loadCatalog(); err != nil {
		return err
	}
	return action(authority)
}

// updateCatalog calls change under the lock with a shallow copy of the newest
// catalog, then signs and stores the result. It returns ErrOutdated or ErrCopied
// without calling change.
func (d *Directory) updateCatalog(change func(next *catalog.Catalog) error) error {
	return d.runLocked(func(authority *identity.Authority) error {
		if err := d.checkNewestLocked(); err != nil {
			return err
		}
		next := *d.Catalog()
		if err := d.saveEmbargoKeys(authority, &next); err != nil { // A restored backup may lack some.
			return err
		}
		if err := change(&next); err != nil {
			return err
		}
		return d.writeCatalog(authority, next)
	})
}

// writeCatalog stores next under a new sequence number, unless nothing changed:
// each new catalog is sent to every member.
func (d *Directory) writeCatalog(authority *identity.Authority, next catalog.Catalog) error {
	next = d.applyConfig(next)
	if err := d.assignEgressAccount(&next); err != nil {
		return err
	}
	if reflect.DeepEqual(&next, d.Catalog()) {
		return d.storeCatalog(&next) // An interrupted command may have written only the checkpoint.
	}
	if err := d.checkOrderHidesNames(&next, time.Now()); err != nil {
		return err
	}
	next.Sequence = max(next.Sequence+1, d.MinSequence)
	signed, err := catalog.Sign(authority, next)
	if err != nil {
		return err
	}
	return d.storeCatalog(signed)
}

func (d *Directory) storeCatalog(signed *catalog.Catalog) error {
	if err := d.writeCheckpoint(signed); err != nil {
		return err
	}
	if err := disk.WriteFile(d.getPath(catalogFileName), signed.Signed(), 0o644); err != nil {
		return err
	}
	return d.loadCatalog()
}
