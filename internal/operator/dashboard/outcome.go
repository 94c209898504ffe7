package dashboard

import (
	"cmp"
	"maps"
	"math"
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
	// pendingOnTime has, until then, the punctual members that learned of that version before this server.
	pendingOnTime map[identity.MemberID]bool
}

// deadlineOutcomes is by the key of the pack.
type deadlineOutcomes map[uint32]deadlineOutcome

// followCatalogLocked must run before the first report on a new catalog is applied. job is any of that catalog.
func (d *Dashboard) followCatalogLocked(job *Job, now int64) {
	observed := d.readObservationTime()
	d.followClockLocked(observed)
	if d.outcomeCatalog == job.Catalog {
		return
	}
	d.observations.recordTakedowns(job.Catalog.Takedowns, observed)
	catalogTime := now
	if d.outcomeCatalog == nil && !d.config.InitialCatalogTime.IsZero() {
		catalogTime = min(now, d.config.InitialCatalogTime.Unix())
	}
	d.outcomeCatalog = job.Catalog
	jobs := []Job{*job}
	for _, pack := range job.Packs {
		jobs = append(jobs, d.config.GetJob(&pack.Name))
	}
	for _, job := range jobs {
		d.recordAudienceLocked(&job, catalogTime)
		d.recordVersionLocked(job)
		d.observations.recordVersion(&job, observed)
	}
	for member, record := range d.members {
		record.withdrawCancelledTakedowns(job.Catalog, d.outcomes, now)
		d.outcomes.recordMember(member, record, record)
	}
}

func (d *Dashboard) recordVersionLocked(job Job) {
	key, deadline := job.Pack.Key, job.Deadline.Unix()
	outcome := d.outcomes[key]
	if outcome.Deadline != deadline {
		outcome = deadlineOutcome{}
	}
	if !job.Published.After(job.Deadline) {
		d.outcomes[key] = deadlineOutcome{Deadline: deadline, Content: job.Content, pendingOnTime: map[identity.MemberID]bool{}}
	} else if former := d.observations.findPostdatedContent(&job); outcome.OnTime != nil && former != 0 && former != job.Content {
		d.outcomes[key] = deadlineOutcome{Deadline: deadline, Content: former, OnTime: map[identity.MemberID]bool{}}
	} else if outcome.OnTime == nil {
		// That version may have been both published and replaced during an outage.
		if content := cmp.Or(d.config.FindDeadlineContent(&job), outcome.Content); content != 0 {
			d.outcomes[key] = deadlineOutcome{Deadline: deadline, Content: content, OnTime: map[identity.MemberID]bool{}}
			if content == outcome.Content {
				maps.Copy(d.outcomes[key].OnTime, outcome.pendingOnTime)
			}
		}
	}
}

// recordMember applies the change of a member's record from before to after.
func (o deadlineOutcomes) recordMember(member identity.MemberID, before, after *memberRecord) {
	for key, outcome := range o {
		switch {
		case outcome.OnTime == nil || after.getCompletion(key).Content != outcome.Content:
		case after.hadContentAt(key, outcome.Content, outcome.Deadline):
			outcome.OnTime[member] = true
		case before.hadContentAt(key, outcome.Content, outcome.Deadline): // It has stated a loss.
			delete(outcome.OnTime, member)
		}
	}
}

// selectLosses replaces each loss in next with the last stated one that precedes the deadline by this server's clock.
// The last and the merged losses count only if no report has followed the deadline. record has the report before next.
func (o deadlineOutcomes) selectLosses(record *memberRecord, next *wire.Report, reportTime int64) {
	next.Details = slices.Clone(next.Details)
	offset := reportTime - next.Time + min(record.findClockStep(next, reportTime), 0)
	for index := range next.Details {
		detail := &next.Details[index]
		previous := record.Report.FindDetail(detail.Pack)
		deadline, lossTime := o[detail.Pack].Deadline, record.lossTimes[detail.Pack]
		wasLate := previous.LateLossTime == detail.LateLossTime && previous.LossTime != previous.LateLossTime && (lossTime == 0 || lossTime > deadline)
		precedesDeadline := func(statedTime int64) bool { return statedTime != 0 && statedTime+offset <= deadline }
		isDeadlineUnseen := record.findConclusiveTime(detail.Pack) <= deadline
		switch {
		case isDeadlineUnseen && precedesDeadline(detail.LastLossTime):
			detail.LossTime, detail.RepairTime = detail.LastLossTime, detail.LastRepairTime
		case isDeadlineUnseen && precedesDeadline(detail.LaterLossTime):
			detail.LossTime, detail.RepairTime = detail.LaterLossTime, detail.LaterRepairTime
		case !wasLate && precedesDeadline(detail.LateLossTime):
			detail.LossTime, detail.RepairTime = detail.LateLossTime, detail.LateRepairTime
		case isDeadlineUnseen && !precedesDeadline(detail.LossTime) && precedesDeadline(detail.EarlierLossTime):
			detail.LossTime, detail.RepairTime = detail.EarlierLossTime, detail.EarlierRepairTime
		}
	}
}

