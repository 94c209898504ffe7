package dashboard

import (
	"encoding/csv"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

var benchmarkMemberCount = flag.Int("members", 1_200_000, "the `count` of members in BenchmarkRequests")

// newLargeFixture is 5 hours into the release. A twentieth of the members is revoked, and they have reported in random order.
func newLargeFixture(tb testing.TB, memberCount int) *fixture {
	f, random := newFixture(tb, memberCount), rand.New(rand.NewPCG(1, 2))
	for member := identity.MemberID(1); int(member) <= memberCount; member++ {
		if f.roster[member] = fmt.Sprintf("member%d@example.org", member); member%20 == 0 {
			f.job.Catalog.Revoked = append(f.job.Catalog.Revoked, member)
		}
	}
	people := NewPeople(f.roster, f.names)
	f.config.LoadPeople = func() (People, error) { return people, nil }
	f.sampleEgress()
	f.now = f.job.Published.Add(5 * time.Hour)
	for _, index := range random.Perm(memberCount) {
		member, rate := identity.MemberID(index+1), []int64{2, 5, 10, 10, 10, 20, 20, 20, 20, 50, 50, 200}[random.IntN(12)]*(100_000+random.Int64N(50_000))
		report, period := buildReport(int(4*time.Hour.Seconds()*float64(rate)/48e6), rate), wire.Period{ID: 1, LastTime: f.now.Unix()}
		report.ClientVersion = "1.1.0"
		f.applyReport([]string{firstSource, secondSource}[member%2], member, member%17 != 0, report)
		if period.Receipt.Time = f.now.Unix() - random.Int64N(4*3600); report.State == wire.StateComplete {
			period.Content = testContent
		}
		f.records.getValue(member).Periods = packPeriods{}.replaceList(0, periodList{{Period: period}}) // Signing each receipt would take minutes.
	}
	return f
}

// discardingResponse keeps no body.
type discardingResponse struct{ *httptest.ResponseRecorder }

func (discardingResponse) Write(data []byte) (int, error) { return len(data), nil }

func BenchmarkRequests(b *testing.B) {
	f := newLargeFixture(b, *benchmarkMemberCount)
	measure := func(name, path string) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				response := discardingResponse{httptest.NewRecorder()}
				if f.Handler("").ServeHTTP(response, httptest.NewRequestWithContext(b.Context(), http.MethodGet, "http://127.0.0.1"+path, nil)); response.Code != http.StatusOK {
					b.Fatalf("%s: status %d, expected 200", path, response.Code)
				}
			}
		})
	}
	f.Summarize() // It caches the gain of uneven swaps.
	measure("summary", "/api/summary")
	measure("first page", "/api/members")
	measure("text", "/api/members?query=member1199")
	measure("cause", "/api/members?cause=any")
	measure("export", "/members.csv")
	b.Run("save", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if err := f.Save(); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("mutex", func(b *testing.B) {
		for b.Loop() {
			f.takeView(&f.job, nil, f.now.Unix(), nil)
		}
	})
	f.now = f.job.Deadline.Add(time.Hour)
	measure("summary after the deadline", "/api/summary")
	measure("outcome", "/api/members?outcome=unknown")
}

// The members span many blocks, and all of them report again meanwhile.
func TestRequestsCountEachMemberOnceWhileReportsArrive(t *testing.T) {
	t.Parallel()
	const memberCount, unrevokedCount = 20 * blockSize, 19 * blockSize
	f := newLargeFixture(t, memberCount)
	var reports sync.WaitGroup
	defer reports.Wait()
	reports.Go(func() {
		for member := identity.MemberID(1); member <= memberCount; member++ {
			report := wire.Report{Content: testContent, State: wire.StateDownloading, Periods: []wire.Period{{ID: 1, Receipt: wire.Receipt{Time: 1}}}}
			f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: member, Online: true, Report: report}}})
		}
		f.DropSource(firstSource)
	})
	actualCount := 0
	for status, count := range f.Summarize().StatusCounts {
		actualCount += count * countIf(status != StatusRevoked)
	}
	list, err := f.findMembers(memberQuery{offset: 5 * 19 * 100, rowLimit: 1})
	if actualCount != unrevokedCount || err != nil || list.MatchCount != unrevokedCount || list.Rows[0].Member != 5*20*100+1 {
		t.Errorf("the summary has %d members and the list is %+v (%v); expected %d, and member 10001 at its offset", actualCount, list, err, unrevokedCount)
	}
	rows, err := csv.NewReader(f.requestPath("/members.csv").Body).ReadAll()
	if err != nil || len(rows) != 1+unrevokedCount {
		t.Fatalf("the export has %d rows (%v), expected %d", len(rows), err, 1+unrevokedCount)
	}
	for index, row := range rows[1:] {
		if expected := strconv.Itoa(index + 1 + index/19); row[0] != expected {
			t.Fatalf("row %d has member %s, expected %s", index, row[0], expected)
		}
	}
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	reports.Wait()
	if f.openDashboard(t, f.config.StatePath); f.recordCount != memberCount {
		t.Errorf("the saved file has %d members, expected %d", f.recordCount, memberCount)
	}
}
