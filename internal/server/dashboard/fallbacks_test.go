package dashboard

import (
	"net/http/httptest"
	"strings"
	"testing"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestEditionAndOrderedFilesAreCountedApart(t *testing.T) {
	f := newFixture(t, 5)
	small := catalog.Pack{Name: catalog.FormatEditionName(""), Manifest: manifest.Header{TotalSize: 12e9}, Edition: new(catalog.Edition)}
	f.job.Catalog.SetPack(catalog.Pack{Order: []string{"Opening*"}})
	f.job.Catalog.SetPack(small)
	complete, held, ordered, outdated := buildReport(wire.FullProgress, 0), buildReport(10, 0), buildReport(10, 0), buildReport(10, 0)
	complete.State, held.Details, ordered.Details = wire.StateComplete, []wire.PackDetail{{Edition: wire.EditionHeld}}, []wire.PackDetail{{HasOrderedFiles: true}}
	outdated.Content, outdated.Details = testContent+1, []wire.PackDetail{{Edition: wire.EditionHeld, HasOrderedFiles: true}}
	fetching := wire.Report{
		Pack: small.Key(), Content: 77, Progress: wire.FullProgress - 1, State: wire.StateDownloading, Details: []wire.PackDetail{{Edition: wire.EditionDownloading}},
		OtherPacks: []wire.PackReport{{Content: testContent, State: wire.StateDownloading}},
	}
	for index, report := range []wire.Report{complete, held, ordered} {
		f.applyReport(firstSource, identity.MemberID(index+1), true, report)
	}
	f.applyRows(firstSource, wire.StatusRow{Member: 4, Online: true, Report: outdated}, wire.StatusRow{Member: 5, Online: true, Report: fetching})
	f.expectExport(t, "status=complete", "1")
	metrics := f.requestPath("/metrics").Body.String()
	for _, expected := range []string{"pollen_members_with_ordered_files 2\n", `pollen_members_with_edition{state="held"} 1`} {
		if !strings.Contains(metrics, expected) {
			t.Errorf("the metrics lack %q:\n%s", expected, metrics)
		}
	}
	f.job.Catalog.Manifest.Root[0]++
	if alerts := strings.Join(f.Summarize().ServerAlerts, "\n"); !strings.Contains(alerts, `no member gets "Smaller edition"`) {
		t.Errorf("actual alerts %q, expected one about the suspended edition", alerts)
	}

	server := httptest.NewServer(f.Handler(""))
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#complete-detail", "1 of 5 members")
	browser.WaitForText("#fallbacks", "(2 members) now have every file of your order")
	browser.WaitForText("#fallbacks", "1 incomplete members have it, and 1 are fetching it")
}
