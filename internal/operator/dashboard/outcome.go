package dashboard

import (
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// deadlineOutcome keeps what a pack reached by its deadline, which a later correction does not change.
type deadlineOutcome struct {
	_ struct{} `cbor:",toarray"`
	// Deadline is in Unix seconds, and Content is the last version that was published before it.
	Deadline int64
	Content  wire.ContentID
	// OnTime is nil until a later version exists, whose completions replace those of Content.
	OnTime map[identity.MemberID]bool
}

// deadlineOutcomes is by the key of the pack.
type deadlineOutcomes map[uint32]deadlineOutcome

// followCatalogLocked must run before the first report on a new catalog is applied. job is any of that catalog.
func (d *Dashboard) followCatalogLocked(job *Job, now int64) {
	if d.outcomeCatalog == job.Catalog {
		return
	}
	d.outcomeCatalog = job.Catalog
	d.outcomes.recordVersion(*job)
	for _, pack := range job.Packs {
		d.outcomes.recordVersion(d.config.GetJob(&pack.Name))
	}
	for member, record := range d.members {
		record.withdrawCancelledTakedowns(job.Catalog, now)
		d.outcomes.recordMember(member, record)
	}
}

func (o deadlineOutcomes) recordVersion(job Job) {
	switch outcome := o[job.Pack.Key]; {
	case !job.Published.After(job.Deadline):
		o[job.Pack.Key] = deadlineOutcome{Deadline: job.Deadline.Unix(), Content: job.Content}
	case outcome.Deadline == job.Deadline.Unix() && outcome.OnTime == nil:
		outcome.OnTime = map[identity.MemberID]bool{}
		o[job.Pack.Key] = outcome
	}
}

func (o deadlineOutcomes) recordMember(member identity.MemberID, record *memberRecord) {
	for key, outcome := range o {
		if outcome.OnTime != nil && record.hadContentAt(key, outcome.Content, outcome.Deadline) {
			outcome.OnTime[member] = true
		}
	}
}

// countOnTime returns false unless a correction of the job's pack has followed its deadline.
func (o deadlineOutcomes) countOnTime(job *Job) (count int64, isCorrected bool) {
	outcome := o[job.Pack.Key]
	for member := range outcome.OnTime {
		count += int64(countIf(!job.Catalog.IsRevoked(member) && job.isInAudience(member)))
	}
	return count, outcome.OnTime != nil && outcome.Deadline == job.Deadline.Unix()
}

// withdrawCancelledTakedowns ends the completions that rest on takedowns, if one that the member has applied is cancelled.
func (r *memberRecord) withdrawCancelledTakedowns(current *catalog.Catalog, now int64) {
	isCancelled := false
	for index, takedown := range current.Takedowns {
		isCancelled = isCancelled || len(takedown.Digests) == 0 && r.Report.Takedowns>>index&1 == 1
	}
	if !isCancelled {
		return
	}
	withdraw := func(pack wire.PackReport) wire.PackReport {
		if r.lacksOnlyTakedowns(pack) {
			pack.WasComplete, pack.State = false, wire.StateDownloading
			r.recordLoss(pack.Pack, now)
		}
		return pack
	}
	r.Report.OtherPacks = slices.Clone(r.Report.OtherPacks)
	for index, other := range r.Report.OtherPacks {
		r.Report.OtherPacks[index] = withdraw(other)
	}
	pack := withdraw(describeCurrentPack(&r.Report))
	r.Report.WasComplete, r.Report.State = pack.WasComplete, pack.State
}
