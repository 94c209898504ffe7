package dashboard

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// targetPercent is the promised share of members that are complete by the deadline.
const targetPercent = 90

// maxOutageRate is the most bytes per second that a member is taken to get while no coordinator runs, which is 10 Gbit/s.
// That is four times the highest rate that has been measured, on loopback.
const maxOutageRate = 1.25e9

const mayLackCatalogWarning = `This server may have started from an old disk, so it gives no verdict until you run "pollen status" in the operator directory.`

// Verdict compares the completions at the deadline with targetPercent of the members.
type Verdict string

// The verdicts. The last three follow the deadline.
const (
	VerdictUnknown Verdict = "too early to tell"
	VerdictOnTrack Verdict = "on track"
	VerdictBehind  Verdict = "behind"
	VerdictMet     Verdict = "target met"
	VerdictMissed  Verdict = "target missed"
	// VerdictUndetermined means that the target is met or missed depending on the members with OutcomeUnknown.
	VerdictUndetermined Verdict = "undetermined"
)

// Outcome states whether a person had the pack at its deadline.
type Outcome string

// The outcomes.
const (
	OutcomeOnTime  Outcome = "on_time"
	OutcomeLate    Outcome = "late"
	OutcomeUnknown Outcome = "unknown"
)

// mergeOutcomes returns the outcome of a member to whom either may apply. left may be empty.
func mergeOutcomes(left, right Outcome) Outcome {
	if cmp.Or(left, right) != right {
		return OutcomeUnknown
	}
	return right
}

// judge decides the outcomes of one passed deadline. A member is late only if it was seen to lack a file that the terms require,
// or has no record where none can have been lost.
type judge struct {
	*deadlineRecord
	key uint32
	// isKnown is false if no member has a known outcome. The requirements, gaps and outages are then unset.
	isKnown bool
	// isOpen is set while there is no evidence for After, which is then a stand-in.
	isOpen bool
	// mayLackCatalog is Job.MayLackCatalog.
	mayLackCatalog bool
	// before and after are the requirements of Before and After.
	before, after requirement
	gaps, outages timeRanges
	// startTime is a Unix time before which no member can have had every required file.
	startTime int64
	// hasUnseenTerms is set if a catalog between Before and After may have required less than either.
	hasUnseenTerms bool
	// hasSameTakedowns compares Before and After, and findCover any takedown with those of After.
	hasSameTakedowns bool
	findCover        func(id uint32) cover
}

// judgeHeldPeriod returns the outcome if the deadline fell in held, which has Content.
func (j judge) judgeHeldPeriod(held wire.Period) Outcome {
	switch {
	case !j.before.isMetBy(held) && !j.after.isMetBy(held) && held.Version <= j.Before.Version && j.after.FileCount > 0 && j.before.FileCount > 0:
		return OutcomeLate
	case j.Before.Content != j.After.Content || !j.before.isMetBy(held) || !j.after.isMetBy(held):
		return OutcomeUnknown
	}
	outcome := OutcomeOnTime
	for _, id := range held.TakedownIDs {
		switch {
		case len(j.Before.Takedowns[id]) > 0 && len(j.After.Takedowns[id]) > 0:
		case !j.hasSameTakedowns:
			outcome = OutcomeUnknown
		default:
			if omitted := j.findCover(id); !omitted.mayBeAnyDown && held.Content == j.After.Content {
				return OutcomeLate
			} else if !omitted.isAllDown { // The member may have omitted only some of them, or files that a correction has withdrawn.
				outcome = OutcomeUnknown
			}
		}
	}
	return outcome
}

// judgePeriod returns the outcome if the deadline fell in period, which successors follow. record may be nil.
func (j judge) judgePeriod(record *memberRecord, period keptPeriod, successors periodList) Outcome {
	if period.Content != 0 {
		if outcome := j.judgeHeldPeriod(period.Period); outcome != OutcomeLate || !j.hasUnseenTerms {
			return outcome
		}
		return OutcomeUnknown
	}
	isLacked := func(r requirement) bool {
		if kept := period.DeadlineReport; kept != nil && kept.Deadline == j.Deadline && r.subtractProgress(kept.Pack) > 0 {
			return true
		}
		lack := period
		for _, next := range successors { // A member that has lacked one file ever since did not have it at the deadline.
			if r.isLackedIn(j.limitCheck(lack.Period)) {
				return true
			} else if !lack.IsContinued || next.Content != 0 || next.FollowsLoss || next.Version > r.Version {
				return false
			}
			lack = next
		}
		return r.isLackedIn(j.limitCheck(lack.Period)) || j.measureShortfall(r, record) > 0
	}
	if !j.hasUnseenTerms && isLacked(j.after) && (j.Before == j.After || isLacked(j.before)) {
		return OutcomeLate
	}
	return OutcomeUnknown
}

