package dashboard

import (
	"cmp"
	"slices"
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
	StatusPreloaded        Status = "preloaded"
	StatusRemoved          Status = "removed files"
	StatusTakenDown        Status = "files taken down"
	StatusUnconfirmed      Status = "takedown unconfirmed"
	StatusPartial          Status = "skipped files"
	StatusVerifying        Status = "verifying"
	StatusDownloading      Status = "downloading"
	StatusStalled          Status = "stalled"
	StatusOffline          Status = "offline"
	StatusNotJoined        Status = "not joined"
	StatusRevoked          Status = "revoked"
)

// The reasons, beside those of wire.StallCause, for which a member may miss the deadline.
const (
	causeTooSlow       = "too slow for the deadline"
	causeFewHours      = "too few hours online"
	causeOldVersion    = "on an old version"
	causeSkipsFiles    = "skips files"
	causeBudget        = "first copy too late"
	causeTotal         = "egress total too low"
	causeSource        = "source file unreadable"
	causeCompletedLate = "completed late"
	causeUndated       = "finish time unknown"
)

const (
	// typicalStretch converts an upload rate into a download rate until progress has been observed.
	typicalStretch = 1.15
	// minimumObservedProgress is the progress from which the observed rate is used instead.
	minimumObservedProgress = wire.FullProgress / 20
	// maxAssistedProgress exceeds the tenth of a pack that assist gives an ordinary member.
	maxAssistedProgress = wire.FullProgress / 8
	// rateChangeFactor separates a changed rate from the fluctuation of a steady one.
	rateChangeFactor = 1.5
)

// assessment is what the dashboard concludes about one member at one instant.
type assessment struct {
	status Status
	// cause is why the member may miss the deadline, or may have, if isAtRisk. After the deadline, any other has one only if it makes no progress.
	cause    string
	isAtRisk bool
	// outcome is empty until the deadline has passed.
	outcome  Outcome
	progress uint16
	// finishTime is in Unix seconds: reported if hasCompleted, else estimated, or 0.
	finishTime int64
}

// hasCompleted reports whether the member has reported the pack complete or preloaded, whatever it removed since.
func (a assessment) hasCompleted() bool {
	return slices.Contains([]Status{StatusComplete, StatusRemoved, StatusTakenDown, StatusUnconfirmed, StatusPreloaded}, a.status)
}

// assessMember returns the result of selectPack for entry, which is valid as long as entry, and its assessment.
func (v *view) assessMember(entry *memberEntry) (*memberRecord, assessment) {
	job := v.job
	record := entry.record.selectPack(job, &entry.selected)
	if record != nil && v.lacksRestoredFile(record) {
		entry.selected = *record
		record = &entry.selected
		record.Report.State, record.Report.WasComplete, record.Report.Progress = wire.StateDownloading, false, min(record.Report.Progress, wire.FullProgress-1)
	}
	result := classifyMember(record, entry.isRevoked, job, v.now)
	if result.hasCompleted() && !v.dueTakedowns.IsZero() && !record.findConfirmedTakedowns(job.Catalog).Includes(v.dueTakedowns) {
		result.status = StatusUnconfirmed
	}
	if result.isAtRisk = result.cause != ""; v.verdict != nil {
		result.applyOutcome(entry.outcome)
	}
	return record, result
}

// classifyMember takes nil as record for a member that never connected.
func classifyMember(record *memberRecord, isRevoked bool, job *Job, now int64) assessment {
	switch {
	case isRevoked:
		return assessment{status: StatusRevoked, progress: cmp.Or(record, &memberRecord{}).Report.Progress}
	case record == nil:
		return assessment{status: StatusNotJoined, cause: string(StatusNotJoined)}
	case record.Report.Content == job.Content && job.Content != 0 && isFinished(describeCurrentPack(&record.Report)):
		return record.assessCompletion(job)
	}
	report := new(record.Report)
	if !record.isOnline() && (report.Stall == wire.StallNoPartners || report.Stall == wire.StallStarved) { // A member loses its partners as it quits.
		report.Stall = wire.StallNone
	}
	result, isCurrent := assessment{status: StatusDownloading, cause: findReportedCause(report, job), progress: report.Progress}, report.Content == job.Content
	switch {
	case report.State == wire.StatePartial && isCurrent:
		result.status, result.cause = StatusPartial, causeSkipsFiles
	case !record.isOnline() && isCurrent && result.progress == wire.FullProgress && result.cause == "":
		result.status = StatusProbablyComplete
	case !record.isOnline():
		result.status, result.cause = StatusOffline, cmp.Or(result.cause, string(StatusOffline))
	case result.cause == causeSkipsFiles:
	case result.cause != "" && !record.isSuppliedByOrigin(job, now):
		result.status = StatusStalled
	case report.State == wire.StateVerifying:
		result.status, result.finishTime = StatusVerifying, now
	default:
		result.finishTime, result.cause = record.projectFinish(job, now)
	}
	// To a member, a blocked origin looks like a lack of partners. If the servers have stopped at the total, it also looks offline.
	lacksPartners := result.cause == wire.StallNoPartners.String() || result.cause == wire.StallStarved.String()
	if lacksPartners || job.LacksEgress && result.cause == string(StatusOffline) {
		if lacksPartners && report.Obstacle != wire.ObstacleUnknown {
			result.cause = report.Obstacle.String()
		}
		result.cause = cmp.Or(job.findBlockingCause(), result.cause)
	}
	return result
}

