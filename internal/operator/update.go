package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"time"

	"pollen/internal/migrations/operatorfiles"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// A writer that has lost a race waits a random time, whose limit doubles from minRetryDelay to maxRetryDelay.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// Transaction is one command's entry before it is signed.
type Transaction struct {
	*state.Transaction
	Authority *identity.Authority
	draft     *changelog.Draft
	settings  settingsFile
	// migration is nil, or the parent of draft, which commit stores first. So a dry run or a refusal migrates nothing.
	migration *state.View
	// unstored is nil, or the version that the entry adds.
	unstored *manifest.Source
	// publishesMembers means that members get a new catalog even if the operator's last one lacks only invitations or an amendment.
	publishesMembers bool
}

// Apply signs the settings in pollen.toml. Every other change does so too.
func (d *Directory) Apply() error {
	return d.Update(func(t *Transaction) error {
		t.publishesMembers = true
		return nil
	})
}

// ConfirmShares signs that the origins at addresses have saved the current catalog, so that the other
// origins can use their raised shares. It signs nothing if no share awaits those origins.
func (d *Directory) ConfirmShares(addresses []string) error {
	return d.UpdateCatalog(func(next *catalog.Catalog) error {
		next.ConfirmShareChanges(func(address string) bool { return slices.Contains(addresses, address) })
		return nil
	})
}

// UpdateCatalog is Update for a change of the catalog alone.
func (d *Directory) UpdateCatalog(change func(next *catalog.Catalog) error) error {
	return d.Update(func(t *Transaction) error { return change(t.Catalog) })
}

// Update appends what action adds to the newest state as one entry, or nothing. It calls action again if another
// writer was first. It returns ErrOutdated or ErrCopied without calling action.
func (d *Directory) Update(action func(*Transaction) error) error {
	return d.runWriter(func(authority *identity.Authority) error {
		t, err := d.begin(authority)
		if err == nil {
			err = action(t)
		}
		if err != nil {
			return err
		}
		return d.commit(t)
	})
}

// UpdateSlowly is Update for an action that takes long. Other commands run meanwhile, and those that change only members do not repeat it.
func (d *Directory) UpdateSlowly(action func(*Transaction) error) error {
	var finished *Transaction
	for {
		var started *Transaction
		err := d.runWriter(func(authority *identity.Authority) error {
			t, err := d.begin(authority)
			if err != nil || finished == nil || !finished.Rebase(t.Base) {
				started = t
				return err
			}
			finished.draft, finished.migration = t.draft, t.migration
			return d.commit(finished)
		})
		if err != nil || started == nil {
			return err
		}
		if finished, err = started, action(started); err != nil {
			return err
		}
	}
}

