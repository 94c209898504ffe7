package dashboard

import (
	"cmp"

	"pollen/internal/protocol/wire"
)

// Status is the one category in which the dashboard counts a member.
type Status string

// The categories. StatusProbablyComplete is an estimate; the others are as reported.
const (
	StatusComplete         Status = "complete"
	StatusProbablyComplete Status = "probably complete"
	StatusRemoved          Status = "removed files"
	StatusPartial          Status = "skipped files"
	StatusVerifying        Status = "verifying"
	StatusDownloading      Status = "downloading"
	StatusStalled          Status = "stalled"
	StatusOffline          Status = "offline"
	StatusNotJoined        Status = "not joined"
)

const (
	// causeTooSlow marks a member that makes progress but would finish after the deadline.
	causeTooSlow = "too slow for the deadline"
	// causeOldVersion marks a member that reports on an earlier version of the pack.
	causeOldVersion = "on an old version"

	// typicalStretch converts an upload rate into a download rate until progress has been observed.
	typicalStretch = 1.15
	// minimumObservedProgress is the progress from which the observed rate is used instead.
	minimumObservedProgress = wire.FullProgress / 20
)

// assessment is what the dashboard concludes about one member at one instant.
type assessment struct {
	status   Status
	cause    string
	progress uint16
	// finishTime is in Unix seconds: reported if hasCompleted, else estimated, or 0.
	finishTime int64
}

// hasCompleted reports whether the member has reported the pack complete, whatever it removed since.
func (a assessment) hasCompleted() bool {
	return a.status == StatusComplete || a.status == StatusRemoved
}

// assessMember classifies record, which is nil for a member that never connected.
func assessMember(record *memberRecord, job *Job, now int64) assessment {
	switch {
	case record == nil:
		return assessment{status: StatusNotJoined}
	case record.Report.WasComplete && record.Report.Content == job.Content:
		return assessment{status: StatusRemoved, progress: record.Report.Progress, finishTime: record.CompletedAt}
	case record.CompletedAt != 0 && record.CompletedContent == job.Content:
		return assessment{status: StatusComplete, progress: wire.FullProgress, finishTime: record.CompletedAt}
	}
	report, result := record.Report, assessment{status: StatusDownloading}
	if report.Content == job.Content {
		result.progress = report.Progress
	}
	switch {
	case report.State == wire.StatePartial && report.Content == job.Content:
		result.status = StatusPartial
	case !record.isOnline() && result.progress == wire.FullProgress:
		result.status = StatusProbablyComplete
	case !record.isOnline():
		result.status = StatusOffline
	case report.Stall != wire.StallNone || report.State == wire.StatePaused:
		result.status, result.cause = StatusStalled, cmp.Or(report.Stall.String(), report.State.String())
	case report.Content != job.Content && report.Content != 0:
		result.status, result.cause = StatusStalled, causeOldVersion
	case report.State == wire.StateVerifying:
		result.status, result.finishTime = StatusVerifying, now
	default:
		result.finishTime = estimateFinishTime(record, job.PackBytes, now)
		if result.finishTime > job.Deadline.Unix() {
			result.cause = causeTooSlow
		}
	}
	return result
}

// estimateFinishTime assumes that the member stays online at its current rate.
// It returns 0 if the rate is unknown.
func estimateFinishTime(record *memberRecord, packBytes, now int64) int64 {
	progressPerSecond := float64(record.Report.UploadRate) / typicalStretch / float64(max(packBytes, 1)) * wire.FullProgress
	if observed := record.Report.Progress - record.baselineProgress; observed >= minimumObservedProgress && now > record.baselineTime {
		progressPerSecond = float64(observed) / float64(now-record.baselineTime)
	}
	if progressPerSecond == 0 {
		return 0
	}
	return now + int64(float64(wire.FullProgress-record.Report.Progress)/progressPerSecond)
}
