package dashboard

import (
	"cmp"
	"maps"
	"slices"

	"pollen/internal/protocol/wire"
)

// packCompletion is when a member first had all of Content, in Unix seconds. It says nothing about what the member has now.
type packCompletion struct {
	_       struct{} `cbor:",toarray"`
	Time    int64
	Content wire.ContentID
}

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

func (r *memberRecord) getCompletion(key uint32) packCompletion {
	if key == 0 {
		return packCompletion{Time: r.CompletedAt, Content: r.CompletedContent}
	}
	return r.namedCompletions[key]
}

func (r *memberRecord) setCompletion(key uint32, completion packCompletion) {
	switch {
	case key == 0:
		r.CompletedAt, r.CompletedContent = completion.Time, completion.Content
	case r.namedCompletions == nil:
		r.namedCompletions = map[uint32]packCompletion{key: completion}
	default:
		r.namedCompletions[key] = completion
	}
}

// isFinished reports whether the member has every file of pack, or lacks only keys, or what was removed since.
func isFinished(pack wire.PackReport) bool {
	return pack.State == wire.StateComplete || pack.State == wire.StatePreloaded || pack.WasComplete
}

// lacksOnlyTakedowns reports whether pack, which is of r.Report, is finished because the rest is taken down.
func (r *memberRecord) lacksOnlyTakedowns(pack wire.PackReport) bool {
	return pack.State == wire.StatePartial && !pack.SkipsFiles && r.Report.FindDetail(pack.Pack).HasTakedown
}

// mergePacks completes next with what the earlier report says of its packs, and records their completions and losses.
func (r *memberRecord) mergePacks(next *wire.Report, isOnline bool, reportTime, clockStepTime int64, outcomes deadlineOutcomes) {
	if next.Content == 0 && next.Pack == 0 && next.OtherPacks == nil { // It has yet to read the catalog.
		next.Pack, next.OtherPacks, next.Details = r.Report.Pack, r.Report.OtherPacks, r.Report.Details
		if next.Time, next.ClockStepTotal = r.Report.Time, r.Report.ClockStepTotal; next.Time != 0 {
			next.Time += reportTime - r.reportedMilli/1000
		}
	}
	next.Details = slices.Clone(next.Details)
	merge := func(pack wire.PackReport) wire.PackReport {
		stall := next.FindDetail(pack.Pack).Stall
		if pack.Pack == next.Pack {
			stall = next.Stall
		}
		if pack.Content == 0 {
			r.keepDetail(next, pack.Pack)
		}
		pack = r.mergePack(pack, stall, isOnline, next.Time == 0)
		if r.shouldAdoptStatedTime(next, pack, reportTime, clockStepTime) {
			r.setCompletion(pack.Pack, packCompletion{Time: next.FindDetail(pack.Pack).CompletionTime, Content: r.getCompletion(pack.Pack).Content})
		}
		r.updateCompletion(pack, stall, r.convertTimes(next, pack, reportTime), outcomes[pack.Pack].Deadline)
		return pack
	}
	next.OtherPacks = slices.Clone(next.OtherPacks)
	for index, other := range next.OtherPacks {
		next.OtherPacks[index] = merge(other)
	}
	current := merge(describeCurrentPack(next))
	next.Progress, next.State, next.WasComplete, next.SkipsFiles = current.Progress, current.State, current.WasComplete, current.SkipsFiles
	isUnlisted := func(key uint32) bool { _, isListed := findPackReport(next, key); return !isListed }
	maps.DeleteFunc(r.namedCompletions, func(key uint32, _ packCompletion) bool { return isUnlisted(key) })
	maps.DeleteFunc(r.lossTimes, func(key uint32, _ int64) bool { return isUnlisted(key) })
}

// keepDetail copies from the earlier report into next, for a pack that the member has yet to open: the takedowns, which it has
// not counted, and the loss and the repair, so that they are still new to the first report that names their version.
func (r *memberRecord) keepDetail(next *wire.Report, key uint32) {
	detail, previous := next.FindDetail(key), r.Report.FindDetail(key)
	detail.HasTakedown, detail.Takedowns = previous.HasTakedown, previous.Takedowns
	detail.LossTime, detail.RepairTime = previous.LossTime, previous.RepairTime
	detail.LateLossTime, detail.LateRepairTime = previous.LateLossTime, previous.LateRepairTime
	if detail != next.FindDetail(key) {
		detail.Pack = key
		next.Details = append(slices.DeleteFunc(next.Details, func(other wire.PackDetail) bool { return other.Pack == key }), detail)
	}
}

// mergePack returns what to record for next. A finished pack stays so only while the member
// starts, or checks or decrypts files that it still has.
func (r *memberRecord) mergePack(next wire.PackReport, stall wire.StallCause, isOnline, isEarlierRelease bool) wire.PackReport {
	previous, _ := findPackReport(&r.Report, next.Pack)
	if next.Content == 0 {
		next.Progress = previous.Progress
	}
	switch {
	case stall.IsStorageFault():
		next.WasComplete = false
	case next.State == wire.StateComplete || !isFinished(previous):
	case next.Content == 0 || next.State == wire.StateStarting:
		next.State, next.WasComplete, next.SkipsFiles = previous.State, previous.WasComplete, previous.SkipsFiles
	case next.Content != r.getCompletion(next.Pack).Content:
	case isEarlierRelease && previous.WasComplete && !r.lacksOnlyTakedowns(previous): // It omits WasComplete while it fetches the removed files again.
		next.WasComplete = true
	case next.State == wire.StateVerifying && next.Progress >= previous.Progress && !next.WasComplete:
		// One that disconnects meanwhile may have found a damaged file.
		if isOnline || previous.State == wire.StatePreloaded {
			next.State, next.WasComplete = previous.State, previous.WasComplete
		}
	}
	return next
}

// hasPack reports whether the latest report, which is a result of selectPack, has the version of job finished.
func (r *memberRecord) hasPack(job *Job) bool {
	return job.Content != 0 && r.getCompletion(job.Pack.Key).Content == job.Content &&
		cmp.Or(r.Report.Content, job.Content) == job.Content && isFinished(describeCurrentPack(&r.Report))
}

// hadPackAtDeadline reports whether the member finished in time, whatever it has lost after the deadline.
func (r *memberRecord) hadPackAtDeadline(job *Job, now int64) bool {
	return now > job.Deadline.Unix() && r.hadContentAt(job.Pack.Key, job.Content, job.Deadline.Unix())
}

func (r *memberRecord) hadContentAt(key uint32, content wire.ContentID, deadline int64) bool {
	completion, lossTime := r.getCompletion(key), r.lossTimes[key]
	return content != 0 && completion.Content == content && completion.Time <= deadline && (lossTime == 0 || lossTime > deadline)
}

// selectPack returns the record as if the member had reported on the pack of job. r may be nil.
func (r *memberRecord) selectPack(job *Job) *memberRecord {
	if r == nil || r.Report.Pack == job.Pack.Key {
		return r
	}
	selected := *r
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
	return &selected
}
