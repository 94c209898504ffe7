package dashboard

import (
	"flag"
	"fmt"
	"math"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"pollen/internal/operator/forecast"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/longtest"
	"pollen/internal/testbed/report"
	"pollen/internal/testbed/sim"
)

var (
	estimateAudiences  = flag.String("audiences", "households", "scenarios of TestEstimateFollowsSimulatedAudiences")
	estimateScale      = flag.Int("audiences-scale", 128, "its --scale")
	isAudienceDeclared = flag.Bool("audiences-declared", false, "give its dashboard another sample of the scenario instead of households")
	estimateSeed       = flag.Int("audiences-seed", 1, "its seed")
	estimatePercent    = flag.Int("audiences-uneven", 0, "its uneven_swaps_percent")
)

var loadHouseholds = sync.OnceValue(func() []scenario.Member { return forecast.LoadHouseholds().Expand().Members })

func (f *fixture) expectForecastCount(t *testing.T, situation string, expected int64) {
	t.Helper()
	if actual := f.Summarize().ForecastCount; actual != expected {
		t.Errorf("forecast %s: actual %d, expected %d", situation, actual, expected)
	}
}

func buildRateReport(progress uint16, downloadRate int64) wire.Report {
	return wire.Report{State: wire.StateDownloading, Progress: progress, UploadRate: 25e6, DownloadRate: downloadRate}
}

// followSimulation returns the outcome of a scenario, and the summary after each quarter of it but the last.
func followSimulation(t *testing.T, name string, unevenPercent int) (outcome float64, summaries []*Summary) {
	t.Helper()
	path := "../../../scenarios/" + name + ".toml"
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	overrides := []string{fmt.Sprint("seed=", *estimateSeed), fmt.Sprint("uneven_swaps_percent=", unevenPercent)}
	parsed, err := scenario.Parse(path, text, overrides...)
	if err == nil {
		var scaled []string
		if scaled, err = sim.ListScaleOverrides(parsed, *estimateScale, *estimateScale); err == nil {
			parsed, err = scenario.Parse(path, text, append(overrides, scaled...)...)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	f, plan, reportCount := newFixture(t, parsed.Members), parsed.Expand(), 0
	f.job.Deadline, f.job.PieceSize = f.job.Published.Add(plan.Deadline()), int(parsed.Pack.PieceSize)
	if *isAudienceDeclared {
		declared, err := forecast.ParseAudience(path, text, plan.Deadline())
		if err != nil {
			t.Fatal(err)
		}
		declared.Seed = parsed.Seed + 1
		f.audience = declared.Expand().Members
	}
	f.job.HasUnevenSwaps, f.job.Catalog.DonorPercent = unevenPercent > 0, uint8(unevenPercent)
	measurements, err := sim.Run(t.Context(), plan, sim.Options{Scale: *estimateScale, OnProgress: func(progress sim.Progress) {
		f.now = f.job.Published.Add(progress.Time)
		for _, row := range progress.ListStatusRows() {
			row.Report.Content = testContent
			f.applyRows(firstSource, row)
		}
		if reportCount++; reportCount%(report.ThroughputIntervalCount/4) == 0 && len(summaries) < 3 {
			summaries = append(summaries, f.Summarize())
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return float64(report.Summarize(plan, measurements).CompleteShare), summaries
}

func TestEstimateFollowsSimulatedAudiences(t *testing.T) {
	longtest.Require(t)
	if testing.Short() {
		t.Skip("the simulation is slow under the race detector")
	}
	for name := range strings.SplitSeq(*estimateAudiences, ",") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome, summaries := followSimulation(t, name, *estimatePercent)
			if len(summaries) != 3 {
				t.Fatalf("actual %d summaries, expected one after each of 3 quarters", len(summaries))
			}
			for index, summary := range summaries {
				estimate := float64(summary.ForecastCount) / float64(summary.MemberCount)
				t.Logf("after quarter %d: estimate %.4f, uneven gain %.4f, outcome %.4f", index+1, estimate, float64(summary.UnevenGainCount)/float64(summary.MemberCount), outcome)
				if math.Abs(estimate-outcome) > 0.03 {
					t.Errorf("the estimate after quarter %d is more than 3 points from the outcome", index+1)
				}
			}
		})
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
	f.now = f.now.Add(24 * time.Hour)
	f.expectForecastCount(t, "after a day without either", 0)
}

func TestNoFinishIsForecastBeforeTheFirstPublication(t *testing.T) {
	f := newFixture(t, 3)
	f.job = Job{Catalog: f.job.Catalog, Servers: f.job.Servers}
	f.applyRows(firstSource, wire.StatusRow{Member: 1, Online: true, Report: wire.Report{State: wire.StateStarting, UploadRate: 1e6}})
	f.expectForecastCount(t, "a viewer without a pack", 0)
}

func TestEstimateLearnsHoursThatTheAssumedAudienceLacks(t *testing.T) {
	const memberCount = 100
	f := newFixture(t, memberCount)
	f.job.Deadline = f.job.Published.Add(72 * time.Hour)
	// All but the last are online for 4 hours a day, and need 30.
	for _, hour := range []int{0, 4, 24} {
		f.now = f.job.Published.Add(time.Duration(hour) * time.Hour)
		for member := range identity.MemberID(memberCount - 1) {
			f.applyReport(firstSource, member+1, hour != 4, buildRateReport(0, 444e3))
		}
	}
	f.applyReport(firstSource, memberCount, true, buildRateReport(0, 1e6))
	f.expectForecastCount(t, "of a newcomer that needs 13 hours and will have 8", 0)
}

func TestSummaryStatesTheGainOfUnevenSwaps(t *testing.T) {
	const memberCount, slowCount = 500, 50
	t.Parallel()
	f := newFixture(t, memberCount)
	f.job.PieceSize, f.now = 64<<20, f.now.Add(time.Hour)
	for member := range identity.MemberID(memberCount) {
		report := buildRateReport(0, map[bool]int64{true: 330e3, false: 2e6}[member < slowCount])
		report.OnlineHours = "0-24"
		f.applyReport(firstSource, member+1, true, report)
	}
	for _, isEnabled := range []bool{false, true} {
		f.job.HasUnevenSwaps, f.job.Catalog.DonorPercent = isEnabled, uint8(10*countIf(isEnabled))
		if actual, expected := f.Summarize(), memberCount-slowCount*countIf(!isEnabled); actual.UnevenGainCount != slowCount || actual.ForecastCount != int64(expected) {
			t.Errorf("enabled %t: actual gain %d and forecast %d, expected %d and %d", isEnabled, actual.UnevenGainCount, actual.ForecastCount, slowCount, expected)
		}
		server := httptest.NewServer(f.Handler(""))
		t.Cleanup(server.Close)
		t.Run("page", func(t *testing.T) {
			pagetest.Open(t, server.URL).WaitForText("#forecast-detail", map[bool]string{false: "about 50 more, or 100", true: "50 of them through uneven swaps"}[isEnabled])
		})
	}
}
