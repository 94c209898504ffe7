package dashboard

import (
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/origin"
	"pollen/internal/origin/egress"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/server"
)

func TestNewDeadlineStartsAReleaseThatNobodyHasJoined(t *testing.T) {
	f := newFixture(t, 1)
	f.Summarize()
	expected := f.now.Add(time.Hour)
	for range 2 {
		f.now = f.now.Add(time.Hour)
		f.job.Published, f.job.Deadline = f.now, f.now.Add(36*time.Hour)
		if actual := f.Summarize().Published; !actual.Equal(expected) {
			t.Errorf("actual start %s, expected %s", actual, expected)
		}
		f.applyReport(firstSource, 1, true, completeReport)
	}
}

func TestExtensionOfAPassedDeadlineStartsNoRelease(t *testing.T) {
	f := newFixture(t, 2)
	f.applyReport(firstSource, 1, true, completeReport)
	expected := f.Summarize().Published
	f.jumpTo(3600)
	f.job.Published, f.job.Deadline, f.republicationDelay = f.now, f.now.Add(36*time.Hour), f.now.Sub(expected)
	if actual := f.Summarize().Published; !actual.Equal(expected) {
		t.Errorf("actual start %s, expected %s", actual, expected)
	}
}

func TestServerWithASecondNameIsCountedOnce(t *testing.T) {
	job := Job{Catalog: &catalog.Catalog{Origins: []catalog.Origin{{}}, Coordinators: []string{""}}}
	alias := catalogsync.Result{IsAsked: true, SentBytes: 20, Status: &wire.ServerStatus{Account: "A", SentBytes: 20}}
	if job.addServers(server.Status{Egress: egress.Status{Account: "A", SentBytes: 20}, Others: []catalogsync.Result{alias}}); job.EgressBytes != 20 {
		t.Errorf("actual %d bytes, expected 20", job.EgressBytes)
	}
}

func TestServerThatMaySendNothingCallsNoOtherDown(t *testing.T) {
	for stopCause, expected := range map[error]ServerState{nil: ServerDown, egress.ErrSpent: ServerUnknown} {
		job := Job{Catalog: &catalog.Catalog{Origins: []catalog.Origin{{}}, Coordinators: []string{""}}}
		job.addServers(server.Status{Egress: egress.Status{StopCause: stopCause}, Others: []catalogsync.Result{{IsAsked: true}}})
		if actual := job.Servers[len(job.Servers)-1].State; actual != expected || len(job.Warnings) != countIf(stopCause == nil) {
			t.Errorf("stop cause %v: actual state %q and warnings %q, expected %q", stopCause, actual, job.Warnings, expected)
		}
	}
}

func TestMemberThatQuitsIsOfflineWhateverItsPartnersDid(t *testing.T) {
	f := newFixture(t, 3)
	for index, stall := range []wire.StallCause{wire.StallNoPartners, wire.StallStarved, wire.StallDiskFull} {
		f.applyReport(firstSource, identity.MemberID(index+1), false, wire.Report{State: wire.StateDownloading, Stall: stall})
	}
	f.expectExport(t, "cause=any", "1 offline", "2 offline", "3 disk full")
}

func TestFewMembersPredictFewArrivals(t *testing.T) {
	for joinDelay, maxCount := range map[time.Duration]int64{-time.Hour: 11, time.Second: 121} {
		f := newFixture(t, 120_000)
		f.now = f.job.Published.Add(joinDelay)
		for member := range identity.MemberID(11) {
			f.applyReport(firstSource, member+1, true, buildRateReport(0, 20e6))
		}
		f.now = f.job.Published.Add(2 * time.Second)
		if actual := f.Summarize().ForecastCount; actual < 11 || actual > maxCount {
			t.Errorf("members that joined after %s: actual forecast %d, expected 11 to %d", joinDelay, actual, maxCount)
		}
	}
}

func TestUnreadableSourceStopsTheEstimateUntilTheFirstCopyIsOut(t *testing.T) {
	for blockedCount, expected := range map[int]Verdict{1: VerdictBehind, 0: VerdictOnTrack} {
		f, pack := newFixture(t, 1), catalog.Pack{Manifest: manifest.Header{TotalSize: 100}}
		status := origin.Status{SourceError: "film.mkv has changed", BlockedContents: []wire.ContentID{wire.ContentID(pack.Manifest.ContentID())}[:blockedCount]}
		f.job.Catalog.Origins = []catalog.Origin{{Share: 1}}
		f.job.addFirstCopies([]catalog.Pack{pack}, 0, server.Status{Origin: status, Egress: egress.Status{RemainingBytes: 1e6}}, f.now)
		f.applyReport(firstSource, 1, true, buildRateReport(0, 20e6))
		f.expectVerdict(t, expected)
		if actual := f.Summarize().CauseCounts; actual[causeSource] != blockedCount {
			t.Errorf("%d blocked packs: actual causes %v", blockedCount, actual)
		}
	}
}

func TestObstacleReplacesTheCauseOfAMemberThatCannotSwap(t *testing.T) {
	f := newFixture(t, 3)
	for index, obstacle := range []wire.Obstacle{wire.ObstacleUnknown, wire.ObstacleNoOrigin, wire.ObstacleConnectionsFail} {
		f.applyReport(firstSource, identity.MemberID(index+1), true, wire.Report{State: wire.StateDownloading, Stall: wire.StallNoPartners, Obstacle: obstacle})
	}
	f.expectExport(t, "cause=any", "1 no partners", "2 no origin is available", "3 connections to members fail")
}
