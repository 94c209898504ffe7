package peer

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
)

// deadlineRecord describes the last version that was published before a pack's deadline, once the member has completed it.
type deadlineRecord struct {
	Content uint64 `json:"content"`
	// The times are those of wire.PackDetail.
	LossTime          int64 `json:"loss_time,omitempty"`
	RepairTime        int64 `json:"repair_time,omitempty"`
	LateLossTime      int64 `json:"late_loss_time,omitempty"`
	LateRepairTime    int64 `json:"late_repair_time,omitempty"`
	EarlierLossTime   int64 `json:"earlier_loss_time,omitempty"`
	EarlierRepairTime int64 `json:"earlier_repair_time,omitempty"`
	LaterLossTime     int64 `json:"later_loss_time,omitempty"`
	LaterRepairTime   int64 `json:"later_repair_time,omitempty"`
	LastLossTime      int64 `json:"final_loss_time,omitempty"`
	LastRepairTime    int64 `json:"final_repair_time,omitempty"`
	// RemovedCount counts the files that the member has removed, until it has every file again. Fetching them is no loss.
	RemovedCount int `json:"removed_count,omitempty"`
	// RemovedIndexes has the ascending indexes of those that it had and has lacked ever since.
	RemovedIndexes []int `json:"removed_indexes,omitempty"`
	// Takedowns and TakenDownCount describe the taken-down files as of the last time that the member had all others.
	// TakedownTime is since when it lacks any, by its own clock.
	Takedowns      uint64 `json:"takedowns,omitempty"`
	TakenDownCount int    `json:"taken_down_count,omitempty"`
	TakedownTime   int64  `json:"taken_down_time,omitempty"`
}

func (r deadlineRecord) isLost() bool {
	return r.LossTime != 0 && r.RepairTime == 0 || r.LateLossTime != 0 && r.LateRepairTime == 0 || r.LastLossTime != 0 && r.LastRepairTime == 0
}

func (r deadlineRecord) isEqual(other deadlineRecord) bool { return reflect.DeepEqual(r, other) }

func containsIndex(ascendingIndexes []int, index int) bool {
	_, isFound := slices.BinarySearch(ascendingIndexes, index)
	return isFound
}

// listRefetchedIndexes returns those of r.RemovedIndexes that are pending.
func (r deadlineRecord) listRefetchedIndexes(files store.FileIndexes) []int {
	return slices.DeleteFunc(slices.Clone(r.RemovedIndexes), func(index int) bool { return !files.Pending.Has(index) })
}

// recoverRecord returns the record of a pack whose removals were not logged, as in an earlier release, if the member
// fetches only removed files. The store marks taken-down files alike, so after any cancellation its marks prove nothing.
func recoverRecord(pack packProgress, takedowns []catalog.Takedown) (_ deadlineRecord, isRecovered bool) {
	_, isCancelled := catalog.FindCancellationTime(takedowns, math.MaxUint64)
	if !pack.FileIndexes.WerePendingRemoved || isCancelled || isPublishedAfterDeadline(pack.Pack) {
		return deadlineRecord{}, false
	}
	indexes := slices.Collect(pack.FileIndexes.Pending.All())
	return deadlineRecord{RemovedCount: len(indexes) + pack.SkippedFileCount - pack.TakenDownCount, RemovedIndexes: indexes}, true
}

// filterRemoved returns those of indexes that are in r.RemovedIndexes.
func (r deadlineRecord) filterRemoved(indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return !containsIndex(r.RemovedIndexes, index) })
}

// omitRemovedTakedowns returns pack as if no takedown listed the files that the member removed earlier and still omits.
// Cancelling their takedown is no loss.
func (r deadlineRecord) omitRemovedTakedowns(pack packProgress) packProgress {
	removed, files, indexes := r.filterRemoved(pack.FileIndexes.Omitted), pack.TakenDownFiles, pack.FileIndexes.TakenDown
	if len(removed) == 0 || isPublishedAfterDeadline(pack.Pack) {
		return pack
	}
	pack.TakenDownFiles, pack.FileIndexes.TakenDown = nil, nil
	for position, index := range indexes {
		if !containsIndex(removed, index) {
			pack.TakenDownFiles, pack.FileIndexes.TakenDown = append(pack.TakenDownFiles, files[position]), append(pack.FileIndexes.TakenDown, index)
		}
	}
	pack.TakenDownCount = len(pack.TakenDownFiles)
	return pack
}

// listRemovedIndexes returns the next r.RemovedIndexes. hadOmittedFiles means that the member has had each file that is not taken down.
func (r deadlineRecord) listRemovedIndexes(files store.FileIndexes, hadOmittedFiles bool) []int {
	indexes := r.listRefetchedIndexes(files)
	for _, index := range files.Omitted {
		if containsIndex(r.RemovedIndexes, index) || hadOmittedFiles && !containsIndex(files.TakenDown, index) {
			indexes = append(indexes, index)
		}
	}
	return slices.Sorted(slices.Values(indexes))
}

