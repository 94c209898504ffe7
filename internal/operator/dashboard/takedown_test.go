package dashboard

import (
	"net/http/httptest"
	"testing"
	"time"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestPageAndExportShowWhoHasNotConfirmedATakedown(t *testing.T) {
	f, digests := newFixture(t, 4), []manifest.Digest{1}
	f.job.Catalog.Takedowns = []catalog.Takedown{{}, {Digests: digests}, {Digests: digests, Time: f.job.Deadline.Unix()}}
	f.job.Catalog.Revoked = []identity.MemberID{3}
	for index, mask := range []uint64{0b10, 0b01, 0} {
		report := buildReport(wire.FullProgress, 0)
		report.Takedowns = mask
		f.applyReport(firstSource, identity.MemberID(index+1), false, buildReport(wire.FullProgress, 0))
		f.applyReport(firstSource, identity.MemberID(index+1), false, report)
	}
	f.expectExport(t, "unconfirmed=2", "2", "3")
	server := httptest.NewServer(f.Handler(""))
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#takedowns", "Takedown 2: confirmed by 1 of 3")
	browser.WaitUntil(`[...document.querySelectorAll("#takedowns a")].map((link) => link.search).join() === "?unconfirmed=2"`)
}

func TestNobodyConfirmsATakedownThatLacksFiles(t *testing.T) {
	f, report := newFixture(t, 1), buildReport(wire.FullProgress, 0)
	f.job.Catalog.Takedowns = []catalog.Takedown{{Digests: []manifest.Digest{0}}, {Digests: []manifest.Digest{1}, MayLackFiles: true}}
	report.Takedowns = 0b11
	f.applyReport(firstSource, 1, false, report)
	f.expectExport(t, "unconfirmed=1", "1")
	f.expectExport(t, "unconfirmed=2", "1")
	if actual := f.Summarize().Takedowns; len(actual) != 1 || actual[0] != (TakedownSummary{Number: 2, MemberCount: 1, MayLackFiles: true}) {
		t.Errorf("actual takedowns %+v, expected only number 2, without a confirmation", actual)
	}
	server := httptest.NewServer(f.Handler(""))
	defer server.Close()
	pagetest.Open(t, server.URL).WaitForText("#takedowns", "Takedown 2: unconfirmed, because it may lack files")
}

func TestReplacementConfirmsOnlyFromTheSameLocation(t *testing.T) {
	for locationID, expected := range map[uint64][]string{7: nil, 8: {"1"}, 0: {"1"}} {
		f, confirmation := newTakedownFixture(t, 2)
		f.applyReport(firstSource, 1, false, wire.Report{LocationID: 7})
		f.now = f.now.Add(time.Second)
		f.restartDashboard(t)
		f.applyReport(firstSource, 2, true, wire.Report{LocationID: locationID})
		f.restartDashboard(t)
		confirmation.LocationID = 9 // The computer has rebooted.
		f.applyReport(firstSource, 2, true, confirmation)
		f.expectExport(t, "unconfirmed=1", "1 offline")
		f.job.Catalog.Revoked = []identity.MemberID{1}
		if actual := f.Summarize().Takedowns[0]; actual.ConfirmedCount != 2-len(expected) {
			t.Errorf("location %d: actual %+v, expected %d unconfirmed", locationID, actual, len(expected))
		}
		f.expectExport(t, "unconfirmed=1", expected...)
	}
}

// This is an expected failure. The reports have no LocationID, as on Windows and macOS.
func TestKnownIssueReplacedInvitationStaysUnconfirmed(t *testing.T) {
	f, confirmation := newTakedownFixture(t, 2)
	f.job.Catalog.Revoked = []identity.MemberID{1}
	f.applyReport(firstSource, 1, false, completeReport)
	f.now = f.now.Add(time.Second)
	f.applyReport(firstSource, 2, true, confirmation)
	f.expectExport(t, "unconfirmed=1", "1")
}
