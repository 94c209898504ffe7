package dashboard

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/operator"
	"pollen/internal/origin"
	"pollen/internal/origin/egress"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/server"
)

var (
	completeReport  = buildReport(wire.FullProgress, 0)
	preloadedReport = wire.Report{State: wire.StatePreloaded, Progress: wire.FullProgress}
)

func (f *fixture) restartDashboard(t *testing.T) {
	t.Helper()
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	f.openDashboard(t, f.config.StatePath)
}

// stampReport returns report as a coordinator forwards it.
func stampReport(report wire.Report, generation, sequence uint64, age time.Duration) wire.Report {
	report.Generation, report.Sequence, report.Age = generation, sequence, age
	return report
}

func TestMemberIsCompleteOnlyIfItsLatestReportHasEveryFile(t *testing.T) {
	removed := wire.Report{State: wire.StatePartial, Progress: 600, WasComplete: true, SkipsFiles: true}
	for name, test := range map[string]struct {
		earlier wire.Report
		state   wire.MemberState
		stall   wire.StallCause
	}{
		"missing output directory":  {completeReport, wire.StatePaused, wire.StallStorageUnavailable},
		"full disk":                 {completeReport, wire.StatePaused, wire.StallDiskFull},
		"edit that stays":           {completeReport, wire.StateVerifying, wire.StallStorageUnavailable},
		"own file at the release":   {preloadedReport, wire.StatePaused, wire.StallNameConflict},
		"unplugged after a removal": {removed, wire.StatePaused, wire.StallStorageUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.applyReport(firstSource, 1, true, test.earlier)
			f.applyReport(firstSource, 1, true, wire.Report{State: test.state, Stall: test.stall, Progress: wire.FullProgress, WasComplete: test.earlier.WasComplete})
			f.expectStatusCounts(t, map[Status]int{StatusStalled: 1})
			f.expectExport(t, "cause=any", "1 "+test.stall.String())
			f.applyRows(firstSource, wire.StatusRow{Member: 1}) // It restarts and quits.
			f.restartDashboard(t)
			if summary := f.Summarize(); summary.CompletedCount != 0 {
				t.Errorf("status counts are %v, expected no completion", summary.StatusCounts)
			}
		})
	}
}

func TestMemberThatDecryptsAfterATakedownIsNotComplete(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, preloadedReport)
	f.applyReport(firstSource, 1, true, wire.Report{State: wire.StateVerifying, Progress: 700})
	f.expectStatusCounts(t, map[Status]int{StatusVerifying: 1})
}

func TestOldRowNeverReplacesANewerReport(t *testing.T) {
	downloading := buildReport(60, 0)
	for name, test := range map[string]struct {
		old         wire.Report
		isOldOnline bool
	}{
		"earlier process":                   {stampReport(completeReport, 10, 90, time.Hour), false},
		"half-open session":                 {stampReport(completeReport, 10, 90, time.Hour), true},
		"earlier session of the process":    {stampReport(completeReport, 20, 4, time.Hour), true},
		"read late by a paused coordinator": {stampReport(completeReport, 20, 4, 0), true},
		"report without a sequence number":  {stampReport(completeReport, 20, 0, time.Hour), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.applyReport(firstSource, 1, false, stampReport(downloading, 20, min(5*test.old.Sequence, 5), time.Minute))
			f.restartDashboard(t)
			f.applyReport(secondSource, 1, test.isOldOnline, test.old)
			f.expectStatusCounts(t, map[Status]int{StatusOffline: 1})
		})
	}
}

// The member has given up on an overloaded coordinator, which then reads its Register and assigns the highest generation.
func TestAbandonedRegistrationDoesNotReplaceTheSessionOfItsProcess(t *testing.T) {
	current, abandoned := stampReport(completeReport, 20, 3, 0), stampReport(wire.Report{}, 21, 1, 0)
	current.ProcessID, abandoned.ProcessID = 7, 7
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, current)
	f.applyReport(secondSource, 1, false, abandoned)
	if actual := f.Summarize().OnlineCount; actual != 1 {
		t.Errorf("OnlineCount is %d after the abandoned registration, expected 1", actual)
	}
	abandoned.ProcessID = 8
	f.applyReport(secondSource, 1, false, abandoned)
	if actual := f.Summarize().OnlineCount; actual != 0 {
		t.Errorf("OnlineCount is %d after the end of a later process, expected 0", actual)
	}
}

func TestNewerReportWithLessProgressCounts(t *testing.T) {
	f := newFixture(t, 2)
	f.applyReport(firstSource, 1, false, stampReport(completeReport, 10, 90, time.Hour))
	f.applyReport(secondSource, 1, false, stampReport(buildReport(60, 0), 20, 1, time.Minute))
	f.applyReport(firstSource, 2, false, stampReport(completeReport, 1<<62, 90, time.Hour)) // That coordinator's clock was ahead.
	f.applyReport(secondSource, 2, true, stampReport(buildReport(60, 0), 20, 1, 0))
	f.expectStatusCounts(t, map[Status]int{StatusOffline: 1, StatusDownloading: 1})
}