// runWriter calls write until it loses no race. It holds the directory's lock, which orders the writes of the files beside the log.
func (d *Directory) runWriter(write func(*identity.Authority) error) error {
	authority, err := d.LoadAuthority()
	if err == nil {
		err = disk.CheckOwner(d.getPath(PrivateDirectoryName))
	}
	var lock io.Closer
	if err == nil {
		lock, err = d.WaitForLock(d.getPath(PrivateDirectoryName, "lock"))
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	for maxDelay := minRetryDelay; ; maxDelay = min(2*maxDelay, maxRetryDelay) {
		if err := d.writeInTurn(authority, write); !errors.Is(err, changelog.ErrConflict) {
			return err
		}
		time.Sleep(rand.N(maxDelay))
	}
}

// writeInTurn calls write while the shop, which would otherwise win every race, waits.
func (d *Directory) writeInTurn(authority *identity.Authority, write func(*identity.Authority) error) error {
	if err := d.checkNotMoved(); err != nil {
		return err
	}
	if len(d.own.Load().Chain.Head().Delegates) > 0 {
		endTurn, err := changelog.WaitForTurn(context.Background(), d.storage)
		if err != nil {
			return err
		}
		defer endTurn()
	}
	return write(authority)
}

// begin starts a transaction after the newest entry that the storage or Log has.
func (d *Directory) begin(authority *identity.Authority) (*Transaction, error) {
	if err := d.reloadLog(); err != nil {
		return nil, err
	}
	if err := d.checkOriginal(); err != nil {
		if outdatedErr := d.checkIncluded(d.own.Load()); outdatedErr != nil {
			return nil, outdatedErr
		}
		return nil, err
	}
	own, err := d.catchUpStorage()
	if err == nil {
		err = d.checkIncluded(own)
	}
	var migration *state.View
	if err == nil {
		migration, err = d.planMigration()
	}
	if own = cmp.Or(migration, own); err == nil && own.Chain == nil {
		err = errNoLog
	}
	if err != nil {
		return nil, err
	}
	t, err := d.beginAfter(authority, &own.State, own.Chain.NewDraft())
	if err == nil {
		t.migration = migration
		d.resolveDisputedReleases(t.Catalog, time.Now())
	}
	return t, err
}

func (d *Directory) beginAfter(authority *identity.Authority, base *state.State, draft *changelog.Draft) (t *Transaction, err error) {
	t = &Transaction{Transaction: base.Begin(), Authority: authority, draft: draft}
	if t.settings, err = d.readSettings(base); err != nil {
		return nil, err
	}
	t.PutRecord(state.SettingsRecord, t.settings.text)
	return t, nil
}

// catchUpStorage stores each entry by which a branch of Log continues the storage, and calls completeEarlierCommands.
func (d *Directory) catchUpStorage() (_ *state.View, err error) {
	switch {
	case d.isMigratedElsewhere():
		err = d.adoptMigratedLog()
	case d.hasFormerFiles(): // Any log of the servers is another branch.
		return d.own.Load(), nil
	}
	if err == nil {
		err = d.fastForwardStorage()
	}
	if err == nil {
		err = d.completeEarlierCommands()
	}
	return d.own.Load(), err
}

// completeEarlierCommands runs each step that follows an entry, in case its command was interrupted before it.
func (d *Directory) completeEarlierCommands() error {
	_ = os.Remove(d.getPath(incompleteFileName)) // Only an Init that was killed at its last step leaves it.
	err, chain := errors.Join(d.saveNamesKey(), d.restoreOwnKeys()), d.own.Load().Chain
	if chain == nil {
		return err
	}
	_ = changelog.DeleteOldSnapshots(context.Background(), d.storage, chain) // An erasure repeats it, and reports a failure.
	return errors.Join(err, operatorfiles.Remove(d.Path))
}

func (d *Directory) fastForwardStorage() error {
	for _, branch := range d.listMissingBranches(d.own.Load()) {
		isStored, err := changelog.FastForward(context.Background(), d.storage, d.own.Load().Chain, branch)
		if isStored {
			err = d.readLog()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// commit appends t. Without the epoch marker a local log may have lost entries, so it signs its catalog in a new
// epoch, which members prefer to the catalog of any lost entry.
func (d *Directory) commit(t *Transaction) error {
	next, err := d.prepareCatalog(t)
	if err == nil {
		err = d.storeMigration(t.migration)
	}
	if err != nil {
		return err
	}
	parent := d.own.Load().Chain
	if !d.isLogLocal() || parent == nil {
		return d.signEntry(t, next)
	}
	hasMarker := d.getEpochMarker(parent).claim()
	if !hasMarker && next != nil && t.draft.Position.Epoch == parent.Head().Position.Epoch {
		t.draft.StartEpoch(uint32(d.ClockOffsets.readLaterTime().Unix()))
	}
	err = d.signEntry(t, next)
	chain := d.own.Load().Chain
	isOwnHead := chain.Head().ID == t.draft.ID || chain == parent && !errors.Is(err, changelog.ErrUnknownOutcome)
	if isOwnHead && (hasMarker || chain.Head().Position.Epoch > parent.Head().Position.Epoch) {
		d.getEpochMarker(chain).create()
	}
	return err
}

// signEntry appends t with unsigned, the result of prepareCatalog. It appends nothing if nothing has changed.
func (d *Directory) signEntry(t *Transaction, unsigned *catalog.Catalog) (err error) {
	if d.entryIDs != nil {
		t.draft.ID = changelog.ID(d.entryIDs())
	}
	var signed *catalog.Catalog
	if unsigned != nil {
		t.draft.SetDelegates(listDelegates(unsigned))
		unsigned.Entry, unsigned.Sequence = t.draft.Stamp(), t.draft.Position.Sequence()
		if signed, err = catalog.Sign(t.Authority, *unsigned); err != nil {
			return err
		}
	}
	if keys := DeriveEmbargoKeys(t.Authority, t.Catalog); keys.Len() > 0 {
		t.PutRecord(state.EmbargoKeysRecord, keys.Signed())
	}
	d.putReleaseRecords(t)
	if signed == nil && t.IsEmpty() {
		return errors.Join(d.writeCatalogFile(), d.writeSettings(t.settings), d.completeErasure(t))
	}
	operatorKey, draft := t.Authority.PublicKey(), t.draft
	change := t.BuildChange(d.ClockOffsets.readLaterTime().Unix(), signed)
	next, err := t.Base.Apply(operatorKey, state.Entry{Stamp: draft.Stamp(), Change: change})
	if err == nil {
		draft.Payload, err = change.Encode()
	}
	if draft.IsSnapshot = draft.IsSnapshot || t.ErasesPersonalData || d.own.Load().Chain.NeedsSnapshot(draft.Payload); draft.IsSnapshot && err == nil {
		draft.Payload, err = next.EncodeSnapshot(operatorKey)
	}
	if err == nil {
		err = d.writePendingSettings(t.settings, draft.Stamp())
	}
	if err == nil {
		err = d.appendEntry(draft, next)
	}
	if err != nil {
		return err
	}
	// The entry is in force. An older checkpoint or base text stays valid, and the next command writes the catalog file.
	_ = errors.Join(d.writeCheckpoint(draft.Stamp()), d.writeCatalogFile(), d.writeSettings(t.settings))
	return d.completeErasure(t)
}

// completeErasure deletes the snapshots that decrypt what t has erased, if anything.
func (d *Directory) completeErasure(t *Transaction) error {
	if !t.ErasesPersonalData {
		return nil
	}
	if err := changelog.DeleteOldSnapshots(context.Background(), d.storage, d.own.Load().Chain); err != nil {
		return fmt.Errorf("the change is signed, but erased addresses stay readable until the next command that signs: %w", err)
	}
	return nil
}

func (d *Directory) writeCatalogFile() error {
	path, signed := d.getPath(catalogFileName), d.own.Load().Catalog.Base().Signed()
	if stored, _ := os.ReadFile(path); bytes.Equal(stored, signed) {
		return nil
	}
	return disk.WriteFile(path, signed, 0o644)
}

// appendEntry stores draft. next is the state after it.
func (d *Directory) appendEntry(draft *changelog.Draft, next *state.State) error {
	chain, err := changelog.Append(context.Background(), d.storage, d.keys, draft)
	if errors.Is(err, changelog.ErrUnknownOutcome) {
		return fmt.Errorf("%w; the change may be in force, so look it up before you repeat the command; the servers get it with that lookup", err)
	}
	if err != nil {
		return err
	}
	return d.setStoredView(&state.View{Chain: chain, State: *next})
}

// setStoredView takes view, whose last entry this process has just stored.
func (d *Directory) setStoredView(view *state.View) error {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	if d.own.Load().Chain.Includes(view.Chain) { // WatchCatalog has already read the entry.
		return nil
	}
	return d.setOwnViewLocked(view)
}

// prepareCatalog returns the catalog of t for signing, or nil if members need no new one. Every member would
// fetch it, so a change that only adds invitations gets no new catalog.
func (d *Directory) prepareCatalog(t *Transaction) (*catalog.Catalog, error) {
	current, next := t.Base.Catalog, d.Config.ApplyTo(*t.Catalog)
	if err := d.assignEgressAccount(&next); err != nil {
		return nil, err
	}
	if current != nil && !t.draft.IsSnapshot {
		uninvited := next
		uninvited.SetMemberRanges(current.ListMemberRanges())
		isCountDue := current.Published().IsFarBelow(next.MemberCount) || t.publishesMembers && current != current.Base()
		if reflect.DeepEqual(&uninvited, current) && !isCountDue {
			return nil, nil
		}
	}
	if err := d.checkOrderHidesNames(&next, t.unstored); err != nil {
		return nil, err
	}
	next.RecordBudgetChange(current, time.Now().Unix())
	next.RecordShareChange(current)
	if d.AreServersSilent && current.NewestVersion() == 0 && d.isKnownUnserved() { // No origin has a pack or a stream that it could send at its former share.
		next.ConfirmShareChanges(func(string) bool { return true })
	}
	return &next, nil
}
