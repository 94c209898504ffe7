package dashboard

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator/roster"
	"pollen/internal/origin/egress"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/server"
	"pollen/internal/testbed/longtest"
)

func (f *fixture) openPage(t *testing.T) *pagetest.Browser {
	t.Helper()
	listener := httptest.NewServer(f.Handler(""))
	t.Cleanup(listener.Close)
	return pagetest.Open(t, listener.URL)
}

// The first server runs "pollen serve" under a total, and has counted 9 MB of a server that is gone.
func TestSecondDashboardKeepsTheFirstOriginsCount(t *testing.T) {
	t.Parallel()
	const originAddress = "one.example:7401"
	f := newFixture(t, 1)
	f.job.Catalog.Origins, f.job.Catalog.EgressAccount, f.job.EgressLimit = []catalog.Origin{{Address: originAddress}}, "A", 40e6
	applyAnswer := func(answer *wire.ServerStatus) {
		status := server.Status{CoordinatorAddress: secondSource, Egress: egress.Status{Account: "B", SentBytes: 60_000}}
		for _, listed := range []catalogsync.Server{{Role: identity.RoleOrigin, Address: originAddress}, {Role: identity.RoleCoordinator, Address: firstSource}} {
			status.Others = append(status.Others, catalogsync.Result{Server: listed, IsAsked: true, Status: answer, SentBytes: 30.6e6})
		}
		f.job.FirstOriginBytes = 0
		f.job.addServers(status)
	}
	applyAnswer(&wire.ServerStatus{Account: "A", OriginName: originAddress, SentBytes: 30.6e6, GrantedSentBytes: 9e6, SessionCount: 2})
	if actual := f.Summarize(); actual.EgressBytes != 39.6e6 || actual.Servers[1].MemberCount != 2 || actual.Servers[2] != (ServerSummary{"coordinator", firstSource, ServerReady, 0, 0}) {
		t.Errorf("actual %d bytes and servers %+v, expected 39.6 MB, and the origin's figures once", actual.EgressBytes, actual.Servers)
	}
	applyAnswer(nil)
	f.job.Problem, f.job.LacksEgress = egress.ErrNoLease, true
	f.restartDashboard(t)
	browser := f.openPage(t)
	browser.WaitForText("#egress", "39.6 MB")
	browser.WaitForText("#alert", "the egress total is spent; the last known count is 39.6 MB of 40 MB")
	browser.WaitUntil(`document.querySelector("#servers").textContent.split("30.6 MB").length === 2`)
	f.mutex.Lock()
	f.job.EgressBytes = 12e6 // This server's own count has passed what the first origin knows of it.
	f.mutex.Unlock()
	browser.WaitForText("#egress", "42.6 MB")
}

func TestPageShowsTheAlertsOfEveryPack(t *testing.T) {
	t.Parallel()
	f, later := newFixture(t, 1), catalog.Pack{Name: "Day 2"}
	later.Manifest.Version, later.Manifest.Deadline = 2, f.job.Deadline
	f.job.Catalog.SetPack(later)
	f.job.Pack = PackSummary{Content: testContent}
	f.job.Packs = []PackSummary{f.job.Pack, {Name: later.Name, Key: later.Key(), Content: testContent + 1}}
	report := buildReport(wire.FullProgress, 1e3)
	report.OtherPacks = []wire.PackReport{{Pack: later.Key(), Content: testContent + 1, State: wire.StateDownloading}}
	f.applyReport(firstSource, 1, true, report)
	browser := f.openPage(t)
	browser.WaitForText("#verdict", string(VerdictOnTrack))
	browser.WaitForText("#alert", `pack "Day 2" is behind`)
	browser.WaitUntil(`scrollTo(0, 1e6), document.querySelector("#alert").getBoundingClientRect().bottom < 0`)
}

// Member 1 has confirmed, member 2 is offline with the film, and member 3 was replaced by member 4.
func TestPageAgreesWithTheExportOfATakedown(t *testing.T) {
	t.Parallel()
	f, confirmation := newFixture(t, 3), completeReport
	f.packsWithFiles, f.takenDownPaths = []string{""}, []string{"Harbour.mkv"}
	f.job.Catalog.Takedowns = []catalog.Takedown{{ID: 1, Digests: []manifest.Digest{1}}, {ID: 2, Digests: []manifest.Digest{2}, Time: f.job.Deadline.Unix()}}
	confirmation.Takedowns = bitmap.NewMask(0)
	for member, report := range []wire.Report{confirmation, completeReport, completeReport} {
		f.applyReport(firstSource, identity.MemberID(member+1), false, report)
	}
	f.replaceMember(3)
	f.expectExport(t, "unconfirmed=1", "2", "3", "4")
	f.expectExport(t, "status=takedown+unconfirmed", "2", "4")
	browser := f.openPage(t)
	browser.WaitForText("#takedowns", "Takedown 1 (Harbour.mkv): confirmed by 1 of 4 members that may have it, of which 1 were never seen. The others include 1 revoked or replaced")
	browser.WaitForText("#takedowns", "Takedown 2 (Harbour.mkv): scheduled for")
	browser.WaitForText(`#statuses [name="takedown unconfirmed"]`, "2")
}

