package dashboard

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestPageAndExportShowWhoHasNotConfirmedATakedown(t *testing.T) {
	f, digests := newFixture(t, 4), []manifest.Digest{1}
	f.job.Catalog.Takedowns = []catalog.Takedown{{}, {Digests: digests}, {Digests: digests, Time: f.job.Deadline.Unix()}}
	f.job.Catalog.Revoked = []identity.MemberID{3}
	for index, mask := range []bitmap.Mask{bitmap.NewMask(1), bitmap.NewMask(0), {}} {
		report := buildReport(wire.FullProgress, 0)
		report.Takedowns = mask
		f.applyReport(firstSource, identity.MemberID(index+1), false, buildReport(wire.FullProgress, 0))
		f.applyReport(firstSource, identity.MemberID(index+1), false, report)
	}
	f.expectExport(t, "unconfirmed=2", "2", "3", "4 not joined")
	server := httptest.NewServer(f.Handler(""))
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#takedowns", "Takedown 2: confirmed by 1 of 4 members that may have it, of which 1 were never seen")
	browser.WaitUntil(`[...document.querySelectorAll("#takedowns a")].map((link) => link.search).join() === "?unconfirmed=2"`)
}

func TestNobodyConfirmsATakedownThatLacksFiles(t *testing.T) {
	t.Parallel()
	f, report := newFixture(t, 1), buildReport(wire.FullProgress, 0)
	f.job.Catalog.Takedowns = []catalog.Takedown{{Digests: []manifest.Digest{0}}, {Digests: []manifest.Digest{1}, MayLackFiles: true}}
	report.Takedowns = bitmap.NewMask(0, 1)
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

// The reports have no LocationID, as on Windows and macOS, so a copy of the disk could have made those of member 2.
func TestLimitReplacedInvitationStaysUnconfirmed(t *testing.T) {
	f, confirmation := newTakedownFixture(t, 2)
	f.job.Catalog.Revoked = []identity.MemberID{1}
	f.applyReport(firstSource, 1, false, completeReport)
	f.now = f.now.Add(time.Second)
	f.applyReport(firstSource, 2, true, confirmation)
	f.expectExport(t, "unconfirmed=1", "1")
}

func newGroupTakedownFixture(t *testing.T) (_ *fixture, confirmation wire.Report) {
	f, confirmation := newTakedownFixture(t, 4)
	f.job.Pack, f.packsWithFiles = PackSummary{Name: "Jury", Group: "jury", Content: testContent}, []string{"Jury"}
	f.job.Catalog.Groups = map[string]catalog.MemberSet{"jury": {1, 2}}
	for member := range identity.MemberID(4) {
		f.applyReport(firstSource, member+1, false, completeReport)
	}
	return f, confirmation
}

func (f *fixture) setJury(members ...identity.MemberID) {
	f.changeCatalog(func(next *catalog.Catalog) { next.Groups = map[string]catalog.MemberSet{"jury": members} })
}

func TestTakedownListsOnlyThePresentAndFormerAudienceOfItsPack(t *testing.T) {
	f, _ := newGroupTakedownFixture(t)
	f.expectExport(t, "unconfirmed=1", "1", "2")
	f.setJury(2, 3)
	f.restartDashboard(t)
	f.expectExport(t, "unconfirmed=1", "1", "2", "3")
	if actual := f.Summarize().Takedowns[0]; actual.MemberCount != 3 {
		t.Errorf("actual %+v, expected 3 members", actual)
	}
	if response := f.requestPath("/members.csv?unconfirmed=2"); response.Code != http.StatusNotFound {
		t.Errorf("an unknown takedown gives status %d, expected 404", response.Code)
	}
}

func TestTakedownListsEverybodyIfTheAudienceMayHaveBeenWider(t *testing.T) {
	for name, widen := range map[string]func(*fixture){
		"pack for everybody": func(f *fixture) {
			f.job.Pack.Group = ""
			f.setJury(1, 2)
			f.Summarize()
			f.job.Pack.Group = "jury"
			f.setJury(1, 2)
		},
		"lost pack record":                     func(f *fixture) { f.packsWithFiles = nil },
		"lost dashboard":                       func(f *fixture) { f.setJury(1, 2); f.loseDashboard(t) },
		"member of the group during an outage": func(f *fixture) { f.setJury(1, 2, 3); f.setJury(1, 2); f.restartDashboard(t) },
	} {
		f, _ := newGroupTakedownFixture(t)
		if widen(f); f.Summarize().Takedowns[0].MemberCount != 4 {
			t.Errorf("%s: actual %+v, expected 4 members", name, f.Summarize().Takedowns)
		}
	}
}

// The dashboard believes that it is the first, although a copy of its directory has had members.
func TestOriginalOfAServedCopyListsOfflineMembers(t *testing.T) {
	f, confirmation := newTakedownFixture(t, 2)
	f.applyReport(firstSource, 1, true, confirmation)
	f.expectExport(t, "unconfirmed=1", "2 not joined")
}

func TestNobodyConfirmsATakedownThatOmittedFilesBeforeItsTime(t *testing.T) {
	for seenTime, isEarly := range map[int64]bool{-100: true, -50: false} {
		f, confirmation := newTakedownFixture(t, 1)
		f.runUntil(seenTime)
		f.changeCatalog(func(next *catalog.Catalog) {
			next.Takedowns = []catalog.Takedown{{ID: 1, Digests: []manifest.Digest{1}, Time: f.job.Deadline.Unix() - 60, OmitsLaterFiles: true}}
		})
		if alerts := strings.Join(f.Summarize().ServerAlerts, "\n"); strings.Contains(alerts, "takedown 1 lacks files") != isEarly {
			t.Errorf("isEarly %v: actual alerts %q", isEarly, alerts)
		}
		f.stepClock(-time.Hour) // A later step changes nothing.
		f.runUntil(-10)
		f.restartDashboard(t)
		f.applyReport(firstSource, 1, true, confirmation)
		if actual := f.Summarize().Takedowns[0]; actual.MayLackFiles != isEarly || actual.ConfirmedCount != countIf(!isEarly) {
			t.Errorf("isEarly %v: actual takedown %+v", isEarly, actual)
		}
	}
}
