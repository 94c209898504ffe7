package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
)

// A recovered directory numbers its members from a random multiple of
// rangeAlignment below maxRangeStart, so two recoveries of one backup differ too.
const (
	rangeAlignment    = 1000
	maxRangeStart     = 2_000_000_000
	rangeAttemptCount = 1000
)

// minSequenceGap is the least that a recovery skips if the clock gives it no new sequence number.
const minSequenceGap = 1 << 20

var (
	// ErrOutdated reports that another node holds a catalog that the directory lacks.
	ErrOutdated = errors.New("the operator directory is outdated")
	// ErrCopied reports a directory whose original may have signed more since the copy.
	ErrCopied = errors.New("the operator directory is a copy or a restored backup")
)

// CheckCurrent returns an error that wraps ErrOutdated if Catalogs holds a catalog
// that the directory's own neither equals nor supersedes. Its text has no path.
func (d *Directory) CheckCurrent() error {
	d.RefreshCatalog()
	return d.checkCovered(d.stored.Load())
}

func (d *Directory) checkCovered(own *catalog.Catalog) error {
	for _, other := range d.Catalogs.List() {
		if !own.IsSame(other) && !own.Supersedes(other) {
			return fmt.Errorf(`%w: it has %s, but the swarm has %s; copy the newest directory and pack here or, if none is newer, run "pollen recover"`,
				ErrOutdated, own.Describe(), other.Describe())
		}
	}
	return nil
}

// checkNewestLocked returns an error unless the directory may sign. It makes the
// checkpoint current, so a command that was interrupted after writing it is not lost.
func (d *Directory) checkNewestLocked() error {
	lastSigned, isCopy, err := d.readCheckpoint()
	if errors.Is(err, fs.ErrNotExist) { // Every release that signs a History also writes a checkpoint.
		lastSigned, isCopy, err = d.stored.Load(), d.stored.Load().History.Start > 0, nil
	}
	if err != nil {
		return err
	}
	d.Catalogs.Add(lastSigned)
	if err := d.checkCovered(lastSigned); err != nil || !isCopy {
		return err
	}
	return fmt.Errorf("%w, so signing could reuse a number or undo a revocation; run \"pollen recover %s\", with --moved if no other copy has signed since",
		ErrCopied, d.Path)
}

// ConfirmMove lets a copy sign instead of its original, because the operator states
// that it is the newest. It fails if Catalogs holds a newer catalog.
func (d *Directory) ConfirmMove() error {
	return d.runLocked(func(*identity.Authority) error {
		if err := d.checkNewestLocked(); !errors.Is(err, ErrCopied) {
			return err
		}
		return d.storeCatalog(d.Catalog())
	})
}

