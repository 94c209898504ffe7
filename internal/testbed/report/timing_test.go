package report

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

func assertNear(t *testing.T, name string, actual statistics.Figure, expected, relativeError float64) {
	t.Helper()
	if !(math.Abs(float64(actual)-expected) <= relativeError*expected) {
		t.Errorf("%s: actual %v, expected %v", name, actual, expected)
	}
}

func findMainCause(cohort CohortFigures) string {
	return cohort.Parts[slices.IndexFunc(cohort.Parts, func(part TimePart) bool { return part.CauseShare == 1 })].Name
}

// Ten members with a bound of 10 s are each on a machine of their own. Member 8 waits 6 s for a
// partner, and member 9 arrives at 30 s.
func TestTimingIsMergedAndNamesTheCauses(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("ten.toml", nil, "members=10", "deadline=300s", "pack.size=10MB", `links=[{upload="1MB/s", share=1}]`)
	if err != nil {
		t.Fatal(err)
	}
	plan, merged := s.Expand(), &Measurements{Mode: ModeSimulated}
	plan.Members[9].Arrival = 30 * time.Second
	for index, member := range plan.Members {
		activities := slices.Concat([]Activity{AwaitingFirstPiece}, slices.Repeat([]Activity{Sending}, 11))
		if index == 8 {
			activities = append(activities, slices.Repeat([]Activity{AwaitingPartner}, 6)...)
		}
		outcome, machine := Outcome{Member: index, Complete: true, Completion: member.Arrival}, Measurements{}
		for _, activity := range activities {
			var times ActivityTimes
			times[activity] = time.Second
			outcome.Timing.Activities.Add(&times)
			machine.Timeline.AddTimes(outcome.Completion+time.Second/2, plan.Deadline(), &times)
			outcome.Completion += time.Second
			outcome.Timing.ObserveHeld(1, 4, outcome.Completion)
		}
		machine.Outcomes = []Outcome{outcome}
		machine.Latencies.AddDuration(RequestSwap, time.Duration(index+1)*time.Second)
		var decoded Measurements
		if encoded, err := json.Marshal(machine); err != nil || json.Unmarshal(encoded, &decoded) != nil {
			t.Fatalf("the measurements %s do not decode: %v", encoded, err)
		}
		merged.Merge(&decoded)
	}
	timing := Summarize(plan, merged).Timing
	expectedPhases := []PhaseFigures{
		{"first_piece", 1, Quantiles{1, 1, 31}, Quantiles{1, 1, 1}},
		{"complete", 1, Quantiles{12, 18, 42}, Quantiles{12, 12, 18}},
		{"limit", 1, Quantiles{10, 10, 40}, Quantiles{10, 10, 10}},
	}
	if !slices.Equal(timing.Phases, expectedPhases) {
		t.Errorf("phases: actual %v, expected %v", timing.Phases, expectedPhases)
	}
	assertNear(t, "swap p50", timing.Requests[0].SecondsP50, 5, 0.022)
	assertNear(t, "swap p99", timing.Requests[0].SecondsP99, 10, 0.022)
	assertNear(t, "sending until 18 s", timing.Shares[Sending].Share, 99.0/114, 1e-9)
	assertNear(t, "awaiting a partner until 18 s", timing.Shares[AwaitingPartner].Share, 6.0/114, 1e-9)
	if last, slowest := findMainCause(timing.Cohorts[1]), findMainCause(timing.Cohorts[2]); last != "arrival" || slowest != "awaiting_partner" {
		t.Errorf("causes: actual %s and %s, expected arrival and awaiting_partner", last, slowest)
	}
}
