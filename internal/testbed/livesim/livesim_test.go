package livesim

import (
	"reflect"
	"strings"
	"testing"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

const testScenario = `
members = 150
live = { bitrate = "1Mbit/s", pre_roll = "24s", duration = "24s", size_spread = 0.1 }
origin = { budget = "4Mbit/s" }
network = { round_trip = "50ms", rate_scale = 0.34 }
`

func runSimulation(tb testing.TB, overrides ...string) (*report.Summary, *report.Measurements) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("simulations are skipped with -short")
	}
	parsed, err := scenario.Parse("test.toml", []byte(testScenario), overrides...)
	if err != nil {
		tb.Fatal(err)
	}
	plan := parsed.Expand()
	measurements, err := Run(tb.Context(), plan)
	if err != nil || measurements.ViolationCount > 0 {
		tb.Fatalf("error %v, measurements %+v", err, measurements)
	}
	if limit := parsed.BudgetRate() * plan.Deadline().Seconds(); float64(measurements.OriginBytes) > limit {
		tb.Errorf("the origin sent %d bytes, more than its budget of %.0f", measurements.OriginBytes, limit)
	}
	return report.Summarize(plan, measurements), measurements
}

func TestPacingKeepsSlowerViewersOnTime(t *testing.T) {
	t.Parallel()
	paced, _ := runSimulation(t)
	unpaced, _ := runSimulation(t, "policy.live_pacing=false")
	if paced.OnTimeShare < 0.995 || unpaced.OnTimeShare >= paced.OnTimeShare {
		t.Errorf("on time: %v with pacing and %v without, expected 0.995 and less", paced.OnTimeShare, unpaced.OnTimeShare)
	}
}

func TestFreeRidersNeitherWatchNorHarm(t *testing.T) {
	t.Parallel()
	summary, _ := runSimulation(t, `misbehavior=[{kind="free-rider",share=0.1}]`, `faults=[{kind="crash",share=0.1,start="30s",permanent=true}]`)
	if freeRiders := summary.Behaviors[0]; freeRiders.OnTimeShareAll >= 0.05 || summary.OnTimeShare < 0.99 {
		t.Errorf("on time: free riders %v, honest viewers %v; expected below 0.05 and at least 0.99", freeRiders.OnTimeShareAll, summary.OnTimeShare)
	}
}

func TestSeveralOriginsShareTheBudget(t *testing.T) {
	t.Parallel()
	summary, _ := runSimulation(t, "origin.count=4")
	if summary.OnTimeShare < 0.995 {
		t.Errorf("on-time share %v, expected at least 0.995", summary.OnTimeShare)
	}
}

func TestSeedReproducesARunOfSeveralShards(t *testing.T) {
	t.Parallel()
	overrides := []string{"members=600", "live.pre_roll=0s", "live.duration=4s", "origin.budget=20MB/s"}
	_, first := runSimulation(t, overrides...)
	if _, second := runSimulation(t, overrides...); !reflect.DeepEqual(first, second) || first.Details["traded_pieces"] == 0 {
		t.Errorf("two runs differ or are empty: %v and %v", first.Details, second.Details)
	}
}

func TestUnmodelledFaultIsRefused(t *testing.T) {
	parsed, err := scenario.Load("../../../scenarios/live-200-coordinators-down.toml")
	if err == nil {
		_, err = Run(t.Context(), parsed.Expand())
	}
	if err == nil || !strings.Contains(err.Error(), "does not model") {
		t.Errorf("error %v, expected a refusal", err)
	}
}

func BenchmarkRun(b *testing.B) {
	for b.Loop() {
		runSimulation(b, "members=1000", "live.bitrate=3Mbit/s", "network.rate_scale=1", "origin.budget=5MB/s", "live.pre_roll=8s")
	}
}

func TestEachViewerPlaysTheBestRenditionOfItsUplink(t *testing.T) {
	t.Parallel()
	summary, _ := runSimulation(t, `live.lower_bitrates=["140kbit/s"]`, `links=[{upload="1Mbit/s",share=0.1},{upload="10Mbit/s",share=0.9}]`,
		"nat.port_preserving=0.65", "nat.symmetric=0.15", "nat.punch_success=0.8")
	if summary.OnTimeShareAll < 0.995 || summary.TopRenditionShare < 0.85 || summary.TopRenditionShare > 0.91 {
		t.Errorf("%v on time and %v in the best rendition, expected at least 0.995 and 0.85 to 0.91", summary.OnTimeShareAll, summary.TopRenditionShare)
	}
}