// measureShortfall returns at least how many required bytes the member lacked by its last report, unless it may have stored more since. record may be nil.
func (j judge) measureShortfall(r requirement, record *memberRecord) float64 {
	if record == nil || record.Report.LacksLastReport && record.ReportedMilli < 1000*j.Deadline {
		return 0
	}
	pack, _ := findPackReport(&record.Report, j.key)
	return r.subtractProgress(pack)
}

// judgeInvitation merges the outcomes of every period in which the deadline may have fallen. record is nil if the member was never seen.
func (j judge) judgeInvitation(record *memberRecord, isReplaced bool) Outcome {
	var periods periodList
	if record != nil {
		periods = record.Periods.findList(j.key)
	}
	index := j.findLastPunctualPeriod(periods)
	// Before its first period, the member lacked the pack unless it had periods that no report has shown.
	period := keptPeriod{IsContinued: len(periods) > 0 && !j.gaps.overlaps(j.startTime, j.Deadline) && (!j.IsConfirmed || record.LossTime <= j.startTime)}
	if index >= 0 {
		period = periods[index]
	}
	outcome := j.judgePeriod(record, period, periods[index+1:])
	if periods.isDatedTooEarly(index, j.Deadline) && j.IsConfirmed {
		outcome = mergeOutcomes(outcome, j.judgePeriod(record, periods[index-1], periods[index:]))
	}
	if index < 0 && period.IsContinued && periods[0].NoTableTime >= j.Deadline && periods[0].FormerMember == 0 { // It had begun with an empty directory.
		return outcome
	}
	for position, next := range periods[index+1:] {
		if period.LastTime >= j.Deadline || period.IsContinued && j.isCausedLater(period.Period, next.Period) {
			return outcome
		} else if !period.IsContinued {
			return OutcomeUnknown
		}
		// A member that has every file of a correction lacks it until it has checked that, which is no loss.
		nextOutcome := j.judgePeriod(record, next, periods[index+2+position:])
		if isUnchecked := next.Content == 0 && nextOutcome == OutcomeUnknown; !isUnchecked || period.Content == 0 || next.Version == period.Version {
			outcome = mergeOutcomes(outcome, nextOutcome)
		}
		period = next
	}
	// A receipt stands until a loss is reported. A member without one is late only if it would have been heard.
	if period.LastTime < j.Deadline && outcome == OutcomeLate && j.mayHaveFinishedUnheard(record, isReplaced, max(period.LastTime, j.startTime)) {
		return OutcomeUnknown
	}
	return outcome
}

// mayHaveFinishedUnheard reports whether the member of record, which may be nil, may have got the pack between the Unix time start and the deadline.
func (j judge) mayHaveFinishedUnheard(record *memberRecord, isReplaced bool, start int64) bool {
	switch {
	case j.gaps.overlaps(start, j.Deadline):
		return true
	case !j.IsConfirmed:
		return record != nil && !isReplaced && !record.Report.HasExited
	case record == nil: // It needs an origin for its first piece.
		return j.HasOtherOrigin && j.outages.overlaps(start, j.Deadline)
	}
	pack, _ := findPackReport(&record.Report, j.key)
	isUnobserved := pack.Content != 0 && len(record.Periods.findList(j.key)) == 0
	outageBytes := maxOutageRate * float64(j.outages.countSeconds(start, j.Deadline))
	mayFinishInOutage := outageBytes > min(j.measureShortfall(j.before, record), j.measureShortfall(j.after, record))
	return isUnobserved || !record.Report.HasExited || record.LostGeneration > record.Report.Generation || mayFinishInOutage
}