func TestEstimateFollowsARateThatExceedsAssist(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	for _, progress := range []uint16{0, 100, 200} {
		report := buildRateReport(progress, 2e6)
		report.SwapRate = 1e5
		f.now = f.job.Published.Add(time.Duration(progress) * 24 * time.Second)
		f.applyReport(firstSource, 1, true, report)
		if actual := f.Summarize().CauseCounts[causeTooSlow]; actual != countIf(progress <= 100) {
			t.Errorf("at progress %d: actual %d members are too slow", progress, actual)
		}
	}
	f.openPage(t).WaitForText("#causes", "Nobody")
}

func TestReplacementKeepsTheLastKnownState(t *testing.T) {
	t.Parallel()
	f, report := newFixture(t, 1), completeReport
	report.OnTimeChunkCount, report.MissedChunkCount = 97, 3
	f.applyReport(firstSource, 1, false, report)
	f.replaceMember(1)
	browser := f.openPage(t)
	browser.WaitForText("#complete-detail", "1 of 1 members")
	browser.WaitForText("#members", "100%")
	browser.WaitForText("#causes", "Nobody")
	browser.WaitForText("#live-detail", "3 missed")
}

func TestPageShowsOutcomesAfterALateCorrection(t *testing.T) {
	t.Parallel()
	f := newDeadlineFixture(t, 2)
	f.roster = roster.Labels{1: strings.Repeat("a", 300) + "@example.org"}
	f.reportPack(1, true, staysOnline)
	f.reportPack(2, false, timesOut)
	f.Summarize()
	f.runUntil(100)
	f.publishCorrection(0)
	f.reportPack(1, true, staysOnline)
	f.runUntil(110)
	browser := f.openPage(t)
	browser.WaitForText("#members tr", "on time at the deadline")
	browser.WaitForText("#forecast-detail", "1 unknown. They were last seen without the pack")
	browser.WaitUntil(`document.querySelector("#completion-chart text.limit").getBBox().x >= 0`)
	browser.WaitUntil(`[document.querySelector("#lookup .scroll")].every((table) => table.scrollWidth < 1300)`)
	browser.WaitForText("#no-labels", "names.key")
}

func TestEachExportHasItsOwnName(t *testing.T) {
	f := newFixture(t, 1)
	f.setTakedowns([]manifest.Digest{1})
	for query, expected := range map[string]string{"": "members.csv", "unconfirmed=1": "members-unconfirmed-1.csv", "query=%22../a%0Ab": "members-query-a-b.csv"} {
		if actual := f.requestPath("/members.csv?" + query).Header().Get("Content-Disposition"); actual != "attachment; filename="+expected {
			t.Errorf("query %q: actual %q, expected the name %s", query, actual, expected)
		}
	}
}

func TestWebhookTellsServersApartByTheirAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, receiver := newFixture(t, 0), &webhookReceiver{status: http.StatusOK}
		f.job.Servers = []ServerSummary{{Address: "192.0.2.1:7400"}, {Address: "192.0.2.2:7400"}}
		webhook := &Webhook{"https://chat.example/hook", &http.Client{Transport: receiver}}
		defer wait.StartTask(t.Context(), func(ctx context.Context) { f.SendAlerts(ctx, webhook) })()
		for index := range 2 {
			expected := fmt.Sprintf("coordinator 192.0.2.%d:7400 does not answer", index+1)
			f.mutex.Lock()
			f.job.Warnings = []string{expected}
			f.mutex.Unlock()
			time.Sleep(time.Minute + time.Second)
			if synctest.Wait(); len(receiver.messages) != index+1 || receiver.messages[index].Alerts[0] != expected {
				t.Fatalf("actual messages %q, expected a further one with %q", receiver.messages, expected)
			}
		}
	})
}

// A field that this release does not know stands in for a million members.
func TestStateOfOverTwoGigabytesIsLoaded(t *testing.T) {
	if !longtest.IsEnabled || testing.Short() || ^uint(0) == 1<<32-1 {
		t.Skip("it needs 2 GiB of memory")
	}
	const paddingSize, unknownKey, byteStringHead, endOfMap = 1 << 31, 23, 0x5a, 0xff
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, false, completeReport)
	f.restartDashboard(t)
	saved, err := os.ReadFile(f.config.StatePath)
	if err != nil {
		t.Fatal(err)
	}
	file, err := os.Create(f.config.StatePath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	head := binary.BigEndian.AppendUint32(append(saved[:len(saved)-1], unknownKey, byteStringHead), paddingSize)
	for offset, data := range map[int64][]byte{0: head, int64(len(head)) + paddingSize: {endOfMap}} {
		if _, err := file.WriteAt(data, offset); err != nil {
			t.Fatal(err)
		}
	}
	f.openDashboard(t, f.config.StatePath)
	f.expectStatusCounts(t, map[Status]int{StatusComplete: 1})
}

func TestPageGivesAVerdictAfterARestartWithUnusedInvitations(t *testing.T) {
	t.Parallel()
	f := newDeadlineFixture(t, 10)
	for member := range identity.MemberID(8) {
		f.reportPack(member+1, true, exits)
	}
	f.runUntil(-60)
	f.restartDashboard(t)
	f.restartCoordinator()
	f.runUntil(5)
	if actual := f.Summarize(); actual.Verdict != VerdictMissed || actual.UnknownCount != 0 {
		t.Fatalf("actual verdict %q with %d unknown, expected a missed target and none", actual.Verdict, actual.UnknownCount)
	}
	browser := f.openPage(t)
	browser.WaitForText("#verdict", string(VerdictMissed))
	browser.WaitForText("#forecast-detail", "8 of 10 members on time")
}
