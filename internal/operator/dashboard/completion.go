package dashboard

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

const (
	// maxClockDifference is the number of seconds within which two clocks agree.
	maxClockDifference = 60
	// maxRoundingError is the error, in seconds, of a time that is computed from several truncated ones.
	maxRoundingError = 2
)

// packTimes has the time of a report, and those that it states for one version, in Unix seconds of this server's clock.
// One that it does not state is zero, and so is a lossTime or repairTime that the previous report has stated.
type packTimes struct {
	reportTime, completionTime, lossTime, repairTime int64
}

// findClockStep returns the seconds by which the member's clock has stepped against this server's since its
// last conclusive report, less the steps that the member has compensated. It is 0 if that is unknown.
func (r *memberRecord) findClockStep(report *wire.Report, reportTime int64) int64 {
	step := report.Time - r.Report.Time - (report.ClockStepTotal - r.Report.ClockStepTotal) - (reportTime - r.reportedMilli/1000)
	if report.Time == 0 || r.Report.Time == 0 || isWithin(step, 0, maxRoundingError) {
		step = 0
	}
	return r.pendingClockStep + step
}

// convertTimes uses only differences between the member's times, since its clock may be wrong. An event can be
// on either side of a step of that clock, so a loss gets the earlier time, and a completion or repair the later.
func (r *memberRecord) convertTimes(report *wire.Report, pack wire.PackReport, reportTime int64) packTimes {
	convertTime := func(statedTime, clockStep int64) int64 {
		if statedTime == 0 {
			return 0
		}
		return min(max(reportTime-(report.Time-statedTime)+clockStep, 1), reportTime)
	}
	detail, previous := report.FindDetail(pack.Pack), r.Report.FindDetail(pack.Pack)
	hasFurtherLoss := previous.RepairTime != 0 && detail.RepairTime != previous.RepairTime // Merged losses share their LossTime.
	if detail.LossTime == previous.LossTime && !hasFurtherLoss {
		detail.LossTime = 0
		if detail.RepairTime == previous.RepairTime {
			detail.RepairTime = 0
		}
	}
	if detail.FormerContent == pack.Content {
		detail.CompletionTime = detail.FormerCompletionTime
	} else if detail.FormerContent != 0 {
		detail.LossTime, detail.RepairTime = 0, 0
	}
	step := r.findClockStep(report, reportTime)
	return packTimes{reportTime, convertTime(detail.CompletionTime, max(step, 0)), convertTime(detail.LossTime, min(step, 0)), convertTime(detail.RepairTime, max(step, 0))}
}

// omitForeignCompletions clears each completion time that another member recorded, unless current
// revokes that member, as a replacement does.
func omitForeignCompletions(report *wire.Report, current *catalog.Catalog) {
	report.Details = slices.Clone(report.Details)
	for index, detail := range report.Details {
		if detail.CompletionMember != 0 && !current.IsRevoked(detail.CompletionMember) {
			report.Details[index].CompletionTime = 0
		}
		if detail.FormerCompletionMember != 0 && !current.IsRevoked(detail.FormerCompletionMember) {
			report.Details[index].FormerCompletionTime = 0
		}
	}
}

// isInconclusive reports whether the member has yet to find out if it has pack.
func isInconclusive(pack wire.PackReport) bool {
	return pack.Content == 0 || pack.State == wire.StateVerifying
}

// findConclusiveTime returns the time of the last report that showed whether the member has the pack with key.
func (r *memberRecord) findConclusiveTime(key uint32) int64 {
	if pack, _ := findPackReport(&r.Report, key); isInconclusive(pack) {
		return min(r.reportedMilli/1000, r.conclusiveTime)
	}
	return r.reportedMilli / 1000
}