// describeUnknown returns the cause of the unknown outcomes, as a sentence for the operator.
func (j judge) describeUnknown() string {
	switch {
	case j.isOpen && j.mayLackCatalog:
		return mayLackCatalogWarning
	case j.isOpen:
		return `A server has not answered since the deadline, and may have had a newer version. Start it, or run "pollen status" in the operator directory.`
	case j.UncertainTimes.overlaps(j.Deadline, j.Deadline):
		return "A server's clock was wrong, or was set across the deadline."
	case !j.isKnown || j.Before.Content != j.After.Content:
		return "This server was down or cut off at the deadline, and cannot tell which version was in force."
	case j.gaps.overlaps(j.startTime, j.Deadline):
		return "A coordinator is silent or has lost its records, so members may have finished there. Those that return bring their receipts."
	default:
		return "They were last seen without the pack, and may have finished while no coordinator heard them, or have yet to check their files. Those that return may settle it."
	}
}

// findLastPunctualPeriod returns the index of the last period that is known to have begun by the deadline, or -1. Receipts have
// whole seconds, and clocks may differ slightly, so a period that a later catalog began can have one that seems punctual.
// So can one that began when the member's own clock made it apply a later takedown.
func (j judge) findLastPunctualPeriod(periods periodList) int {
	index := periods.findLastBefore(j.Deadline)
	isEarly := func(id uint32) bool { _, isKnown := j.After.Takedowns[id]; return j.IsConfirmed && !isKnown }
	for ; index >= 0 && (periods[index].CatalogSequence > j.After.Sequence || slices.ContainsFunc(periods[index].TakedownIDs, isEarly)); index-- {
		var previous wire.Period
		if index > 0 {
			previous = periods[index-1].Period
		}
		if !j.isCausedLater(previous, periods[index].Period) {
			break
		}
	}
	return index
}

// loadReplacements returns nil if the catalog of job has no revoked member.
func (d *Dashboard) loadReplacements(job *Job) (map[identity.MemberID]identity.MemberID, error) {
	if d.config.LoadReplacements == nil || len(job.Catalog.Revoked) == 0 {
		return nil, nil
	}
	return d.config.LoadReplacements()
}

// applyOutcome makes a describe a deadline that has passed. outcome is empty for a member outside its audience.
func (a *assessment) applyOutcome(outcome Outcome) {
	a.outcome, a.isAtRisk = outcome, outcome == OutcomeLate || outcome == OutcomeUnknown
	switch {
	case a.status == StatusRevoked:
		a.isAtRisk = false
	case outcome == OutcomeLate:
		a.cause = cmp.Or(a.cause, causeCompletedLate)
	case outcome == OutcomeUnknown:
		a.cause = cmp.Or(a.cause, causeUndated)
	case a.status == StatusDownloading:
		a.cause = ""
	}
}

// addVerdict sets Verdict. If isPassed, the counted outcomes replace the estimate.
func (s *Summary) addVerdict(isPassed, hasRates bool) {
	if isPassed {
		s.ForecastCount = int64(s.OnTimeCount)
	} else {
		s.VerdictMemberCount = s.MemberCount
	}
	reachesTarget := func(count int) bool { return 100*count >= targetPercent*s.VerdictMemberCount }
	switch {
	case s.Version == 0 || s.VerdictMemberCount == 0:
		s.Verdict = VerdictUnknown
	case isPassed && reachesTarget(s.OnTimeCount):
		s.Verdict = VerdictMet
	case isPassed && reachesTarget(s.OnTimeCount+s.UnknownCount):
		s.Verdict = VerdictUndetermined
	case isPassed:
		s.Verdict = VerdictMissed
	case reachesTarget(int(s.ForecastCount)):
		s.Verdict = VerdictOnTrack
	case hasRates || s.findBlockingCause() != "" || s.FirstCopyEnd.After(s.Deadline):
		s.Verdict = VerdictBehind
	default:
		s.Verdict = VerdictUnknown
	}
}

// countOutcomes returns nil before the deadline.
func (s *Summary) countOutcomes() map[string]int {
	if s.Now <= s.Deadline.Unix() {
		return nil
	}
	lateCount := s.VerdictMemberCount - s.OnTimeCount - s.UnknownCount
	return map[string]int{string(OutcomeOnTime): s.OnTimeCount, string(OutcomeUnknown): s.UnknownCount, string(OutcomeLate): lateCount}
}
