package dashboard

import (
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// expectExport compares the member number and the cause of each exported row.
func (f *fixture) expectExport(t *testing.T, parameters string, expected ...string) {
	t.Helper()
	records, err := csv.NewReader(f.requestPath("/members.csv?" + parameters).Body).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, record := range records[1:] {
		actual = append(actual, strings.TrimSpace(record[0]+" "+record[3]))
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("export of %s (-expected +actual):\n%s", parameters, difference)
	}
}

func (f *fixture) expectVerdict(t *testing.T, expected Verdict) {
	t.Helper()
	if actual := f.Summarize().Verdict; actual != expected {
		t.Errorf("verdict: actual %q, expected %q", actual, expected)
	}
}

func TestExportListsEverybodyWhoMayMissTheDeadlineWithTheCause(t *testing.T) {
	f := newFixture(t, 10)
	evenings, skipping, fullDisk := buildRateReport(0, 1e6), buildRateReport(0, 20e6), buildRateReport(400, 0)
	evenings.OnlineHours, evenings.ClientVersion, skipping.SkipsFiles, fullDisk.Stall = "18:00-23:00", "1.2.0", true, wire.StallDiskFull
	for index, report := range []wire.Report{buildReport(1000, 0), buildRateReport(0, 20e6), buildRateReport(0, 1e5), evenings, skipping, fullDisk} {
		f.applyReport(firstSource, identity.MemberID(index+1), true, report)
	}
	f.applyReport(firstSource, 7, false, fullDisk)
	f.applyReport(firstSource, 8, false, buildRateReport(0, 1e5))
	f.applyReport(firstSource, 9, true, buildRateReport(0, 20e6))
	f.job.Catalog.Revoked = []identity.MemberID{9}
	f.expectExport(t, "cause=any", "3 "+causeTooSlow, "4 "+causeFewHours, "5 "+causeSkipsFiles, "6 disk full", "7 disk full", "8 offline", "10 not joined")
	f.expectExport(t, "cause=disk+full&status=offline", "7 disk full")
	f.expectExport(t, "status=complete&status=revoked", "1", "9")
	f.expectExport(t, "client=1.2.0&network=public", "4 "+causeFewHours)
	f.expectExport(t, "filter=stalled", "6 disk full")
}

func TestMemberThatTheOriginSuppliesInTimeIsNotStalled(t *testing.T) {
	f := newFixture(t, 3)
	for index, rate := range []int64{20e6, 1e3, 0} {
		report := buildRateReport(0, rate)
		report.Stall = wire.StallNoPartners
		f.applyReport(firstSource, identity.MemberID(index+1), true, report)
	}
	f.expectExport(t, "status=downloading", "1")
	f.expectExport(t, "status=stalled", "2 no partners", "3 no partners")
}

func TestSearchIgnoresTheAccentsOfANameInEitherText(t *testing.T) {
	f := newFixture(t, 2)
	f.roster = roster.Labels{1: "one@example.org", 2: "two@example.org"}
	f.names = roster.Names{"one@example.org": "Łódź Office", "two@example.org": "Cafe Screen"}
	f.expectExport(t, "query=lodz", "1 not joined")
	f.expectExport(t, "query=caf%C3%A9", "2 not joined")
}

func TestEstimateLeavesOutWhoCannotFinish(t *testing.T) {
	for situation, change := range map[string]func(*Job, *wire.Report){
		"under a total below one copy":                       func(job *Job, _ *wire.Report) { job.LacksEgress = true },
		"of a revoked member":                                func(job *Job, _ *wire.Report) { job.Catalog.Revoked = []identity.MemberID{1} },
		"of a member that skips files":                       func(_ *Job, report *wire.Report) { report.SkipsFiles = true },
		"during a burst of assist":                           func(_ *Job, report *wire.Report) { report.SwapRate = 1e5 },
		"with one of two evenings in the member's time zone": func(_ *Job, report *wire.Report) { report.UTCOffsetMinutes = -300 },
	} {
		f, report := newFixture(t, 1), buildRateReport(0, 2e6)
		report.OnlineHours = "17:00-21:00"
		f.applyReport(firstSource, 1, true, report)
		f.expectForecastCount(t, "at 2 MB/s for 8 hours", 1)
		change(&f.job, &report)
		f.applyReport(firstSource, 1, true, report)
		f.expectForecastCount(t, situation, 0)
	}
}

func TestCorrectionChangesNeitherTheEstimateNorAnOfflineMembersProgress(t *testing.T) {
	f := newFixture(t, 1000)
	f.now = f.now.Add(20 * time.Hour)
	f.applyReport(firstSource, 1, true, buildReport(500, 20e6))
	f.applyReport(firstSource, 2, true, buildReport(500, 1e5))
	f.applyReport(firstSource, 3, false, buildReport(500, 1e5))
	f.expectForecastCount(t, "before the correction", 1)
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	f.job.Content, f.job.Published = testContent+1, f.now
	f.openDashboard(t, f.config.StatePath)
	for _, progress := range []int{0, 500} {
		f.now = f.now.Add(time.Second)
		for member, rate := range map[identity.MemberID]int64{1: 20e6, 2: 1e5} {
			report := buildReport(progress, rate)
			report.Content = f.job.Content
			f.applyRows(firstSource, wire.StatusRow{Member: member, Online: true, Report: report})
		}
	}
	f.expectForecastCount(t, "after the correction", 1)
	if actual := f.requestPath("/members.csv?query=3").Body.String(); !strings.Contains(actual, "offline,on an old version,50.0,") {
		t.Errorf("actual %q, expected member 3 at 50%% of an old version", actual)
	}
}

func TestReplacedMemberIsCountedAndListedOnce(t *testing.T) {
	f := newFixture(t, 3)
	f.roster = roster.Labels{1: "one@example.org", 2: "two@example.org", 3: "one@example.org"}
	f.job.Catalog.Revoked = []identity.MemberID{1, 2}
	f.applyReport(firstSource, 1, false, buildReport(1000, 0))
	f.applyReport(firstSource, 3, true, wire.Report{State: wire.StatePartial, Progress: 600, WasComplete: true, SkipsFiles: true})
	f.expectStatusCounts(t, map[Status]int{StatusRemoved: 1, StatusRevoked: 2})
	if summary := f.Summarize(); summary.MemberCount != 1 || summary.CompletedCount != 1 {
		t.Errorf("actual %d of %d members completed, expected 1 of 1", summary.CompletedCount, summary.MemberCount)
	}
	f.expectExport(t, "", "3")
	f.expectExport(t, "query=example", "2", "3")
	f.expectExport(t, "query=%231", "1")
}

func TestVerdictFollowsTheEstimateAndThenTheOutcome(t *testing.T) {
	f := newFixture(t, 1)
	f.expectVerdict(t, VerdictUnknown)
	f.applyReport(firstSource, 1, true, buildRateReport(0, 1e5))
	f.expectVerdict(t, VerdictBehind)
	f.applyReport(firstSource, 1, true, buildRateReport(0, 20e6))
	f.expectVerdict(t, VerdictOnTrack)
	f.now = f.job.Deadline.Add(time.Minute)
	f.observePeriod(1, false)
	f.applyReport(firstSource, 1, true, buildReport(1000, 0))
	f.expectVerdict(t, VerdictMissed)
	f.expectExport(t, "cause=any", "1 "+causeCompletedLate)
	f.job.Deadline = f.now.Add(time.Second)
	f.changeCatalog(func(*catalog.Catalog) {})
	f.runUntil(1)
	f.expectVerdict(t, VerdictMet)
}

func TestAlertsReachTheMetrics(t *testing.T) {
	connectMembers := func(f *fixture, restrictedCount int) {
		for index := range 3 {
			row := wire.StatusRow{Member: identity.MemberID(index + 1), Online: true}
			if index < restrictedCount {
				row.Reachability = wire.Restricted
			}
			f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{row}})
		}
	}
	for expected, change := range map[string]func(*fixture){
		"pollen_alerts 0":                          func(f *fixture) { connectMembers(f, 1) },
		"2 of 3 online members are restricted":     func(f *fixture) { connectMembers(f, 2) },
		"sent 2.1 TB of the egress total of 2.5":   func(f *fixture) { f.job.EgressBytes = 2.1e12 },
		"does not cover the first copy":            func(f *fixture) { f.job.LacksEgress = true },
		`pollen_alert{text="the \"encoder\"\n"} 1`: func(f *fixture) { f.job.Warnings = []string{"the \"encoder\"\n"} },
	} {
		f := newFixture(t, 3)
		change(f)
		if actual := f.requestPath("/metrics").Body.String(); !strings.Contains(actual, expected) {
			t.Errorf("actual metrics %s, expected %q", actual, expected)
		}
	}
}
