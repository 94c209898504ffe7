package operator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pollen/internal/exchange/catalogsync"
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
		err := d.readLog()
		if err == nil {
			err = d.checkIncluded(d.own.Load())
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

// Recover lets a directory that is or may be outdated sign again. It joins every branch of Log, and every catalog that none
// has signed, by the rule of the package fork. It then starts an epoch, and skips the member and version numbers that
// an unknown branch may have used. It returns a sentence for each thing that the operator should check.
//
// An unknown branch may also have held a release. So Recover holds each one that is overdue, and
// every scheduled one if there are silentServers, which may have that branch. now is this machine's time.
func (d *Directory) Recover(now time.Time, silentServers ...catalogsync.Server) (notes []string, err error) {
	err = d.runWriter(func(authority *identity.Authority) error {
		if err := d.readLog(); err != nil {
			return err
		}
		own, err := d.catchUpStorage()
		if err != nil {
			return err
		}
		offset := d.ClockOffsets.EstimateOffset()
		serverTime, laterTime := now.Add(offset), now.Add(max(offset, 0)) // Either clock may be the wrong one.
		if len(d.ClockOffsets) == 0 {
			serverTime = time.Time{} // No server confirms that a release is overdue.
		}
		draft := own.Chain.NewDraft()
		draft.IsSnapshot = true
		draft.StartEpoch(uint32(laterTime.Unix()))
		t, joinNotes, err := d.joinBranches(authority, own, draft)
		if err != nil {
			return err
		}
		t.Catalog.MinPackVersion = max(t.Catalog.MinPackVersion, uint64(laterTime.UnixMilli()))
		t.Catalog.RecoveryCount = max(t.Catalog.RecoveryCount, len(t.Catalog.LaterRanges)) + 1 // Catalogs without it have a range for each.
		notes = slices.Concat(joinNotes, d.holdReleases(t.Catalog, len(silentServers) > 0, serverTime, laterTime))
		if _, err := roster.StartRange(t.Catalog, false); err != nil {
			return err
		}
		for err = d.commit(t); errors.Is(err, catalog.ErrTooLarge); err = d.commit(t) {
			name := findLargestGroup(t.Catalog.Groups)
			if len(t.Catalog.Groups[name]) == 0 {
				break
			}
			t.Catalog.ChangeSet(name, catalog.SetChange{Removed: t.Catalog.Groups[name]}) // It gives nobody more.
			notes = append(notes, fmt.Sprintf(`group %q is empty, because the catalog had no room for it; "pollen group" adds members`, name))
		}
		if err != nil {
			return err
		}
		d.markNewest()
		return d.writeCheckpoint(draft.Stamp())
	})
	if err == nil {
		notes = append(notes, d.recoverEditions()...)
	}
	return notes, err
}

// joinBranches returns the transaction of draft, whose Base has every branch and orphan.
func (d *Directory) joinBranches(authority *identity.Authority, own *state.View, draft *changelog.Draft) (t *transaction, notes []string, err error) {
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
		draft.Include(orphan.Entry)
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

func (d *Directory) holdReleases(next *catalog.Catalog, holdsAll bool, serverTime, laterTime time.Time) (notes []string) {
	next.Embargoes = slices.Clone(next.Embargoes)
	for index, entry := range next.Embargoes {
		if entry.Time != 0 && (entry.IsDue(laterTime) || holdsAll) && !d.Catalogs.ReleasedKeys().Contains(entry.ID) {
			next.Embargoes[index] = holdRecoveredEmbargo(entry, serverTime, laterTime)
			notes = append(notes, fmt.Sprintf(`embargo %d is held, and was %s; "pollen release" changes that`, index+1, fork.DescribeReleaseTime(entry.Time)))
		}
	}
	return notes
}

// holdRecoveredEmbargo returns entry without its time, and with the record of whether that was overdue.
func holdRecoveredEmbargo(entry catalog.Embargo, serverTime, laterTime time.Time) catalog.Embargo {
	if entry.IsDue(laterTime) {
		if entry.DisputedTime = 0; !entry.MayBeReleased && !entry.IsDue(serverTime) {
			entry.DisputedTime = entry.Time
		}
		entry.MayBeReleased = true
	}
	entry.Time = 0
	return entry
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
