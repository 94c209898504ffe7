package dashboard

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/wire"
)

func describeCurrentPack(report *wire.Report) wire.PackReport {
	return wire.PackReport{
		Pack: report.Pack, Content: report.Content, Progress: report.Progress, State: report.State,
		WasComplete: report.WasComplete, SkipsFiles: report.SkipsFiles,
	}
}

// findPackReport returns what report says about the pack with key.
func findPackReport(report *wire.Report, key uint32) (_ wire.PackReport, isListed bool) {
	if report.Pack == key {
		return describeCurrentPack(report), true
	}
	if index := slices.IndexFunc(report.OtherPacks, func(other wire.PackReport) bool { return other.Pack == key }); index >= 0 {
		return report.OtherPacks[index], true
	}
	return wire.PackReport{Pack: key}, false
}

// isFinished reports whether the member has every file of pack, or lacks only keys, or what was removed since.
func isFinished(pack wire.PackReport) bool {
	return pack.State == wire.StateComplete || pack.State == wire.StatePreloaded || pack.WasComplete
}

// getLastPeriod returns the zero value if the pack with key has none.
func (r *memberRecord) getLastPeriod(key uint32) wire.Period {
	if periods := r.Periods.findList(key); len(periods) > 0 {
		return periods[len(periods)-1].Period
	}
	return wire.Period{}
}

// findFinishTime returns the time of the receipt for the version of job. Until that follows, it is the time of the report.
func (r *memberRecord) findFinishTime(job *Job) int64 {
	return cmp.Or(r.Periods.findList(job.Pack.Key).findFinishTime(job.Content, job.Deadline.Unix()), r.ReportedMilli/1000)
}

// mergePacks completes next with what the earlier report says of its packs. r.Periods must include those of next.
func (r *memberRecord) mergePacks(next *wire.Report, isOnline bool) {
	if next.Content == 0 && next.Pack == 0 && next.OtherPacks == nil { // It may have yet to read the catalog.
		next.Pack, next.OtherPacks, next.Details = r.Report.Pack, r.Report.OtherPacks, r.Report.Details
	}
	next.OtherPacks = slices.Clone(next.OtherPacks)
	for index, other := range next.OtherPacks {
		next.OtherPacks[index] = r.mergePack(other, next.FindDetail(other.Pack).Stall, isOnline)
	}
	current := r.mergePack(describeCurrentPack(next), next.Stall, isOnline)
	next.Content, next.Progress, next.State, next.WasComplete, next.SkipsFiles = current.Content, current.Progress, current.State, current.WasComplete, current.SkipsFiles
}

// mergePack returns what to record for next. A finished pack stays so only while the member
// starts, or checks or decrypts files that it still has.
func (r *memberRecord) mergePack(next wire.PackReport, stall wire.StallCause, isOnline bool) wire.PackReport {
	previous, _ := findPackReport(&r.Report, next.Pack)
	if next.Content == 0 {
		next.Progress = previous.Progress
	}
	last := r.getLastPeriod(next.Pack)
	hasEnded := last.ID != 0 && last.Content != previous.Content
	isChecking := next.State == wire.StateVerifying && next.Content == previous.Content && next.Progress >= previous.Progress
	switch {
	case stall.IsStorageFault():
		next.WasComplete = next.WasComplete && last.Content == next.Content
	case isFinished(next) || !isFinished(previous) || hasEnded:
	case next.State == wire.StateStarting:
		return previous
	case isChecking && (isOnline || previous.State == wire.StatePreloaded): // One that disconnects meanwhile may have found a damaged file.
		next.State, next.WasComplete = previous.State, previous.WasComplete
	}
	return next
}

// selectPack returns the record as if the member had reported on the pack of job. r may be nil. It may use the memory of selected.
func (r *memberRecord) selectPack(job *Job, selected *memberRecord) *memberRecord {
	if r == nil || r.Report.Pack == job.Pack.Key {
		return r
	}
	*selected = *r
	report := &selected.Report
	pack, _ := findPackReport(report, job.Pack.Key)
	report.Pack, report.Content, report.Progress, report.State = pack.Pack, pack.Content, pack.Progress, pack.State
	report.WasComplete, report.SkipsFiles, selected.baselineTime = pack.WasComplete, pack.SkipsFiles, 0
	report.Stall = cmp.Or(report.FindDetail(pack.Pack).Stall, report.Stall)
	for _, earlier := range job.listEarlierPacks() {
		if other, isListed := findPackReport(&r.Report, earlier.Key); isListed && other.State != wire.StatePartial {
			selected.queuedBytes += float64(earlier.Bytes) * float64(wire.FullProgress-other.Progress) / wire.FullProgress
		}
	}
	return selected
}
