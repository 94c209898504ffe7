package sim

import (
	"testing"

	"pollen/internal/platform/statistics"
	"pollen/internal/testbed/report"
)

func TestActivitiesAddUpToTheOnlineTime(t *testing.T) {
	t.Parallel()
	plan := expandScenario(t, "members=30")
	measurements, err := Run(t.Context(), plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, outcome := range measurements.Outcomes {
		member, timing := &plan.Members[outcome.Member], &outcome.Timing
		assertBetween(t, "seconds in no activity", statistics.Figure((member.OnlineTime(outcome.Completion) - timing.Activities.SumOnlineTime()).Seconds()), 0, 0.01)
		assertBetween(t, "sent packs", statistics.Figure(timing.Activities[report.Sending].Seconds()*member.Upload/float64(plan.Scenario.Pack.Size)), 0.3, 1.2)
		if actual := timing.Phases[report.PhaseLastPiece]; actual != outcome.Completion {
			t.Errorf("last piece of member %d: actual %v, expected %v", outcome.Member, actual, outcome.Completion)
		}
	}
}