func TestEachPackKeepsItsOwnCause(t *testing.T) {
	f := newFixture(t, 1)
	other := completeReport
	other.Pack, other.OtherPacks = 5, []wire.PackReport{{Content: testContent, Progress: wire.FullProgress, State: wire.StateVerifying}}
	other.Details = []wire.PackDetail{{Stall: wire.StallStorageUnavailable}}
	f.applyReport(firstSource, 1, true, other)
	f.expectExport(t, "cause=any", "1 storage unavailable")
}

func TestSpentTotalIsTheCauseOfMembersThatLookOffline(t *testing.T) {
	f, stalled := newFixture(t, 2), buildReport(390, 0)
	stalled.Stall, f.job.LacksEgress = wire.StallNoPartners, true
	f.applyReport(firstSource, 1, false, stalled)
	f.applyReport(firstSource, 2, false, buildReport(390, 0))
	f.expectExport(t, "cause=any", "1 "+causeTotal, "2 "+causeTotal)
}

func TestTakedownIsNotTheMembersChoice(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, wire.Report{State: wire.StatePartial, Progress: 700, WasComplete: true})
	f.expectStatusCounts(t, map[Status]int{StatusTakenDown: 1})
	f.expectVerdict(t, VerdictOnTrack)
}

func TestViewersOutsideTheAudienceOfThePackAreCounted(t *testing.T) {
	f := newFixture(t, 2)
	f.job.Pack.Group, f.job.Catalog.Groups = "jury", map[string]catalog.MemberSet{"jury": {2}}
	f.applyReport(firstSource, 1, true, wire.Report{Stream: wire.LiveContent, OnTimeChunkCount: 29, MissedChunkCount: 4, IsStreamInterrupted: true})
	if actual, expected := f.Summarize().Live, (LiveSummary{1, 29, 4, 1}); actual != expected {
		t.Errorf("live summary is %+v, expected %+v", actual, expected)
	}
}

func TestKeyCountLeavesOutRevokedMembersAndOtherEmbargoes(t *testing.T) {
	f, report := newFixture(t, 2), completeReport
	f.job.Catalog.Embargoes, f.job.Catalog.Revoked, report.Keys = []catalog.Embargo{{ID: 1}}, []identity.MemberID{1}, bitmap.NewMask(0)
	f.applyReport(firstSource, 1, false, report)
	f.applyReport(firstSource, 2, false, report)
	for expected := 1; expected >= 0; expected-- {
		if actual := f.Summarize().Embargoes[0].KeyCount; actual != expected {
			t.Errorf("key count of embargo %d is %d, expected %d", f.job.Catalog.Embargoes[0].ID, actual, expected)
		}
		f.job.Catalog.Embargoes[0].ID++
	}
}

func newTakedownFixture(t *testing.T, memberCount int) (_ *fixture, confirmation wire.Report) {
	f := newFixture(t, memberCount)
	f.job.Catalog.Takedowns = []catalog.Takedown{{ID: 1, Digests: []manifest.Digest{1}}}
	return f, wire.Report{Takedowns: bitmap.NewMask(0), TakedownList: f.job.Catalog.ComputeTakedownChecksum(bitmap.NewMask(0))}
}

func TestConfirmationCountsOnlyForItsOwnTakedown(t *testing.T) {
	f, confirmation := newTakedownFixture(t, 1)
	f.applyReport(firstSource, 1, false, confirmation)
	f.job.Catalog.Takedowns = append(f.job.Catalog.Takedowns, catalog.Takedown{ID: 2})
	f.expectExport(t, "unconfirmed=1")
	f.job.Catalog.Takedowns[0].ID = 3 // A recovery has reused the number.
	f.expectExport(t, "unconfirmed=1", "1 offline")
}

func TestMemberWithoutAPackConfirmsATakedown(t *testing.T) {
	f, confirmation := newTakedownFixture(t, 1)
	f.applyReport(firstSource, 1, true, completeReport)
	for _, report := range []wire.Report{confirmation, {}} {
		f.applyRows(firstSource, wire.StatusRow{Member: 1, Online: true, Report: report})
		f.expectExport(t, "unconfirmed=1")
	}
}