// omitOutdatedRepairs clears each repair in next that cannot end the recorded loss, because that loss
// may be a cancellation in takedowns of which the member does not know.
func (r *memberRecord) omitOutdatedRepairs(next *wire.Report, takedowns []catalog.Takedown) {
	for index, detail := range next.Details {
		previous := r.Report.FindDetail(detail.Pack)
		_, isCancelled := catalog.FindCancellationTime(takedowns, cmp.Or(detail.Takedowns, math.MaxUint64))
		hasSameTakedowns := previous.HasTakedown && detail.HasTakedown && (detail.Takedowns == 0 || previous.Takedowns&^detail.Takedowns == 0)
		isUnseenLoss := detail.RepairTime != previous.RepairTime && (previous.LossTime == 0 || previous.RepairTime != 0)
		if isCancelled && hasSameTakedowns && isUnseenLoss && r.lossTimes[detail.Pack] != 0 {
			next.Details[index].RepairTime = 0
		}
	}
}

// recordFormerVersions applies what next is the first to say about replaced versions. record has the report before next.
func (o deadlineOutcomes) recordFormerVersions(member identity.MemberID, record *memberRecord, next *wire.Report, reportTime int64) {
	for _, detail := range next.Details {
		if detail.FormerContent == 0 || detail.FormerContent == record.Report.FindDetail(detail.Pack).FormerContent {
			continue
		}
		pack := wire.PackReport{Pack: detail.Pack, Content: detail.FormerContent, State: wire.StateDownloading}
		before, outcome := record.cloneRecord(), o[pack.Pack]
		record.updateCompletion(pack, wire.StallNone, record.convertTimes(next, pack, reportTime), outcome.Deadline)
		o.recordMember(member, before, record)
		if outcome.pendingOnTime != nil && record.hadContentAt(pack.Pack, outcome.Content, outcome.Deadline) {
			outcome.pendingOnTime[member] = true
		}
	}
}

// cloneRecord returns a copy with its own completions and losses.
func (r *memberRecord) cloneRecord() *memberRecord {
	clone := *r
	clone.namedCompletions, clone.lossTimes = maps.Clone(r.namedCompletions), maps.Clone(r.lossTimes)
	return &clone
}

// countOnTime returns false unless a correction of the job's pack has followed its deadline.
func (o deadlineOutcomes) countOnTime(job *Job) (count int64, isCorrected bool) {
	outcome := o[job.Pack.Key]
	for member := range outcome.OnTime {
		count += int64(countIf(job.isCounted(member)))
	}
	return count, outcome.OnTime != nil && outcome.Deadline == job.Deadline.Unix()
}

// withdrawCancelledTakedowns ends the completions that rest on a takedown which current has cancelled, and
// restores them if it was repeated by the deadline.
// If the report does not name the takedowns of a pack, those are all that the member has applied.
func (r *memberRecord) withdrawCancelledTakedowns(current *catalog.Catalog, outcomes deadlineOutcomes, now int64) {
	if _, isCancelled := catalog.FindCancellationTime(current.Takedowns, math.MaxUint64); !isCancelled {
		return
	}
	withdraw := func(pack wire.PackReport) wire.PackReport {
		detail := r.Report.FindDetail(pack.Pack)
		mask := cmp.Or(detail.Takedowns, r.Report.Takedowns)
		cancellationTime, isCancelled := catalog.FindEffectiveCancellationTime(current.Takedowns, mask, outcomes[pack.Pack].Deadline)
		if reported, isWithdrawn := r.withdrawnPacks[pack.Pack]; isWithdrawn {
			if firstTime, _ := catalog.FindCancellationTime(current.Takedowns, mask); firstTime != cancellationTime {
				pack = reported
				delete(r.withdrawnPacks, pack.Pack)
				delete(r.lossTimes, pack.Pack)
			}
		}
		mayHaveTakedown := detail.HasTakedown || r.Report.Time == 0 // An earlier release states neither.
		if isCancelled && (r.lacksOnlyTakedowns(pack) || pack.WasComplete && mayHaveTakedown) {
			if r.withdrawnPacks == nil {
				r.withdrawnPacks = map[uint32]wire.PackReport{}
			}
			if r.lossTimes[pack.Pack] == 0 {
				r.withdrawnPacks[pack.Pack] = pack
			}
			pack.WasComplete, pack.State = false, wire.StateDownloading
			if detail.TakedownTime != 0 && cancellationTime != 0 { // It had the files until then, even if the cancellation was earlier.
				cancellationTime = max(cancellationTime, r.reportedMilli/1000-(r.Report.Time-detail.TakedownTime))
			}
			r.recordLoss(pack.Pack, min(cmp.Or(cancellationTime, now), now))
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
