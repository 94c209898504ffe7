package report

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

// newFiveMemberPlan gives members a bound of 10 s. Member 3 arrives too late to
// be feasible, and member 4 is a free rider.
func newFiveMemberPlan(t *testing.T) *scenario.Plan {
	t.Helper()
	s, err := scenario.Parse("five.toml", nil, "members=5", "deadline=60s", "pack.size=10MB", `links=[{upload="1MB/s", share=1}]`)
	if err != nil {
		t.Fatal(err)
	}
	plan := s.Expand()
	plan.Members[1].Downtime = []scenario.Interval{{Start: time.Second, End: 11 * time.Second}}
	plan.Members[3].Arrival = 48 * time.Second
	plan.Members[4].Behavior = scenario.FreeRider
	return plan
}

func TestSummaryFollowsTheDefinitions(t *testing.T) {
	plan := newFiveMemberPlan(t)
	measurements := &Measurements{Mode: ModeReal, OriginBytes: 10e6, MaxPairImbalance: 2, Outcomes: []Outcome{
		{Member: 4, Complete: true, Completion: time.Second, PeerBytes: 1e6},
		{Member: 0, Complete: true, Completion: 11 * time.Second, PeerBytes: 10e6, Usage: Usage{CPU: time.Second, PSSBytes: 7e6}},
	}}
	measurements.Merge(&Measurements{OriginBytes: 5e6, CoordinatorBytes: 1e6, MaxPairImbalance: 1, Outcomes: []Outcome{
		{Member: 1, Complete: true, Completion: 25 * time.Second},
		{Member: 2, Complete: true, Completion: 61 * time.Second},
	}})
	measurements.AddViolation("planted")
	summary := Summarize(plan, measurements)

	var output bytes.Buffer
	var actual map[string]any
	if err := summary.Print(&output, true); err != nil || strings.Count(output.String(), "\n") != 1 {
		t.Fatalf("actual %q, %v, expected one line", output.String(), err)
	}
	if err := json.Unmarshal(output.Bytes(), &actual); err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[string]any{
		"members": 5.0, "complete_share": 0.5, "feasible_complete_share": 0.6666667,
		"stretch_p50": 1.5, "stretch_p90": nil, "completion_seconds_p50": 25.0, "completion_seconds_p90": nil,
		"origin_copies": 1.5, "coordinator_copies": 0.1, "max_pair_imbalance": 2.0, "violation_count": 1.0,
		"cpu_seconds_per_gb": 100.0, "peer_pss_mb_p99": 7.0,
	} {
		if value, exists := actual[key]; !exists || value != expected {
			t.Errorf("%s: actual %v, expected %v", key, value, expected)
		}
	}
	if groups := summary.Behaviors; len(groups) != 1 || groups[0].Name != "free-rider" || groups[0].FromPeersMax != 0.1 {
		t.Errorf("actual behaviors %+v, expected a free rider with 0.1 packs from peers", groups)
	}

	output.Reset()
	if err := summary.Print(&output, false); err != nil || !strings.Contains(output.String(), "66.67%") || !strings.Contains(output.String(), "planted") {
		t.Errorf("the table lacks the feasible share or the violation: %v\n%s", err, output.String())
	}
}

func TestSimulatedPackHasNoPairImbalance(t *testing.T) {
	summary := Summarize(newFiveMemberPlan(t), &Measurements{Mode: ModeSimulated})
	var output bytes.Buffer
	if err := summary.Print(&output, false); err != nil || summary.MaxPairImbalance.IsFinite() || strings.Contains(output.String(), "imbalance") {
		t.Errorf("actual %v, %v, expected no figure\n%s", summary.MaxPairImbalance, err, &output)
	}
}

func TestCompletionIsPromisedOnlyToFeasibleSwarms(t *testing.T) {
	plan := newFiveMemberPlan(t)
	if IsCompletionPromised(plan) {
		t.Error("promised with 3 of 4 honest members feasible")
	}
	plan.Members[3].Arrival = 47 * time.Second
	if !IsCompletionPromised(plan) {
		t.Error("not promised with every honest member feasible")
	}
}

func TestScenarioCanRequireCompletionOfAnInfeasibleSwarm(t *testing.T) {
	plan := newFiveMemberPlan(t)
	if plan.Scenario.RequireCompletion = true; !IsCompletionPromised(plan) {
		t.Error("not promised with require_completion = true")
	}
}

func TestPercentileUsesTheNearestRank(t *testing.T) {
	for rank, expected := range map[int]statistics.Figure{0: 1, 50: 5, 90: 9, 91: 10, 100: 10} {
		if actual := statistics.Percentile([]float64{10, 9, 8, 7, 6, 5, 4, 3, 2, 1}, rank); actual != expected {
			t.Errorf("rank %d: actual %v, expected %v", rank, actual, expected)
		}
	}
}

func TestThroughputIncludesBytesOutsideTheRun(t *testing.T) {
	plan := newFiveMemberPlan(t)
	var measurements Measurements
	for _, seconds := range []int{-3, 0, 30, 70} {
		measurements.AddUpload(time.Duration(seconds)*time.Second, plan.Deadline(), 1e6)
	}
	if rates := Summarize(plan, &measurements).Throughput.MBPerSecond; rates[0] != 2 || rates[30] != 1 || rates[59] != 1 {
		t.Errorf("actual %v, expected 2, 1 and 1 MB/s in intervals 0, 30 and 59", rates)
	}
}