// updateCompletion must precede the replacement of r.Report with the report that has pack. A stated time
// fills the gap between two reports, and never contradicts the earlier one.
func (r *memberRecord) updateCompletion(pack wire.PackReport, stall wire.StallCause, times packTimes, deadline int64) {
	if pack.Content == 0 {
		return
	}
	previousTime := min(r.findConclusiveTime(pack.Pack), times.reportTime)
	previous, _ := findPackReport(&r.Report, pack.Pack)
	if r.getCompletion(pack.Pack).Content != pack.Content && (isFinished(pack) || times.completionTime != 0) {
		r.setCompletion(pack.Pack, packCompletion{Time: max(cmp.Or(times.completionTime, times.reportTime), previousTime), Content: pack.Content})
		delete(r.lossTimes, pack.Pack)
	}
	if r.getCompletion(pack.Pack).Content != pack.Content {
		return // The recorded loss belongs to the recorded completion.
	}
	if times.lossTime != 0 && (times.repairTime == 0 || times.repairTime > deadline) {
		if isFinished(previous) {
			times.lossTime = max(times.lossTime, previousTime)
		}
		r.recordLoss(pack.Pack, times.lossTime)
	}
	if lossTime, isLost := r.lossTimes[pack.Pack]; isLost {
		lastLossTime := lossTime
		if !isFinished(previous) {
			lastLossTime = max(lossTime, previousTime)
		}
		if repairTime := times.findRepairTime(lastLossTime, isFinished(pack)); repairTime != 0 {
			delete(r.lossTimes, pack.Pack)
			if lossTime <= deadline && deadline < repairTime {
				r.setCompletion(pack.Pack, packCompletion{Time: repairTime, Content: pack.Content})
			}
		}
	}
	if !isFinished(pack) && (pack.State != wire.StateVerifying || stall != wire.StallNone) {
		r.recordLoss(pack.Pack, times.reportTime)
	}
}

// findRepairTime returns the end of a loss that lasted at least until lastLossTime, or 0 if it continues.
func (t packTimes) findRepairTime(lastLossTime int64, isFinished bool) int64 {
	switch {
	case t.repairTime != 0 && t.repairTime >= lastLossTime-maxRoundingError:
		return max(t.repairTime, lastLossTime)
	case isFinished:
		return t.reportTime
	default:
		return 0
	}
}

// shouldAdoptStatedTime detects a finish time from a server's clock that was wrong, once it agrees with the member's.
// That clock has not been set after clockStepTime. If it is unknown which of the two was wrong, the later time counts.
func (r *memberRecord) shouldAdoptStatedTime(report *wire.Report, pack wire.PackReport, reportTime, clockStepTime int64) bool {
	isClose := func(left, right int64) bool { return isWithin(left, right, maxClockDifference) }
	known, statedTime := r.getCompletion(pack.Pack), report.FindDetail(pack.Pack).CompletionTime
	if statedTime <= 0 || statedTime > report.Time || known.Content == 0 || cmp.Or(pack.Content, known.Content) != known.Content || !isClose(report.Time, reportTime) {
		return false
	}
	didDisagree := r.Report.FindDetail(pack.Pack).CompletionTime == statedTime && !isClose(r.Report.Time, r.reportedMilli/1000)
	// A server's clock that is slewed shows no step.
	isMemberClockSteady := report.Generation == r.Report.Generation &&
		isWithin(report.Time-r.Report.Time, (report.UptimeMilli-r.Report.UptimeMilli)/1000, maxRoundingError)
	return known.Time > reportTime+maxClockDifference || didDisagree && statedTime > known.Time && (known.Time < clockStepTime || isMemberClockSteady)
}

func isWithin(left, right, tolerance int64) bool { return max(left-right, right-left) <= tolerance }

func (r *memberRecord) recordLoss(key uint32, lossTime int64) {
	if r.lossTimes == nil {
		r.lossTimes = map[uint32]int64{}
	}
	r.lossTimes[key] = min(cmp.Or(r.lossTimes[key], lossTime), lossTime)
}