func (r *memberRecord) assessCompletion(job *Job) assessment {
	result := assessment{status: StatusComplete, progress: wire.FullProgress, finishTime: r.findFinishTime(job)}
	if r.Report.State == wire.StatePreloaded {
		result.status = StatusPreloaded
	}
	if r.Report.WasComplete {
		result.status, result.progress = StatusRemoved, r.Report.Progress
		if r.Report.State == wire.StatePartial && !r.Report.SkipsFiles {
			result.status = StatusTakenDown
		}
	}
	return result
}

// findReportedCause returns what keeps the member from completing, whatever its rate.
func findReportedCause(report *wire.Report, job *Job) string {
	switch {
	case report.Stall != wire.StallNone || report.State == wire.StatePaused:
		return cmp.Or(report.Stall.String(), report.State.String())
	case report.Content != job.Content && report.Content != 0:
		return causeOldVersion
	case report.SkipsFiles:
		return causeSkipsFiles
	default:
		return ""
	}
}

// isSuppliedByOrigin reports whether the member cannot swap, but receives enough to finish on time.
func (r *memberRecord) isSuppliedByOrigin(job *Job, now int64) bool {
	report := r.Report
	cannotSwap := report.Stall == wire.StallNoPartners || report.Stall == wire.StallStarved
	if report.Stall = wire.StallNone; !cannotSwap || report.DownloadRate == 0 || findReportedCause(&report, job) != "" {
		return false
	}
	_, cause := r.projectFinish(job, now)
	return cause == ""
}

// projectFinish returns when a downloading member finishes, or 0 if that is unknown, and why that is too late.
func (r *memberRecord) projectFinish(job *Job, now int64) (finishTime int64, cause string) {
	download, start := r.describeDownload(job, now), time.Unix(now, 0)
	if download.Rate > 0 {
		finishTime = job.estimateFinishTime(download, start)
	}
	switch {
	case job.findBlockingCause() != "":
		return 0, job.findBlockingCause()
	case max(finishTime, now, job.FirstCopyEnd.Unix()) <= job.Deadline.Unix():
		return finishTime, ""
	case job.FirstCopyEnd.After(job.Deadline) && start.Before(job.Deadline):
		return finishTime, causeBudget
	case download.Missing < download.Rate*job.Deadline.Sub(start).Seconds():
		return finishTime, causeFewHours
	default:
		return finishTime, causeTooSlow
	}
}

// describeDownload returns what is known of the member, in bytes. Rate is zero if unknown.
func (r *memberRecord) describeDownload(job *Job, now int64) completion.Download {
	bytesPerProgress := float64(job.PackBytes) / wire.FullProgress
	download := completion.Download{
		Missing: r.queuedBytes + float64(wire.FullProgress-r.Report.Progress)*bytesPerProgress, Rate: r.estimateRate(bytesPerProgress, now), Schedule: r.statedSchedule,
	}
	if download.Schedule == nil && r.Absence != (timeRange{}) {
		duration := time.Duration(r.Absence.End-r.Absence.Start) * time.Second
		download.Schedule = completion.Schedule{{Start: time.Unix(r.Absence.Start, 0), Duration: duration, Period: completion.Day}}
	}
	return download
}

// estimateRate prefers the rate of swaps, which neither assist nor the pieces that a correction keeps can raise, until the member has kept up a higher one.
func (r *memberRecord) estimateRate(bytesPerProgress float64, now int64) float64 {
	rate := float64(r.Report.UploadRate) / typicalStretch
	switch {
	case r.Report.State != wire.StateDownloading:
		return rate
	case !r.isOnline():
		now = r.LastSeen
	}
	var mean float64
	observed := r.Report.Progress - r.baselineProgress
	if observed >= minimumObservedProgress && r.baselineTime != 0 && now > r.baselineTime {
		mean = float64(observed) * bytesPerProgress / float64(now-r.baselineTime)
	}
	if swapRate := float64(r.Report.SwapRate); swapRate > 0 {
		if sustained := min(mean, float64(r.Report.DownloadRate)); observed > maxAssistedProgress && sustained > swapRate*rateChangeFactor {
			return sustained
		}
		return swapRate
	}
	// The mean is more exact than the current rate, until that departs from it.
	if rate = cmp.Or(float64(r.Report.DownloadRate), rate); mean > 0 && mean < rate*rateChangeFactor && (r.Report.DownloadRate == 0 || rate < mean*rateChangeFactor) {
		return mean
	}
	return rate
}

// estimateFinishTime returns the Unix time at which download, continued from start, is complete.
func (j *Job) estimateFinishTime(download completion.Download, start time.Time) int64 {
	return max(download.EstimateFinish(start).Unix(), j.FirstCopyEnd.Unix())
}
