package operator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pollen/internal/migrations/operatorfiles"
	"pollen/internal/operator/fork"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// ConfirmMove lets a copy sign instead of its original, because the operator states that it is
// the newest. It fails if Log or Catalogs holds something that the copy lacks.
func (d *Directory) ConfirmMove() error {
	return d.runWriter(func(*identity.Authority) error {
		err := d.reloadLog()
		if err == nil {
			err = d.checkIncluded(d.own.Load())
		}
		if err == nil {
			err = d.migrateToLog()
		}
		if err == nil {
			_, err = d.catchUpStorage()
		}
		if err == nil && d.own.Load().Chain == nil {
			err = errNoLog
		}
		if err != nil {
			return err
		}
		d.markNewest()
		return d.writeCheckpoint(d.own.Load().Chain.Head().Stamp())
	})
}

// JoinBranches signs one entry that joins every branch of Log, and every catalog that none has signed, by the rule of the
// package fork. The entry starts an epoch at now, and skips the member and version numbers that an unknown branch may
// have used. edit changes the joined catalog before it is signed. Both return sentences for the operator.
func (d *Directory) JoinBranches(now time.Time, edit func(next *catalog.Catalog) (notes []string)) (notes []string, err error) {
	err = d.runWriter(func(authority *identity.Authority) error {
		if err := d.repairStorage(); err != nil {
			return err
		}
		if err := d.migrateToLog(); err != nil {
			return err
		}
		own, err := d.catchUpStorage()
		if err != nil {
			return err
		}
		draft := own.Chain.NewDraft()
		draft.IsSnapshot = true
		draft.StartEpoch(uint32(now.Unix()))
		t, joinNotes, err := d.beginJoin(authority, own, draft)
		if err != nil {
			return err
		}
		if former := t.Catalog.MinPackVersion; d.HasPackRecord(former) && d.FollowsSkippedVersions(former) {
			t.PutRecord(formatSkipRecord(former), []byte{})
		}
		t.Catalog.MinPackVersion = max(t.Catalog.MinPackVersion, uint64(now.UnixMilli()))
		t.Catalog.RecoveryCount = max(t.Catalog.RecoveryCount, len(t.Catalog.LaterRanges)) + 1 // A catalog without RecoveryCount has one range for each recovery.
		notes = slices.Concat(joinNotes, edit(t.Catalog))
		if err := roster.StartRecoveryRange(t.Transaction); err != nil {
			return err
		}
		for err = d.commit(t); errors.Is(err, catalog.ErrTooLarge); err = d.commit(t) {
			name := findLargestGroup(t.Catalog.Groups)
			if len(t.Catalog.Groups[name]) == 0 {
				break
			}
			t.Catalog.ChangeSet(name, catalog.SetChange{Removed: t.Catalog.Groups[name]}) // An empty group grants no access that either branch denied.
			notes = append(notes, fmt.Sprintf(`group %q is empty, because the catalog had no room for it; "pollen group" adds members`, name))
		}
		if err != nil {
			return err
		}
		d.markNewest()
		return errors.Join(d.writeCheckpoint(draft.Stamp()), operatorfiles.Remove(d.Path)) // Those of a backup that has taken the servers' log.
	})
	return notes, err
}

// beginJoin returns the transaction of draft, whose Base has every branch and orphan.
func (d *Directory) beginJoin(authority *identity.Authority, own *state.View, draft *changelog.Draft) (t *Transaction, notes []string, err error) {
	var views []*state.View
	for _, branch := range d.Log.ListBranches() {
		view, err := own.Advance(authority.PublicKey(), d.keys, branch)
		if err != nil {
			return nil, nil, err
		}
		views = append(views, view)
		draft.Merge(branch)
	}
	if len(views) == 0 {
		return nil, nil, errNoLog
	}
	if t, err = d.beginAfter(authority, &views[0].State, draft); err != nil {
		return nil, nil, err
	}
	joined := t.Preview(draft.ID)
	replay := func(branch state.Fork) error {
		next := joined.Begin()
		added, err := fork.Replay(next, authority, branch)
		joined, notes = next.Preview(draft.ID), append(notes, added...)
		return err
	}
	for index, lost := range views[1:] {
		isMissedByWinner := func(revision changelog.ID) bool {
			return revision != 0 && !slices.ContainsFunc(views[:index+1], func(view *state.View) bool { return view.Chain.Contains(revision) })
		}
		isMissedByLost := func(revision changelog.ID) bool { return revision != 0 && !lost.Chain.Contains(revision) }
		err = errors.Join(err, replay(state.Fork{Lost: &lost.State, IsMissedByWinner: isMissedByWinner, IsMissedByLost: isMissedByLost}))
	}
	for _, orphan := range d.listOrphans(views...) {
		if draft.Include(orphan.Entry); orphan.Entry == (changelog.Stamp{}) {
			draft.Former.Join(orphan.Sequence)
		}
		err = errors.Join(err, d.checkServersKept(views[0].Catalog, orphan), replay(fork.DescribeOrphan(joined, orphan)))
	}
	t.Transaction, t.settings.text = joined.Begin(), joined.Records[state.SettingsRecord]
	t.ErasesPersonalData = true // The other branch may have erased an address.
	return t, notes, errors.Join(err, d.setConfigText(t.settings.text))
}

// checkServersKept refuses to replace the servers of an orphan that is higher than current. Members would dial those of the backup, which may be gone.
func (d *Directory) checkServersKept(current, orphan *catalog.Catalog) error {
	kept := d.Config.ApplyTo(*orphan)
	if orphan.Sequence < current.Sequence || slices.Equal(kept.Coordinators, orphan.Coordinators) && slices.Equal(kept.Origins, orphan.Origins) {
		return nil
	}
	text := fmt.Appendf(nil, "coordinators = [%s]\n", formatCoordinators(orphan))
	for _, origin := range orphan.Origins {
		if text = fmt.Appendf(text, originTemplate, origin.Address, origin.Share); orphan.ServerNames[origin.Address] != "" {
			text = fmt.Appendf(text, "name = %q\n", orphan.ServerNames[origin.Address])
		}
	}
	return fmt.Errorf("signing would undo newer settings; first put them in %s:\n%s", d.getPath(ConfigFileName), text)
}

func formatCoordinators(signed *catalog.Catalog) string {
	var entries []string
	for _, address := range signed.Coordinators {
		entries = append(entries, strings.TrimPrefix(signed.ServerNames[address]+"="+address, "="))
	}
	return formatStrings(entries)
}

// resolveDisputedReleases clears MayBeReleased of each embargo whose DisputedTime neither now nor an answering server has reached.
func (d *Directory) resolveDisputedReleases(next *catalog.Catalog, now time.Time) {
	if len(d.ClockOffsets) == 0 {
		return
	}
	latestTime := now.Add(max(slices.Max(d.ClockOffsets), 0))
	next.Embargoes = slices.Clone(next.Embargoes)
	for index, entry := range next.Embargoes {
		if latestTime.Unix() < entry.DisputedTime {
			next.Embargoes[index].MayBeReleased, next.Embargoes[index].DisputedTime = false, 0
		}
	}
}

func findLargestGroup(groups map[string]catalog.MemberSet) (largest string) {
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if len(groups[name]) > len(groups[largest]) {
			largest = name
		}
	}
	return largest
}