// Recover lets a directory that is or may be outdated sign again. It signs the catalog.Merge of
// Catalogs, and skips the member, version and sequence numbers that an unknown catalog may have used.
//
// An unknown catalog may also have held a release. So Recover holds each one that is overdue, and
// every scheduled one if there are silentServers, which may have that catalog. now is this machine's time.
func (d *Directory) Recover(now time.Time, silentServers ...catalogsync.Server) error {
	return d.runLocked(func(authority *identity.Authority) error {
		if lastSigned, _, err := d.readCheckpoint(); err == nil {
			d.Catalogs.Add(lastSigned)
		}
		known := d.Catalogs.List()
		merged := catalog.Merge(known)
		if err := d.checkSettingsKept(authority, known, merged); err != nil {
			return err
		}
		offset := d.ClockOffsets.EstimateOffset()
		serverTime, laterTime := now.Add(offset), now.Add(max(offset, 0)) // Either clock may be the wrong one.
		if len(d.ClockOffsets) == 0 {
			serverTime = time.Time{} // No server confirms that a release is overdue.
		}
		for index, entry := range merged.Embargoes {
			if (entry.IsDue(laterTime) || len(silentServers) > 0) && !d.Catalogs.ReleasedKeys().Contains(entry.ID) {
				merged.Embargoes[index] = holdRecoveredEmbargo(entry, serverTime, laterTime)
			}
		}
		first, err := drawRangeStart(merged.ListMemberRanges())
		if err != nil {
			return err
		}
		merged.LaterRanges = append(merged.LaterRanges, catalog.MemberRange{First: first})
		merged.MinPackVersion = max(merged.MinPackVersion, uint64(laterTime.UnixMilli()))
		if d.MinSequence > 0 && d.MinSequence <= merged.Sequence { // An unknown catalog may also have counted up from there.
			merged.Sequence += minSequenceGap + rand.Uint64N(minSequenceGap)
		}
		if err := d.restoreSealedLabels(authority, known, &merged); err != nil {
			return err
		}
		_ = d.replanTakedowns(authority, &merged, laterTime) // A damaged table or a limit must not block a recovery; the next change reports it.
		for {
			err := d.writeCatalog(authority, merged)
			if !errors.Is(err, catalog.ErrTooLarge) || !cancelRepeatedTakedowns(merged.Takedowns, known[0]) && !emptyLargestGroup(merged.Groups) {
				return err
			}
		}
	})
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

// cancelRepeatedTakedowns cancels each of takedowns that lastSigned lacks, and has repeated with the same files
// and time. It reports whether there was any.
func cancelRepeatedTakedowns(takedowns []catalog.Takedown, lastSigned *catalog.Catalog) (isChanged bool) {
	isKnown := func(takedown catalog.Takedown) bool {
		return slices.ContainsFunc(lastSigned.Takedowns, func(other catalog.Takedown) bool { return other.ID == takedown.ID })
	}
	for index, missed := range takedowns {
		isRepetition := func(other catalog.Takedown) bool {
			return isKnown(other) && other.Time == missed.Time && slices.Equal(other.Digests, missed.Digests)
		}
		if repetitionIndex := slices.IndexFunc(takedowns, isRepetition); len(missed.Digests) > 0 && !isKnown(missed) && repetitionIndex >= 0 {
			takedowns[index], isChanged = catalog.Takedown{ID: missed.ID, CoveringMask: 1 << repetitionIndex}, true
		}
	}
	return isChanged
}

// emptyLargestGroup makes room in a merged catalog without giving anybody more. It reports false if no group has a member.
func emptyLargestGroup(groups map[string]catalog.MemberSet) bool {
	largest := ""
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if len(groups[name]) > len(groups[largest]) {
			largest = name
		}
	}
	if largest != "" {
		groups[largest] = nil
	}
	return largest != ""
}

// checkSettingsKept returns an error unless pollen.toml has each setting whose last change is in another of
// known than the directory's own catalog. known has the last signed catalog first.
func (d *Directory) checkSettingsKept(authority *identity.Authority, known []*catalog.Catalog, merged catalog.Catalog) error {
	lostExclusions, err := d.listLostExclusions(authority, known)
	if err != nil {
		return err
	}
	isKept, packSizes := len(lostExclusions) == 0, map[string]int64{}
	for _, setting := range catalog.ListSettings() {
		source := setting.FindLastChange(known)
		setting.Copy(&merged, source)
		packSizes[setting.Name] = source.TotalPackSize()
		isKept = isKept && (source.IsSame(d.stored.Load()) || setting.IsEqual(source, new(d.applyConfig(*source))))
	}
	if isKept {
		return nil
	}
	local := d.Config
	local.Exclude = slices.Concat(local.Exclude, lostExclusions)
	return fmt.Errorf("signing would undo newer settings; first put them in %s:\n%s", d.getPath(ConfigFileName), formatSettings(&merged, packSizes, local))
}

// drawRangeStart returns a number from which MaxMemberCount members overlap
// nothing that one of the known ranges can have grown to.
func drawRangeStart(known []catalog.MemberRange) (identity.MemberID, error) {
	for range rangeAttemptCount {
		first := 1 + rangeAlignment*rand.N[identity.MemberID](maxRangeStart/rangeAlignment)
		isNear := func(other catalog.MemberRange) bool {
			return max(first, other.First)-min(first, other.First) < MaxMemberCount
		}
		if !slices.ContainsFunc(known, isNear) {
			return first, nil
		}
	}
	return 0, fmt.Errorf("no member numbers are left beside the %d ranges in use", len(known))
}
