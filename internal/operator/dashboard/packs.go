package dashboard

import (
	"slices"

	"pollen/internal/protocol/wire"
)

// packCompletion is when a member first reported Content complete, in Unix seconds.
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

func (r *memberRecord) updateCompletion(pack wire.PackReport, now int64) {
	completion := r.getCompletion(pack.Pack)
	lacksPieces := pack.State == wire.StateDownloading || pack.State == wire.StatePartial || pack.State == wire.StatePaused && pack.Progress < wire.FullProgress
	switch {
	case (pack.State == wire.StateComplete || pack.State == wire.StatePreloaded && pack.Content != 0 || pack.WasComplete) && completion.Content != pack.Content:
		completion = packCompletion{Time: now, Content: pack.Content}
	case lacksPieces && !pack.WasComplete && completion.Content == pack.Content:
		completion = packCompletion{} // The member found a damaged file.
	default:
		return
	}
	switch {
	case pack.Pack == 0:
		r.CompletedAt, r.CompletedContent = completion.Time, completion.Content
	case r.namedCompletions == nil:
		r.namedCompletions = map[uint32]packCompletion{pack.Pack: completion}
	default:
		r.namedCompletions[pack.Pack] = completion
	}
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
	for _, earlier := range job.listEarlierPacks() {
		if other, isListed := findPackReport(&r.Report, earlier.Key); isListed && other.State != wire.StatePartial {
			selected.queuedBytes += float64(earlier.Bytes) * float64(wire.FullProgress-other.Progress) / wire.FullProgress
		}
	}
	return &selected
}
