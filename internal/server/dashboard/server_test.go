package dashboard

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"pollen/internal/operator/roster"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/catalog"
)

func (f *fixture) requestPath(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	f.Handler("").ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil))
	return response
}

func TestAccessControl(t *testing.T) {
	f := newFixture(t, 1)
	f.job.Problem = catalog.ErrNoPack
	for _, test := range []struct {
		password, supplied, url string
		expected                int
	}{
		{"", "", "http://127.0.0.1:7402/", http.StatusOK},
		{"", "", "http://[::1]:7402/api/summary", http.StatusOK},
		{"", "", "http://other.example/members.csv", http.StatusForbidden},
		{"secret", "", "http://localhost/metrics", http.StatusUnauthorized},
		{"secret", "wrong", "http://other.example/members.csv", http.StatusUnauthorized},
		{"secret", "secret", "http://other.example/members.csv", http.StatusOK},
		{"secret", "", "http://other.example/healthz", http.StatusOK},
		{"secret", "", "http://other.example/readyz", http.StatusServiceUnavailable},
	} {
		request, response := httptest.NewRequest(http.MethodGet, test.url, nil), httptest.NewRecorder()
		request.SetBasicAuth("operator", test.supplied)
		f.Handler(test.password).ServeHTTP(response, request)
		if response.Code != test.expected {
			t.Errorf("%+v: status = %d", test, response.Code)
		}
	}
}

func TestExportKeepsLabelsAsText(t *testing.T) {
	f := newFixture(t, 3)
	f.roster = roster.Labels{1: "=1+1", 2: "Amélie, \"A\""}
	f.applyReport(firstSource, 2, true, buildReport(1000, 0))
	records, err := csv.NewReader(f.requestPath("/members.csv").Body).ReadAll()
	if err != nil || len(records) != 4 {
		t.Fatalf("records = %q, error = %v, expected a header and 3 rows", records, err)
	}
	if records[1][1][0] == '=' || records[2][1] != f.roster[2] || records[2][7] != "2027-05-06T09:00:00Z" || records[3][2] != "not joined" {
		t.Errorf("unexpected records %q", records)
	}
}

func TestPrometheusParsesTheMetrics(t *testing.T) {
	f := newFestivalFixture(t, 100)
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(f.requestPath("/metrics").Body)
	if err != nil {
		t.Fatal(err)
	}
	memberCount := 0.0
	for _, metric := range families["pollen_members"].GetMetric() {
		memberCount += metric.GetGauge().GetValue()
	}
	egress := families["pollen_egress_bytes_total"].GetMetric()[0].GetCounter().GetValue()
	if memberCount != 100 || egress != float64(f.job.EgressBytes) {
		t.Errorf("members = %v and egress = %v, expected 100 and %d", memberCount, egress, f.job.EgressBytes)
	}
}

func TestPageInChromium(t *testing.T) {
	t.Parallel()
	memberCount := 2000
	if os.Getenv("POLLEN_SCREENSHOTS") != "" {
		memberCount = 120_000
	}
	f := newFestivalFixture(t, memberCount)
	const markup = "<b>Bold</b> label"
	f.roster[1500], f.names = markup, map[string]string{"member77@example.org": "Ada Seven"}
	server := httptest.NewServer(f.Handler(""))
	defer server.Close()

	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#time-left", "22 h 0 min left")
	browser.WaitForText("#egress-detail", "of a total of 2.5 TB")
	browser.WaitForText("#egress-detail", "of 200.00 EUR")
	browser.WaitForText("#verdict", string(f.Summarize().Verdict))
	browser.WaitForText("#servers", secondSource)
	browser.WaitForText("#members", "member1@example.org")
	browser.WaitUntil(`document.querySelector("#completion-chart .estimated").points.length > 100`)
	displayed := pagetest.Evaluate[int](browser, `Number(document.querySelector("#complete-detail").textContent.split(" of ")[0].replace(/\D/g, ""))`)
	if expected := f.Summarize().StatusCounts[StatusComplete]; displayed != expected {
		t.Errorf("the page shows %d completions, expected %d", displayed, expected)
	}
	browser.CheckLayouts("dashboard")

	browser.Click("#next")
	browser.WaitForText("#members tr", "member21@example.org")
	browser.Click(`#causes [name="disk full"]`)
	browser.WaitForText("#members tr", "disk full")
	browser.WaitUntil(`document.querySelector("#export").href.endsWith("?cause=disk+full")`)
	browser.TypeText("#search input", " BOLD")
	browser.WaitForText("#match-count", "The filters hide 1 that the search found")
	browser.Click("#clear-filter")
	browser.WaitForText("#members", markup)
	pagetest.Evaluate[string](browser, `document.querySelector("#search input").value = ""`)
	browser.TypeText("#search input", "seven ada")
	browser.WaitForText("#members", "Ada Sevenmember77@example.org")

	const countRefreshes = `performance.getEntriesByName(location.origin + "/api/summary").length`
	refreshCount := pagetest.Evaluate[int](browser, `getSelection().selectAllChildren(document.querySelector("#members .muted"));`+countRefreshes)
	browser.WaitUntil(fmt.Sprint(countRefreshes, ">", refreshCount+1))
	browser.WaitUntil(`getSelection().toString() === "member77@example.org"`)

	server.Close()
	browser.WaitForText("#alert", "the server does not answer. These figures are out of date")
	browser.WaitUntil(`scrollY > 500 && document.querySelector("#alert").getBoundingClientRect().top >= 0`)
}

func TestPageInChromiumBeforePublishing(t *testing.T) {
	f := newFixture(t, 0)
	f.job = Job{Problem: catalog.ErrNoPack, Catalog: f.job.Catalog}
	server := httptest.NewServer(f.Handler(""))
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#match-count", "No member matches")
	browser.WaitForText("#alert", catalog.ErrNoPack.Error())
	browser.WaitUntil(`document.querySelector("#no-labels").checkVisibility()`)
}