func TestUnconfirmedListOmitsNobodyWhoseReportsMayBeLost(t *testing.T) {
	f, confirmation := newTakedownFixture(t, 3)
	f.applyReport(firstSource, 1, true, confirmation)
	for _, member := range []identity.MemberID{1, 2} {
		f.applyRows(firstSource, wire.StatusRow{Member: member, Report: wire.Report{Age: wire.UnknownAge}})
	}
	f.expectExport(t, "unconfirmed=1", "2 offline", "3 not joined")

	if err := os.WriteFile(f.config.StatePath, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	f.openDashboard(t, f.config.StatePath)
	f.restartDashboard(t)
	f.expectExport(t, "unconfirmed=1", "1 not joined", "2 not joined", "3 not joined")
}

func TestRecordsOfTheEarlierReleaseKeepCompletionsAndConfirmations(t *testing.T) {
	f, _ := newTakedownFixture(t, 1)
	starting := []any{wire.Report{Progress: wire.FullProgress, Takedowns: bitmap.NewMask(0)}, 0, f.now.Unix(), f.now.Unix(), testContent}
	data, err := cbor.Marshal(map[int]any{1: 2, 2: map[int]any{1: starting}})
	if err == nil {
		err = f.restoreState(data)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.expectStatusCounts(t, map[Status]int{StatusComplete: 1})
	f.expectExport(t, "unconfirmed=1")
}

func TestUnknownPackIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.job.Packs = []PackSummary{{Content: testContent}, {Name: "Day 2", Key: 5}}
	for _, path := range []string{"/members.csv", "/api/members", "/api/summary", "/metrics"} {
		if response := f.requestPath(path + "?pack=day+2"); response.Code != http.StatusNotFound || !strings.Contains(response.Body.String(), `"Day 2"`) {
			t.Errorf("%s answers %d, expected 404 and the names of the packs", path, response.Code)
		}
	}
}

func TestMembersTextNeverReachesTheExportUnchecked(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, wire.Report{OnlineHours: "x;=HYPERLINK(A1&B1);", ClientVersion: "x;=A1;"})
	if export := f.requestPath("/members.csv").Body.String(); strings.Contains(export, "=") {
		t.Errorf("the export has a formula:\n%s", export)
	}
}

func TestPageRecoversFromAnUnansweredRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	var hasHung atomic.Bool
	handler := f.Handler("")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/api/members" && !hasHung.Swap(true) {
			<-request.Context().Done()
			return
		}
		handler.ServeHTTP(response, request)
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	pagetest.Open(t, server.URL).WaitForText("#members", "not joined")
}

func TestEgressOfASilentServerOutlastsARestart(t *testing.T) {
	f := newFixture(t, 1)
	f.job.EgressBytes, f.job.OwnEgressBytes, f.job.Servers[2].EgressBytes = 30, 10, 20
	f.job.OtherAccountBytes = map[string]int64{"A": 20}
	f.Summarize()
	f.job.OtherAccountBytes = nil
	f.restartDashboard(t)
	f.job.EgressBytes, f.job.OwnEgressBytes, f.job.Servers[2].EgressBytes, f.job.Servers[2].State = 15, 15, 0, ServerDown
	if summary := f.Summarize(); summary.EgressBytes != 35 || summary.Servers[2].EgressBytes != 20 {
		t.Errorf("actual %d bytes and servers %+v, expected 35, of which 20 from the silent server", summary.EgressBytes, summary.Servers)
	}
	if f.job.Servers = f.job.Servers[:2]; f.Summarize().EgressBytes != 35 {
		t.Errorf("actual %d bytes after that server's removal, expected 35", f.Summarize().EgressBytes)
	}
	if f.job.OtherAccountBytes = map[string]int64{"B": 5}; f.Summarize().EgressBytes != 40 {
		t.Errorf("actual %d bytes with its replacement, expected 40", f.Summarize().EgressBytes)
	}
}

func TestPacksShareTheEgressTotal(t *testing.T) {
	now := time.Now()
	status := server.Status{Egress: egress.Status{RemainingBytes: 150}, Origin: origin.Status{UnassignedBytes: map[wire.ContentID]int64{}}}
	var packs []catalog.Pack
	for index := range 2 {
		header := manifest.Header{TotalSize: 100, FileCount: 1 + index, Deadline: now.Add(time.Hour)}
		header.Root[0] = byte(index)
		packs = append(packs, catalog.Pack{Manifest: header})
		status.Origin.UnassignedBytes[wire.ContentID(header.ContentID())] = 100
	}
	for index, expected := range []bool{false, true} {
		job := Job{BudgetRate: 10, Catalog: &catalog.Catalog{Origins: []catalog.Origin{{Share: 1}}}}
		job.addFirstCopies(packs, index, status, now)
		if job.LacksEgress != expected || (len(job.Warnings) == 1) == expected || job.FirstCopyEnd.Sub(now).Round(time.Second) != time.Duration(index+1)*10*time.Second {
			t.Errorf("pack %d: actual LacksEgress %t, warnings %q and first copy after %s", index, job.LacksEgress, job.Warnings, job.FirstCopyEnd.Sub(now))
		}
	}
}

func TestPriceFollowsANewCatalog(t *testing.T) {
	directory, err := operator.Init(filepath.Join(t.TempDir(), "operator"), operator.InitOptions{Name: "Festival", Random: rand.Reader})
	if err != nil {
		t.Fatal(err)
	}
	prices := &priceCache{directory: directory, config: directory.Config}
	prices.loadPrice(directory.Catalog())
	path := filepath.Join(directory.Path, operator.ConfigFileName)
	text, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, bytes.Replace(text, []byte("cost_per_gb = 0.0"), []byte("cost_per_gb = 0.18"), 1), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if actual, _ := prices.loadPrice(&catalog.Catalog{Sequence: directory.Catalog().Sequence + 1}); actual != 0.18 {
		t.Errorf("actual price %v, expected 0.18", actual)
	}
}
