package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

// TimingFigures says where the time of the honest members went.
type TimingFigures struct {
	// Phases ends with "complete" and "limit". A phase that nobody reached is omitted.
	Phases   []PhaseFigures   `json:"phases"`
	Requests []RequestFigures `json:"requests,omitempty"`
	// Shares has each activity's share of all online time until 90% were complete, or else until the deadline.
	Shares []ActivityShare `json:"shares_until_90"`
	// Cohorts has the first 90% to complete, the last 10%, and the 10% of the feasible members with the highest stretch.
	Cohorts []CohortFigures `json:"cohorts"`
	// SendingShares has the busy share of the online members' uplinks in each interval of the Timeline.
	SendingShares   []statistics.Figure `json:"sending_shares"`
	IntervalSeconds statistics.Figure   `json:"interval_seconds"`
}

// PhaseFigures says when members reached a phase.
type PhaseFigures struct {
	Name         string            `json:"name"`
	ReachedShare statistics.Figure `json:"reached_share"`
	// Seconds counts from the start of the run, and OnlineSeconds only the member's online time.
	Seconds       Quantiles `json:"seconds"`
	OnlineSeconds Quantiles `json:"online_seconds"`
}

// Quantiles has two percentiles, which can be infinite, and the highest finite value.
type Quantiles struct {
	P50  statistics.Figure `json:"p50"`
	P90  statistics.Figure `json:"p90"`
	Last statistics.Figure `json:"last"`
}

// ActivityShare is one activity's share of online time.
type ActivityShare struct {
	Name  string            `json:"name"`
	Share statistics.Figure `json:"share"`
}

// CohortFigures has the mean seconds of some members until their completion or the deadline.
type CohortFigures struct {
	Name    string `json:"name"`
	Members int    `json:"members"`
	// Parts has the components of that time, followed by those that overlap with them.
	Parts []TimePart `json:"parts"`
}

// TimePart is one component of a cohort's time.
type TimePart struct {
	Name        string            `json:"name"`
	MeanSeconds statistics.Figure `json:"mean_seconds"`
	// CauseShare is the share of the cohort for whom this part exceeds the median member's by the most.
	CauseShare statistics.Figure `json:"cause_share"`
}

// The indexes of a member's timeParts. The time of an Activity is at partActivities plus its value.
const (
	partArrival = iota
	partOffline
	// partBound is taken out of Sending, which leaves headers, control traffic and data sent twice.
	partBound
	partActivities
	partFirstOverlapping = partActivities + int(Syncing)
	partComputing        = partActivities + int(activityCount)
	partAwaitingCore     = partComputing + 1
	partCount            = partAwaitingCore + 1
)

var partNames = slices.Concat([]string{"arrival", "offline", "sending_bound", "sending_excess"}, activityNames[Sending+1:], []string{"computing", "awaiting_core"})

// memberTimes is one honest member's time in seconds. completion and stretch are infinite if it is
// unfinished, and stretch is NaN unless it is feasible.
type memberTimes struct {
	parts                      [partCount]float64
	bound, completion, stretch float64
}

// summarizeTiming takes outcomes indexed like plan.Members. It returns nil without a Timeline.
func summarizeTiming(plan *scenario.Plan, measurements *Measurements, outcomes []Outcome) *TimingFigures {
	var honest []*Outcome
	for index := range outcomes {
		if isHonest(&plan.Members[index]) {
			honest = append(honest, &outcomes[index])
		}
	}
	if len(measurements.Timeline) == 0 || len(honest) == 0 {
		return nil
	}
	interval := plan.Deadline().Seconds() / TimelineIntervalCount
	figures := &TimingFigures{Requests: summarizeRequests(measurements.Latencies), IntervalSeconds: statistics.Figure(interval), Cohorts: summarizeCohorts(plan, honest)}
	for phase, name := range phaseNames {
		if summary := summarizePhase(name, plan, honest, func(o *Outcome) time.Duration { return o.Timing.Phases[phase] }); summary.ReachedShare > 0 {
			figures.Phases = append(figures.Phases, summary)
		}
	}
	complete := summarizePhase("complete", plan, honest, func(o *Outcome) time.Duration {
		if o.isCompleteBy(plan.Deadline()) {
			return o.Completion
		}
		return 0
	})
	figures.Phases = append(figures.Phases, complete, summarizePhase("limit", plan, honest, func(o *Outcome) time.Duration { return findLimit(plan, o) }))

	var totals [activityCount]float64
	for index, seconds := range measurements.Timeline {
		figures.SendingShares = append(figures.SendingShares, computeRatio(seconds[Sending], sumValues(seconds[:Syncing])))
		for activity := range totals {
			totals[activity] += seconds[activity] * min(max(float64(complete.Seconds.P90)/interval-float64(index), 0), 1)
		}
	}
	for activity, name := range activityNames {
		figures.Shares = append(figures.Shares, ActivityShare{name, computeRatio(totals[activity], sumValues(totals[:Syncing]))})
	}
	return figures
}

