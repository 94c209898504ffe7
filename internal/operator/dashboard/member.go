package dashboard

import (
	"cmp"
	"time"

	"pollen/internal/protocol/completion"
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
	// rateChangeFactor separates a changed rate from the fluctuation of a steady one.
	rateChangeFactor = 1.5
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
		if download := record.describeDownload(job, now); download.Rate > 0 {
			result.finishTime = job.estimateFinishTime(download, time.Unix(now, 0))
		}
		if result.finishTime > job.Deadline.Unix() {
			result.cause = causeTooSlow
		}
	}
	return result
}

// describeDownload returns what has been observed of the member, in bytes. Rate is zero if unknown.
func (r *memberRecord) describeDownload(job *Job, now int64) completion.Download {
	bytesPerProgress := float64(job.PackBytes) / wire.FullProgress
	download := completion.Download{Missing: float64(job.PackBytes), Rate: float64(r.Report.UploadRate) / typicalStretch}
	if r.Report.Content == job.Content {
		download.Missing -= float64(r.Report.Progress) * bytesPerProgress
	}
	if !r.isOnline() {
		now = r.LastSeen
	}
	if r.Report.State == wire.StateDownloading {
		current := float64(r.Report.DownloadRate)
		download.Rate = cmp.Or(current, download.Rate)
		if observed := r.Report.Progress - r.baselineProgress; observed >= minimumObservedProgress && r.baselineTime != 0 && now > r.baselineTime {
			// The mean is more exact than the current rate, until that departs from it.
			if mean := float64(observed) * bytesPerProgress / float64(now-r.baselineTime); current == 0 || max(current/mean, mean/current) < rateChangeFactor {
				download.Rate = mean
			}
		}
	}
	if r.absence != (absence{}) {
		duration := time.Duration(r.absence.End-r.absence.Start) * time.Second
		download.Schedule = completion.Schedule{{Start: time.Unix(r.absence.Start, 0), Duration: duration, Period: completion.Day}}
	}
	return download
}

// estimateFinishTime returns the Unix time at which download, continued from start, is complete.
func (j *Job) estimateFinishTime(download completion.Download, start time.Time) int64 {
	return max(download.EstimateFinish(start).Unix(), j.FirstCopyEnd.Unix())
}
