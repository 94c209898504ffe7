package peer

import (
	"cmp"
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
	LossTime       int64 `json:"loss_time,omitempty"`
	RepairTime     int64 `json:"repair_time,omitempty"`
	LateLossTime   int64 `json:"late_loss_time,omitempty"`
	LateRepairTime int64 `json:"late_repair_time,omitempty"`
	// RemovedCount counts the files that the member has removed, until it has every file again. Fetching them is no loss.
	RemovedCount int `json:"removed_count,omitempty"`
	// RemovedIndexes has the indexes of those that it had and has lacked ever since. It may be incomplete.
	RemovedIndexes []int `json:"removed_indexes,omitempty"`
	// KeptCount counts the files that it has meanwhile, and the taken-down ones. Fewer are a loss.
	KeptCount int `json:"kept_count,omitempty"`
	// Takedowns and TakenDownCount describe the taken-down files as of the last time that the member had all others.
	// TakedownTime is since when it lacks any, by its own clock.
	Takedowns      uint64 `json:"takedowns,omitempty"`
	TakenDownCount int    `json:"taken_down_count,omitempty"`
	TakedownTime   int64  `json:"taken_down_time,omitempty"`
	// HasLoss is set from any loss until its repair at LastRepairTime, even if the other times omit that loss.
	HasLoss        bool  `json:"has_loss,omitempty"`
	LastRepairTime int64 `json:"last_repair_time,omitempty"`
}

func (r deadlineRecord) isLost() bool {
	return r.HasLoss || r.LossTime != 0 && r.RepairTime == 0 || r.LateLossTime != 0 && r.LateRepairTime == 0
}

func (r deadlineRecord) isEqual(other deadlineRecord) bool { return reflect.DeepEqual(r, other) }

// filterRemoved returns those of indexes that are in r.RemovedIndexes.
func (r deadlineRecord) filterRemoved(indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return !slices.Contains(r.RemovedIndexes, index) })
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
		if !slices.Contains(removed, index) {
			pack.TakenDownFiles, pack.FileIndexes.TakenDown = append(pack.TakenDownFiles, files[position]), append(pack.FileIndexes.TakenDown, index)
		}
	}
	pack.TakenDownCount = len(pack.TakenDownFiles)
	return pack
}

// listRemovedIndexes returns the next r.RemovedIndexes. hadOmittedFiles means that the member has had each file that is not taken down.
func (r deadlineRecord) listRemovedIndexes(files store.FileIndexes, hadOmittedFiles bool) []int {
	indexes := r.filterRemoved(files.Pending)
	for _, index := range files.Omitted {
		if slices.Contains(r.RemovedIndexes, index) || hadOmittedFiles && !slices.Contains(files.TakenDown, index) {
			indexes = append(indexes, index)
		}
	}
	return slices.Sorted(slices.Values(indexes))
}

// applyProgress returns r after an observation of pack, whose version is r.Content.
func (r deadlineRecord) applyProgress(now int64, pack packProgress, takedowns []catalog.Takedown) deadlineRecord {
	keptCount := pack.FinishedFileCount + pack.TakenDownCount
	pack = r.omitRemovedTakedowns(pack)
	deadline, mask := pack.Manifest.Deadline.Unix(), pack.findTakedowns(takedowns, time.Unix(now, 0))
	if r.LateLossTime != 0 && r.LateLossTime <= deadline { // The deadline or the clock has changed.
		r.LossTime, r.RepairTime, r.LateLossTime, r.LateRepairTime = r.LateLossTime, r.LastRepairTime, 0, 0
	}
	// cancellationTime is of the operator's clock, so it is compared only with the deadline.
	cancellationTime, isCancelled := catalog.FindCancellationTime(takedowns, r.Takedowns)
	if cancellationTime != 0 && cancellationTime <= deadline && (r.LossTime == 0 || r.RepairTime != 0) {
		r = r.addLoss(max(r.TakedownTime, r.RepairTime, 1), deadline)
	}
	removedCount, pending := max(pack.SkippedFileCount-pack.TakenDownCount, 0), pack.FileIndexes.Pending
	// The store sets WasComplete only if the member has had every file, including the taken-down ones.
	hadOmittedFiles := pack.WasComplete || !r.isLost() && !isCancelled && pack.TakenDownCount >= max(r.TakenDownCount, 1)
	maySkipRestoredFile := isCancelled && !slices.Equal(r.listRemovedIndexes(pack.FileIndexes, true), r.listRemovedIndexes(pack.FileIndexes, false))
	hadSkippedFiles := removedCount <= r.RemovedCount && !maySkipRestoredFile || hadOmittedFiles
	isRefetching := removedCount < r.RemovedCount && keptCount >= r.KeptCount || // The counts also cover files that are too many to list.
		!r.isLost() && hadOmittedFiles && len(pending) > 0 && slices.Equal(pending, r.filterRemoved(pending))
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
	r.KeptCount, r.RemovedIndexes = keptCount, r.listRemovedIndexes(pack.FileIndexes, hadOmittedFiles)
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

// addRepair ends any loss at repairTime.
func (r deadlineRecord) addRepair(repairTime int64) deadlineRecord {
	if r.LossTime != 0 {
		r.RepairTime = cmp.Or(r.RepairTime, repairTime)
	}
	if r.LateLossTime != 0 {
		r.LateRepairTime = cmp.Or(r.LateRepairTime, repairTime)
	}
	if r.HasLoss {
		r.HasLoss, r.LastRepairTime = false, repairTime
	}
	return r
}

// addLoss keeps the last loss before deadline and the first after it.
func (r deadlineRecord) addLoss(lossTime, deadline int64) deadlineRecord {
	r.HasLoss, r.LastRepairTime = true, 0
	switch {
	case lossTime <= deadline:
		r.LossTime, r.RepairTime, r.LateLossTime, r.LateRepairTime = lossTime, 0, 0, 0
	case r.LateLossTime == 0:
		r.LateLossTime = lossTime
	}
	return r
}
