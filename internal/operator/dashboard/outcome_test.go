package dashboard

import (
	"testing"
	"time"

	"pollen/internal/operator/egress"
	"pollen/internal/operator/server"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

var takenDownReport = wire.Report{State: wire.StatePartial, Progress: 900, WasComplete: true, Takedowns: 1, Details: []wire.PackDetail{{HasTakedown: true}}}

func TestRepairAfterTheDeadlineOfAnEarlierLossIsLate(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, completeReport)
	f.applyReport(firstSource, 1, true, buildReport(0, 0))
	f.now = f.job.Deadline.Add(time.Hour)
	f.applyReport(firstSource, 1, true, completeReport)
	f.expectVerdict(t, VerdictMissed)
	f.expectExport(t, "", "1 "+causeCompletedLate)
}

func TestLossAfterATakedownWithdrawsTheCompletion(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, takenDownReport)
	f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: 1, Online: true, Report: wire.Report{Details: []wire.PackDetail{{CompletionTime: 1}}, OtherPacks: []wire.PackReport{}}}}})
	f.applyReport(firstSource, 1, true, wire.Report{State: wire.StateVerifying, Progress: 900, Details: takenDownReport.Details})
	f.expectStatusCounts(t, map[Status]int{StatusTakenDown: 1})
	f.applyReport(firstSource, 1, false, wire.Report{State: wire.StateDownloading, Progress: 250, Details: takenDownReport.Details})
	f.expectStatusCounts(t, map[Status]int{StatusOffline: 1})
}

func TestCancelledTakedownWithdrawsAnOfflineMembersCompletion(t *testing.T) {
	f := newFixture(t, 1)
	f.job.Catalog.Takedowns = []catalog.Takedown{{Digests: make([]manifest.Digest, 1)}}
	f.applyReport(firstSource, 1, false, takenDownReport)
	f.expectStatusCounts(t, map[Status]int{StatusTakenDown: 1})
	f.job.Catalog = &catalog.Catalog{MemberCount: 1, Takedowns: []catalog.Takedown{{}}}
	f.expectStatusCounts(t, map[Status]int{StatusOffline: 1})
	f.now = f.job.Deadline.Add(time.Hour)
	f.expectVerdict(t, VerdictMissed)
}

func TestRowOfAnEarlierCoordinatorErasesNoCompletion(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, false, completeReport)
	f.restartDashboard(t)
	f.now = f.now.Add(time.Hour)
	f.applyReport(secondSource, 1, false, buildReport(238, 0))
	f.expectStatusCounts(t, map[Status]int{StatusComplete: 1})
}

func TestVerdictAfterACorrectionFollowsLateRowsAndRevocations(t *testing.T) {
	f := newFixture(t, 2)
	f.Summarize()
	f.now = f.job.Deadline.Add(time.Hour)
	f.job.Content, f.job.Published, f.job.Catalog = testContent+1, f.now, &catalog.Catalog{MemberCount: 2}
	f.Summarize()
	f.applyReport(secondSource, 1, false, stampReport(completeReport, 10, 1, 2*time.Hour))
	f.expectForecastCount(t, "after the row", 1)
	f.job.Catalog = &catalog.Catalog{MemberCount: 2, Revoked: []identity.MemberID{1}}
	f.expectVerdict(t, VerdictMissed)
}

func TestStartingReportDoesNotPostponeAStatedCompletion(t *testing.T) {
	f := newFixture(t, 1)
	f.now = f.job.Deadline.Add(time.Hour)
	f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: 1, Online: true, Report: wire.Report{State: wire.StateStarting}}}})
	report := completeReport
	report.Time, report.Details = f.now.Unix(), []wire.PackDetail{{CompletionTime: f.job.Deadline.Unix() - 39}}
	f.applyReport(firstSource, 1, true, report)
	f.expectVerdict(t, VerdictMet)
}

func TestServersClockThatWasBehindMakesNobodyPunctual(t *testing.T) {
	f := newFixture(t, 1)
	actualTime, report := f.job.Deadline.Add(time.Hour), completeReport
	report.Time, report.Details = actualTime.Unix(), []wire.PackDetail{{CompletionTime: actualTime.Unix()}}
	f.applyReport(firstSource, 1, true, stampReport(report, 10, 1, 0))
	f.now = actualTime
	f.applyReport(firstSource, 1, true, stampReport(report, 10, 2, 0))
	f.expectVerdict(t, VerdictMissed)
}

func TestServerWithASecondNameIsCountedOnce(t *testing.T) {
	job := Job{Catalog: &catalog.Catalog{Origins: []catalog.Origin{{}}, Coordinators: []string{""}}}
	alias := catalogsync.Result{IsAsked: true, SentBytes: 20, Status: &wire.ServerStatus{Account: "A", SentBytes: 20}}
	if job.addServers(server.Status{Egress: egress.Status{Account: "A", SentBytes: 20}, Others: []catalogsync.Result{alias}}); job.EgressBytes != 20 {
		t.Errorf("actual %d bytes, expected 20", job.EgressBytes)
	}
}
