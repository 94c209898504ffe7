package dashboard

import (
	"net/http/httptest"
	"testing"
	"time"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

func TestEachPackHasItsOwnAudienceCompletionsAndEstimate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	jury := PackSummary{Name: "Jury", Group: "jury", Key: 5, Content: testContent + 1, Bytes: 48e9}
	f.job.Packs, f.job.Catalog.Groups = []PackSummary{{Content: testContent, Bytes: 48e9}, jury}, map[string]catalog.MemberSet{"jury": {1, 2}}
	f.job.EgressBytes = 120e9
	selectJury := func() { f.job.Pack, f.job.Content = jury, jury.Content }
	queued := buildRateReport(0, 666_667)
	queued.OnlineHours, queued.OtherPacks = "00:01-23:59", []wire.PackReport{{Pack: jury.Key, Content: jury.Content, State: wire.StateDownloading}}
	f.applyReport(firstSource, 1, true, queued)
	f.applyReport(firstSource, 3, true, buildReport(wire.FullProgress, 0))
	finished := buildReport(wire.FullProgress, 0)
	finished.Pack, finished.Content = jury.Key, jury.Content
	finished.OtherPacks = []wire.PackReport{{Content: testContent, Progress: wire.FullProgress, State: wire.StateComplete}}
	for _, report := range []wire.Report{finished, {}} {
		f.now = f.now.Add(time.Minute)
		f.applyRows(firstSource, wire.StatusRow{Member: 2, Online: true, Report: report})
	}
	f.expectStatusCounts(t, map[Status]int{StatusComplete: 2, StatusDownloading: 1})
	f.expectForecastCount(t, "of the first pack", 3)

	t.Run("page", func(t *testing.T) {
		server := httptest.NewServer(f.Handler(""))
		defer server.Close()
		browser := pagetest.Open(t, server.URL)
		browser.WaitForText("#complete-detail", "2 of 3 members")
		browser.Click(`#packs [href$="Jury"]`)
		browser.WaitForText("#complete-detail", "1 of 2 members")
		browser.WaitForText("#egress-detail", "1.25 copies of all packs")
		browser.WaitForText("#members", causeTooSlow)
		browser.WaitUntil(`["#export", "#export-late"].every((id) => document.querySelector(id).href.includes("pack=Jury"))`)
	})

	selectJury()
	f.expectForecastCount(t, "of a pack that waits for 20 of its 36 hours", 1)
	f.expectExport(t, "", "1 "+causeTooSlow, "2")
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	f.openDashboard(t, f.config.StatePath)
	f.expectStatusCounts(t, map[Status]int{StatusComplete: 1, StatusOffline: 1})
}