// applyProgress returns r after an observation of pack, whose version is r.Content.
func (r deadlineRecord) applyProgress(now int64, pack packProgress, takedowns []catalog.Takedown) deadlineRecord {
	pack = r.omitRemovedTakedowns(pack)
	deadline, mask := pack.Manifest.Deadline.Unix(), pack.findTakedowns(takedowns, time.Unix(now, 0))
	if r.LateLossTime != 0 && r.LateLossTime <= deadline { // The deadline or the clock has changed.
		r = r.replayLateLosses(deadline)
	}
	// cancellationTime is of the operator's clock, so it is compared only with the deadline.
	cancellationTime, isCancelled := catalog.FindEffectiveCancellationTime(takedowns, r.Takedowns, deadline)
	if cancellationTime != 0 && cancellationTime <= deadline && (r.LossTime == 0 || r.RepairTime != 0) {
		r = r.addLoss(max(r.TakedownTime, r.RepairTime, 1), deadline)
	}
	removedCount, pendingCount := max(pack.SkippedFileCount-pack.TakenDownCount, 0), pack.FileIndexes.Pending.Count()
	// The store sets WasComplete only if the member has had every file, including the taken-down ones.
	hadOmittedFiles := pack.WasComplete || !r.isLost() && !isCancelled && pack.TakenDownCount >= r.TakenDownCount
	maySkipRestoredFile := isCancelled && !slices.Equal(r.listRemovedIndexes(pack.FileIndexes, true), r.listRemovedIndexes(pack.FileIndexes, false))
	hadSkippedFiles := removedCount <= r.RemovedCount && !maySkipRestoredFile || hadOmittedFiles
	isRefetching := pendingCount > 0 && pendingCount == len(r.listRefetchedIndexes(pack.FileIndexes)) &&
		(removedCount < r.RemovedCount || !r.isLost() && hadOmittedFiles)
	isStoreOutdated := isCancelled && pack.TakenDownCount > 0 && mask == 0
	switch {
	case pack.getReportedStall().IsStorageFault() || isStoreOutdated || pack.lacksPieces() && !isRefetching || pack.hasSelectedFiles() && !hadSkippedFiles:
		if !r.isLost() {
			r = r.addLoss(now, deadline)
		}
		return r
	case pack.hasSelectedFiles():
		r = r.addRepair(now)
		r.RemovedCount = removedCount
	case !pack.lacksPieces():
		return r
	}
	r.RemovedIndexes = r.listRemovedIndexes(pack.FileIndexes, hadOmittedFiles)
	if maySkipRestoredFile && r.isLost() { // The cancellation must be known when the download ends.
		return r
	}
	if pack.TakenDownCount == 0 {
		r.Takedowns, r.TakenDownCount, r.TakedownTime = 0, 0, 0
	} else if mask != 0 {
		r.Takedowns, r.TakenDownCount, r.TakedownTime = mask, pack.TakenDownCount, cmp.Or(r.TakedownTime, now)
	}
	return r
}

// replayLateLosses adds the losses from LateLossTime on again. That one must precede deadline.
func (r deadlineRecord) replayLateLosses(deadline int64) deadlineRecord {
	for _, loss := range []struct{ start, end int64 }{{r.LateLossTime, r.LateRepairTime}, {r.LaterLossTime, r.LaterRepairTime}, {r.LastLossTime, r.LastRepairTime}} {
		if loss.start != 0 {
			r = r.addLoss(loss.start, deadline).addRepair(loss.end)
		}
	}
	return r
}

// addRepair ends any loss at repairTime, unless that is 0.
func (r deadlineRecord) addRepair(repairTime int64) deadlineRecord {
	if r.LossTime != 0 {
		r.RepairTime = cmp.Or(r.RepairTime, repairTime)
	}
	if r.LateLossTime != 0 {
		r.LateRepairTime = cmp.Or(r.LateRepairTime, repairTime)
	}
	if r.LastLossTime != 0 {
		r.LastRepairTime = cmp.Or(r.LastRepairTime, repairTime)
	}
	return r
}

// addLoss keeps the last loss before deadline and the first after it, and merges the others on each side.
func (r deadlineRecord) addLoss(lossTime, deadline int64) deadlineRecord {
	switch {
	case lossTime <= deadline:
		r.EarlierLossTime, r.EarlierRepairTime = cmp.Or(r.EarlierLossTime, r.LossTime), r.RepairTime
		r.LossTime, r.RepairTime = lossTime, 0
		r.LateLossTime, r.LateRepairTime, r.LaterLossTime, r.LaterRepairTime, r.LastLossTime, r.LastRepairTime = 0, 0, 0, 0, 0, 0
	case r.LateLossTime == 0:
		r.LateLossTime = lossTime
	case !r.isLost():
		r.LaterLossTime, r.LaterRepairTime = cmp.Or(r.LaterLossTime, r.LastLossTime), r.LastRepairTime
		r.LastLossTime, r.LastRepairTime = lossTime, 0
	}
	return r
}
