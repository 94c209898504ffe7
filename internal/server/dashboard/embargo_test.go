package dashboard

import (
	"net/http/httptest"
	"testing"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestPageShowsWhoIsPreloadedAndWhoHasTheKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.job.Catalog.Embargoes = []catalog.Embargo{{}, {Time: f.job.Deadline.Unix()}}
	preloaded, unlocking, complete := buildReport(wire.FullProgress, 0), buildReport(wire.FullProgress, 0), buildReport(wire.FullProgress, 0)
	preloaded.State, unlocking.State, complete.State, unlocking.Keys, complete.Keys = wire.StatePreloaded, wire.StateVerifying, wire.StateComplete, bitmap.NewMask(0), bitmap.NewMask(0)
	for index, next := range []wire.Report{{}, unlocking, complete} {
		f.applyReport(firstSource, identity.MemberID(index+1), true, preloaded)
		f.applyReport(firstSource, identity.MemberID(index+1), true, next)
	}
	f.expectExport(t, "status=preloaded", "1", "2")
	f.expectExport(t, "status=complete", "3")

	server := httptest.NewServer(f.Handler(""))
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#complete-detail", "2 of them await a key")
	browser.WaitForText("#embargoes", "Embargo 1: released. Members that have the key: 2. Online without it: 1.")
	browser.WaitForText("#embargoes", "Embargo 2: no member has the key. Its release is scheduled")
}
