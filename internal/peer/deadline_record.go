package peer

import (
	"cmp"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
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
	// Takedowns and TakenDownCount describe the taken-down files as of the last time that the member had all others.
	Takedowns      uint64 `json:"takedowns,omitempty"`
	TakenDownCount int    `json:"taken_down_count,omitempty"`
}

func (r deadlineRecord) isLost() bool {
	return r.LossTime != 0 && r.RepairTime == 0 || r.LateLossTime != 0 && r.LateRepairTime == 0
}

// applyProgress returns r after an observation of pack, whose version is r.Content.
func (r deadlineRecord) applyProgress(now int64, pack packProgress, takedowns []catalog.Takedown) deadlineRecord {
	hasFault := pack.getReportedStall().IsStorageFault()
	isFinished := pack.isFinished() || pack.WasComplete && pack.skipsFiles()
	lacksPieces := pack.State == wire.StateDownloading || pack.State == wire.StatePaused
	if isFinished {
		r.RemovedCount = max(pack.SkippedFileCount-pack.TakenDownCount, 0)
	}
	switch cancellationTime := catalog.FindCancellationTime(takedowns, r.Takedowns); {
	case r.isLost():
	case cancellationTime != 0 && pack.TakenDownCount < r.TakenDownCount && pack.State != wire.StateStarting && pack.State != wire.StateVerifying:
		r = r.addLoss(min(cancellationTime, now), pack.Manifest.Deadline.Unix())
	case hasFault || lacksPieces && r.RemovedCount == 0:
		r = r.addLoss(now, pack.Manifest.Deadline.Unix())
	}
	if hasFault || !isFinished {
		return r
	}
	if r.LossTime != 0 {
		r.RepairTime = cmp.Or(r.RepairTime, now)
	}
	if r.LateLossTime != 0 {
		r.LateRepairTime = cmp.Or(r.LateRepairTime, now)
	}
	if mask := pack.findTakedowns(takedowns); mask != 0 || pack.TakenDownCount == 0 {
		r.Takedowns, r.TakenDownCount = mask, pack.TakenDownCount
	}
	return r
}

// addLoss keeps the last loss before deadline and the first after it.
func (r deadlineRecord) addLoss(lossTime, deadline int64) deadlineRecord {
	switch {
	case lossTime <= deadline:
		r.LossTime, r.RepairTime, r.LateLossTime, r.LateRepairTime = lossTime, 0, 0, 0
	case r.LateLossTime == 0:
		r.LateLossTime = lossTime
	case r.LateLossTime <= deadline: // The deadline or the clock has changed.
		r.LossTime, r.RepairTime, r.LateLossTime, r.LateRepairTime = r.LateLossTime, r.LateRepairTime, lossTime, 0
	}
	return r
}