func sumValues(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

// findLimit returns when the member has been online for its bound, or zero if that is after the deadline.
func findLimit(plan *scenario.Plan, outcome *Outcome) time.Duration {
	const resolution = time.Millisecond
	member, stepCount := &plan.Members[outcome.Member], int(plan.Deadline()/resolution)+1
	bound := plan.Bound(member)
	step := sort.Search(stepCount, func(step int) bool {
		return member.OnlineTime(time.Duration(step)*resolution, outcome.Interruptions...) >= bound
	})
	return time.Duration(step%stepCount) * resolution
}

// summarizePhase treats a zero from getInstant as never.
func summarizePhase(name string, plan *scenario.Plan, outcomes []*Outcome, getInstant func(*Outcome) time.Duration) PhaseFigures {
	var seconds, onlineSeconds []float64
	for _, outcome := range outcomes {
		if instant := getInstant(outcome); instant > 0 {
			seconds = append(seconds, instant.Seconds())
			onlineSeconds = append(onlineSeconds, plan.Members[outcome.Member].OnlineTime(instant, outcome.Interruptions...).Seconds())
		}
	}
	computeQuantiles := func(finite []float64) Quantiles {
		all := append(slices.Repeat([]float64{math.Inf(1)}, len(outcomes)-len(finite)), finite...)
		return Quantiles{statistics.Percentile(all, 50), statistics.Percentile(all, 90), statistics.Percentile(finite, 100)}
	}
	return PhaseFigures{name, computeRatio(len(seconds), len(outcomes)), computeQuantiles(seconds), computeQuantiles(onlineSeconds)}
}

func measureMemberTimes(plan *scenario.Plan, outcome *Outcome) *memberTimes {
	member, end := &plan.Members[outcome.Member], plan.Deadline()
	times := &memberTimes{bound: plan.Bound(member).Seconds(), completion: math.Inf(1), stretch: math.Inf(1)}
	if outcome.isCompleteBy(end) {
		end = outcome.Completion
		times.completion, times.stretch = end.Seconds(), member.OnlineTime(end, outcome.Interruptions...).Seconds()/times.bound
	}
	if !isFeasible(plan, member, outcome.Interruptions) {
		times.stretch = math.NaN()
	}
	parts, arrival := &times.parts, min(member.Arrival, end)
	for activity, duration := range outcome.Timing.Activities {
		parts[partActivities+activity] = duration.Seconds()
	}
	parts[partArrival], parts[partOffline] = arrival.Seconds(), (end - arrival - member.OnlineTime(end, outcome.Interruptions...)).Seconds()
	parts[partBound] = min(times.bound, parts[partActivities+Sending])
	parts[partActivities+Sending] -= parts[partBound]
	parts[partComputing], parts[partAwaitingCore] = outcome.Usage.CPU.Seconds(), outcome.Usage.RunQueueTime.Seconds()
	return times
}

func summarizeCohorts(plan *scenario.Plan, outcomes []*Outcome) []CohortFigures {
	members := make([]*memberTimes, len(outcomes))
	for index, outcome := range outcomes {
		members[index] = measureMemberTimes(plan, outcome)
	}
	countFirst := func(members []*memberTimes) int { return (9*len(members) + 9) / 10 }
	slices.SortStableFunc(members, func(a, b *memberTimes) int { return cmp.Compare(a.completion, b.completion) })
	feasible := slices.DeleteFunc(slices.Clone(members), func(m *memberTimes) bool { return math.IsNaN(m.stretch) })
	slices.SortStableFunc(feasible, func(a, b *memberTimes) int { return cmp.Compare(a.stretch, b.stretch) })
	getSeconds := func(m *memberTimes, part int) float64 { return m.parts[part] }
	getStretchPart := func(m *memberTimes, part int) float64 { return m.parts[part] / m.bound }
	return []CohortFigures{
		summarizeCohort("first_90", members[:countFirst(members)], members, partArrival, getSeconds),
		summarizeCohort("last_10", members[countFirst(members):], members, partArrival, getSeconds),
		summarizeCohort("highest_stretch_10", feasible[countFirst(feasible):], feasible, partActivities, getStretchPart),
	}
}

// summarizeCohort finds each member's cause among the parts from firstCause on, by comparing its getValue with the medians of population.
func summarizeCohort(name string, cohort, population []*memberTimes, firstCause int, getValue func(m *memberTimes, part int) float64) CohortFigures {
	var medians [partFirstOverlapping]float64
	values := make([]float64, len(population))
	for part := range medians {
		for index, m := range population {
			values[index] = getValue(m, part)
		}
		medians[part] = float64(statistics.Percentile(values, 50))
	}
	var totals [partCount]float64
	var causeCounts [partCount]int
	for _, m := range cohort {
		cause := firstCause
		for part, seconds := range m.parts {
			totals[part] += seconds
			if isCandidate := part > firstCause && part < len(medians); isCandidate && getValue(m, part)-medians[part] > getValue(m, cause)-medians[cause] {
				cause = part
			}
		}
		causeCounts[cause]++
	}
	figures := CohortFigures{Name: name, Members: len(cohort)}
	for part, name := range partNames {
		figures.Parts = append(figures.Parts, TimePart{name, computeRatio(totals[part], float64(len(cohort))), computeRatio(causeCounts[part], len(cohort))})
	}
	return figures
}
