package peer

import (
	"math/bits"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// packHistory records when the member had one pack. A member has a version if it lacks only keys, taken-down
// files, and files that it removed after it had them, even while it fetches those again.
type packHistory struct {
	// Periods is in order, and has at most wire.MaxPeriodCount entries.
	Periods []wire.Period `cbor:"1,keyasint,omitempty"`
	// Content is the version of the last conclusive observation, to whose file table the ascending indexes refer.
	Content wire.ContentID `cbor:"2,keyasint,omitempty"`
	// RemovedIndexes has the files that the member removed after it had them, and has lacked ever since.
	RemovedIndexes   []int `cbor:"3,keyasint,omitempty"`
	TakenDownIndexes []int `cbor:"4,keyasint,omitempty"`
	// LackedAtExit means that the last process still lacked the pack after it had closed the store. The next one clears it.
	LackedAtExit bool `cbor:"5,keyasint,omitempty"`
	// MissingPaths has the ascending CRC-32 of the path of each file that the member has lacked ever since it last had the pack or lost a file.
	MissingPaths []uint32 `cbor:"6,keyasint,omitempty"`

	// isObserved means that this process has observed the last period, or continues it because of LackedAtExit.
	isObserved bool
	// hadTakedown means that the catalog of this process's last observation had a takedown that was not cancelled.
	hadTakedown bool
	// completionTime is the Host.LocalTime at which the last period ended a lack within wire.MaxPeriodAge before the deadline, or else 0.
	completionTime time.Duration
}

// getLastPeriod returns the zero value if there is none.
func (h packHistory) getLastPeriod() wire.Period {
	if len(h.Periods) == 0 {
		return wire.Period{}
	}
	return h.Periods[len(h.Periods)-1]
}

// listPeriods returns Periods for a report that is made at the Host.LocalTime now.
func (h packHistory) listPeriods(now time.Duration) []wire.Period {
	age := max(now-h.completionTime, 1)
	if h.completionTime == 0 || age > wire.MaxPeriodAge || !h.getLastPeriod().LacksReceipt() {
		return h.Periods
	}
	periods := slices.Clone(h.Periods)
	periods[len(periods)-1].Age = age
	return periods
}

func containsIndex(ascendingIndexes []int, index int) bool {
	_, isFound := slices.BinarySearch(ascendingIndexes, index)
	return isFound
}

// classifyProgress updates the indexes of h, and returns the kind of period that pack shows. isConclusive is false
// while the member has yet to find out whether it has pack. wallTime only selects the takedowns that the store applies.
func (h *packHistory) classifyProgress(pack packProgress, takedowns []catalog.Takedown, wallTime time.Time) (_ wire.Period, isConclusive bool) {
	period := wire.Period{Pack: pack.Key(), Version: pack.Manifest.Version}
	content, files := wire.ContentID(pack.Manifest.ContentID()), pack.FileIndexes
	isRestoring := h.followTakedowns(takedowns)
	if h.Content != content && files.WerePendingRemoved { // The store marks a removed file like one whose takedown was cancelled.
		return period, false
	}
	if pack.getReportedStall().IsStorageFault() {
		if last := h.getLastPeriod(); last.Content == content && h.hasLostNothing(pack) {
			period.Content, period.TakedownIDs = content, last.TakedownIDs
		}
		return period, true
	}
	if last := h.getLastPeriod(); !pack.hasSelectedFiles() && (!pack.lacksPieces() || pack.IsImporting && h.Content == 0 || pack.mayHaveUnknownFiles) {
		isCorrected, isStillLacking := h.Content != 0 && h.Content != content, h.isObserved && last.Content == 0
		return period, isCorrected || isStillLacking || isRestoring
	}
	if h.Content != content {
		h.Content, h.RemovedIndexes, h.TakenDownIndexes = content, nil, nil
	}
	h.updateIndexes(pack)
	isMissing := func(index int) bool { return !containsIndex(h.RemovedIndexes, index) }
	isSkipped := func(index int) bool { return isMissing(index) && !containsIndex(files.TakenDown, index) }
	if skipsFile := slices.ContainsFunc(files.Omitted, isSkipped); skipsFile || !pack.hasSelectedFiles() && !h.isRefetching(pack) {
		h.RemovedIndexes = slices.DeleteFunc(h.RemovedIndexes, files.Pending.Has) // They are now part of an ordinary download.
		if pack.isFileMissing(skipsFile) {
			period.CheckedSequence = pack.takedownSequence
		}
		return period, true
	}
	var takenDownFiles []manifest.File
	for position, index := range files.TakenDown {
		if isMissing(index) {
			takenDownFiles = append(takenDownFiles, pack.TakenDownFiles[position])
		}
	}
	mask := catalog.FindListingMask(takedowns, takenDownFiles, wallTime, manifest.File.IsListedIn)
	if mask.IsZero() && len(takenDownFiles) > 0 { // The store has yet to apply a cancellation.
		return period, true
	}
	for index, takedown := range takedowns {
		if mask.Has(index) {
			period.TakedownIDs = append(period.TakedownIDs, takedown.ID)
		}
	}
	period.Content = content
	return period, true
}

// followTakedowns sets hadTakedown. It reports whether the last period omits files, and the last of takedowns has just been cancelled.
func (h *packHistory) followTakedowns(takedowns []catalog.Takedown) (isRestoring bool) {
	hadTakedown := h.hadTakedown
	h.hadTakedown = slices.ContainsFunc(takedowns, func(takedown catalog.Takedown) bool { return len(takedown.Digests) > 0 })
	return hadTakedown && !h.hadTakedown && len(h.getLastPeriod().TakedownIDs) > 0
}

// hasLostNothing reports whether the storage fault of pack only keeps the member from decrypting, or from fetching a removed file again.
func (h packHistory) hasLostNothing(pack packProgress) bool {
	stall := pack.getReportedStall()
	return (stall == wire.StallDiskFull || stall == wire.StallNameConflict) && (pack.countMissingBytes() == 0 || h.isRefetching(pack))
}

// updateIndexes counts a newly omitted file as removed if the member had it: in a completed version, or in the last period.
func (h *packHistory) updateIndexes(pack packProgress) {
	files, hadVersion := pack.FileIndexes, h.getLastPeriod().Content == h.Content
	removed := slices.DeleteFunc(slices.Clone(h.RemovedIndexes), func(index int) bool { return !files.Pending.Has(index) })
	for _, index := range files.Omitted {
		wasTakenDown := containsIndex(h.TakenDownIndexes, index) || containsIndex(files.TakenDown, index)
		if pack.WasComplete || containsIndex(files.OmittedSinceCompletion, index) || containsIndex(h.RemovedIndexes, index) || hadVersion && !wasTakenDown {
			removed = append(removed, index)
		}
	}
	slices.Sort(removed)
	h.RemovedIndexes, h.TakenDownIndexes = removed, files.TakenDown
}

// isRefetching reports whether the member fetches files, but only some of h.RemovedIndexes.
func (h packHistory) isRefetching(pack packProgress) bool {
	for index := range pack.FileIndexes.Pending.All() {
		if !containsIndex(h.RemovedIndexes, index) {
			return false
		}
	}
	return pack.FileIndexes.Pending.Count() > 0
}

// extendPeriods continues the last period up to the Unix time serverTime, or begins a new one if observed is of another kind.
func (h *packHistory) extendPeriods(observed wire.Period, serverTime, deadline int64, drawID func() uint32) {
	last, periods := h.getLastPeriod(), slices.Clone(h.Periods)
	isSameVersion := last.Content == observed.Content && (last.Content != 0 || last.Version == observed.Version)
	if len(periods) == 0 || !isSameVersion || observed.FollowsLoss || !slices.Equal(last.TakedownIDs, observed.TakedownIDs) {
		for len(periods) > 1 && !periods[1].LacksReceipt() && periods[1].Receipt.Time < deadline { // It ended before the deadline.
			periods = periods[1:]
		}
		observed.ID = drawID()
		periods = append(periods[max(len(periods)+1-wire.MaxPeriodCount, 0):], observed)
	}
	if serverTime != 0 {
		periods[len(periods)-1].LastTime = serverTime
	}
	current := &periods[len(periods)-1]
	current.CheckedSequence, current.NoTableTime = max(current.CheckedSequence, observed.CheckedSequence), max(current.NoTableTime, observed.NoTableTime)
	h.Periods, h.isObserved = periods, true
}

// isSameRecord ignores LastTime and NoTableTime, whose loss in a crash only makes a period look shorter.
// It also ignores that one of many missing files is finished, which would cost a sync for each.
func (h packHistory) isSameRecord(other packHistory) bool {
	const fewFileCount = 32
	last, otherLast := h.getLastPeriod(), other.getLastPeriod()
	count, otherCount := uint(len(h.MissingPaths)), uint(len(other.MissingPaths))
	hasSameFiles := count == otherCount || count >= fewFileCount && bits.Len(count) == bits.Len(otherCount)
	return hasSameFiles && last.ID == otherLast.ID && last.CheckedSequence == otherLast.CheckedSequence && h.Content == other.Content &&
		slices.Equal(h.RemovedIndexes, other.RemovedIndexes) && slices.Equal(h.TakenDownIndexes, other.TakenDownIndexes)
}
