package dashboard

import (
	"cmp"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// targetPercent is the promised share of members that are complete by the deadline.
const targetPercent = 90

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

// judge decides the outcomes of one passed deadline.
type judge struct {
	*deadlineRecord
	key          uint32
	gaps         timeRanges
	knownDigests map[uint32][]manifest.Digest
}

// judgeInvitation merges the outcomes of every period in which the deadline may have fallen. record is nil if the member was never seen.
// A replaced invitation has stopped, although it may not have said so.
func (j judge) judgeInvitation(record *memberRecord, isReplaced bool) Outcome {
	var periods periodList
	if record != nil {
		periods = record.Periods.findList(j.key)
	}
	isStopped := record == nil || isReplaced || record.Report.HasExited
	index := j.findLastPunctualPeriod(periods)
	// Before its first period, the member lacked the pack unless it had periods that no report has shown.
	period := keptPeriod{IsContinued: len(periods) > 0 && !j.gaps.overlaps(j.VersionTime, j.Deadline)}
	if index >= 0 {
		period = periods[index]
	}
	outcome := j.judgePeriod(period.Period, j.knownDigests)
	for _, next := range periods[index+1:] {
		if period.LastTime >= j.Deadline || period.IsContinued && j.isCausedLater(period.Period, next.Period) {
			return outcome
		} else if !period.IsContinued {
			return OutcomeUnknown
		}
		period, outcome = next, mergeOutcomes(outcome, j.judgePeriod(next.Period, j.knownDigests))
	}
	// A receipt stands until a loss is reported. A member without one is late only if it would have been heard.
	mayHaveFinished := !isStopped || j.gaps.overlaps(max(period.LastTime, j.VersionTime), j.Deadline)
	if period.LastTime < j.Deadline && outcome == OutcomeLate && mayHaveFinished {
		return OutcomeUnknown
	}
	return outcome
}

// findLastPunctualPeriod returns the index of the last period that is known to have begun by the deadline, or -1. Receipts have
// whole seconds, and clocks may differ slightly, so a period that a later catalog began can have one that seems punctual.
func (j judge) findLastPunctualPeriod(periods periodList) int {
	index := periods.findLastBefore(j.Deadline)
	for ; index >= 0 && periods[index].CatalogSequence > j.After.Sequence; index-- {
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

// loadReplacements returns nil if no replacement can affect the verdict on job at the Unix time now.
func (d *Dashboard) loadReplacements(job *Job, now int64) (map[identity.MemberID]identity.MemberID, error) {
	if d.config.LoadReplacements == nil || now <= job.Deadline.Unix() || len(job.Catalog.Revoked) == 0 {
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
