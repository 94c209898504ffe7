package dashboard

import (
	"flag"
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/report"
	"pollen/internal/testbed/scenario"
	"pollen/internal/testbed/sim"
)

var (
	householdCount = flag.Int("households", 600, "members in TestEstimateFollowsSimulatedHouseholds")
	householdSeed  = flag.Int("households-seed", 1, "seed of TestEstimateFollowsSimulatedHouseholds")
)

func (f *fixture) expectForecastCount(t *testing.T, situation string, expected int64) {
	t.Helper()
	if actual := f.Summarize().ForecastCount; actual != expected {
		t.Errorf("forecast %s: actual %d, expected %d", situation, actual, expected)
	}
}

func buildRateReport(progress uint16, downloadRate int64) wire.Report {
	return wire.Report{State: wire.StateDownloading, Progress: progress, UploadRate: 25e6, DownloadRate: downloadRate}
}

func TestEstimateFollowsSimulatedHouseholds(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation is slow under the race detector")
	}
	const path = "../../../scenarios/households.toml"
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := scenario.Parse(path, text, fmt.Sprint("members=", *householdCount), fmt.Sprint("seed=", *householdSeed), "pack.piece_size=8MiB")
	if err != nil {
		t.Fatal(err)
	}
	f, plan, estimates := newFixture(t, *householdCount), parsed.Expand(), map[time.Duration]float64{}
	measurements, err := sim.Run(t.Context(), plan, sim.Options{OnProgress: func(progress sim.Progress) {
		f.now = f.job.Published.Add(progress.Time)
		for _, row := range progress.ListStatusRows() {
			f.applyReport(firstSource, row.Member, row.Online, row.Report)
		}
		estimates[progress.Time] = float64(f.Summarize().ForecastCount) / float64(*householdCount)
	}})
	if err != nil {
		t.Fatal(err)
	}
	expected := float64(report.Summarize(plan, measurements).CompleteShare)
	for _, elapsed := range []time.Duration{9 * time.Hour, 18 * time.Hour, 27 * time.Hour} {
		t.Logf("after %v: estimate %.4f, outcome %.4f", elapsed, estimates[elapsed], expected)
		if math.Abs(estimates[elapsed]-expected) > 0.03 {
			t.Errorf("the estimate after %v is more than 3 points from the outcome", elapsed)
		}
	}
}

func TestEstimateFollowsTheCurrentRate(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, buildRateReport(0, 100e3))
	f.expectForecastCount(t, "with a fast uplink and slow swaps", 0)
	f.now = f.now.Add(time.Hour)
	f.applyReport(firstSource, 1, true, buildRateReport(300, 4e6))
	f.expectForecastCount(t, "at 4 MB/s", 1)
	f.applyReport(firstSource, 1, true, buildRateReport(300, 100e3))
	f.expectForecastCount(t, "after the rate fell to a fortieth", 0)
}

func TestEstimateWaitsForTheFirstCopy(t *testing.T) {
	f := newFixture(t, 1)
	f.job.FirstCopyEnd = f.job.Deadline.Add(time.Hour)
	f.applyReport(firstSource, 1, true, buildRateReport(0, 0))
	f.expectForecastCount(t, "with a budget below one copy", 0)
}

func TestObservedAbsenceRecursAndSurvivesARestart(t *testing.T) {
	f := newFixture(t, 2)
	reportAll := func() {
		for member := range identity.MemberID(2) {
			f.applyReport(firstSource, member+1, true, buildRateReport(0, 833e3))
		}
	}
	reportAll()
	f.applyReport(firstSource, 1, false, buildRateReport(0, 0))
	f.DropSource(firstSource) // Member 2 stays online without a coordinator.
	f.now = f.now.Add(17 * time.Hour)
	reportAll()
	f.expectForecastCount(t, "with 16 hours to go, of which one member is online for 7", 1)
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	f.openDashboard(t, f.config.StatePath)
	reportAll()
	f.expectForecastCount(t, "after a restart", 1)
}

func TestEstimateExcludesMembersThatStayAway(t *testing.T) {
	f := newFixture(t, 2)
	f.now = f.now.Add(time.Minute)
	f.applyReport(firstSource, 1, false, buildRateReport(0, 20e6))
	f.expectForecastCount(t, "with one member offline and one expected", 2)
	f.now = f.now.Add(17 * time.Hour)
	f.expectForecastCount(t, "after 17 hours without either", 0)
}

func TestNoFinishIsForecastBeforeTheFirstPublication(t *testing.T) {
	f := newFixture(t, 3)
	f.job = Job{Catalog: f.job.Catalog, Servers: f.job.Servers}
	f.applyRows(firstSource, wire.StatusRow{Member: 1, Online: true, Report: wire.Report{State: wire.StateStarting, UploadRate: 1e6}})
	f.expectForecastCount(t, "a viewer without a pack", 0)
}
