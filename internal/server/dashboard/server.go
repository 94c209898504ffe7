package dashboard

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"pollen/internal/platform/page"
	"pollen/internal/server"
)

const (
	lookupRowLimit = 20
	// maxConcurrentRequests bounds the CPU time and memory that browsers take from the origin.
	maxConcurrentRequests = 4
)

//go:embed assets
var assets embed.FS

// Handler serves the dashboard. A page.Guard protects every path but /healthz and
// /readyz. If password is empty, the caller must listen on loopback only.
func (d *Dashboard) Handler(password string) http.Handler {
	protected := page.NewRoutes(assets, "dashboard.html")
	protected.HandleFunc("GET /api/summary", func(response http.ResponseWriter, request *http.Request) {
		summary := d.summarizePack(getPackName(request.URL.Query()))
		summary.Alerts = d.listAlerts(summary)
		page.WriteJSON(response, summary)
	})
	protected.HandleFunc("GET /api/members", d.serveMembers)
	protected.HandleFunc("GET /members.csv", d.serveMembers)
	protected.HandleFunc("GET /metrics", d.serveMetrics)

	routes := server.NewHealthRoutes(func() error { return cmp.Or(d.config.GetJob(nil).Problem, d.config.CheckListening()) })
	routes.Handle("/", page.Guard{Password: password}.Protect(limitConcurrency(d.refuseUnknownPack(protected))))
	return routes
}

// getPackName returns nil without the parameter "pack". An empty one names the default pack.
func getPackName(parameters url.Values) *string {
	if !parameters.Has("pack") {
		return nil
	}
	return new(parameters.Get("pack"))
}

// refuseUnknownPack keeps a misspelt name from getting the figures of another pack.
func (d *Dashboard) refuseUnknownPack(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if name := getPackName(request.URL.Query()); name != nil {
			if job := d.config.GetJob(name); job.Pack.Name != *name {
				var names []string
				for _, pack := range job.Packs {
					names = append(names, pack.Name)
				}
				http.Error(response, fmt.Sprintf("there is no pack %q; the packs are %q", *name, names), http.StatusNotFound)
				return
			}
		}
		next.ServeHTTP(response, request)
	}
}

func limitConcurrency(next http.Handler) http.HandlerFunc {
	semaphore := make(chan struct{}, maxConcurrentRequests)
	return func(response http.ResponseWriter, request *http.Request) {
		select {
		case semaphore <- struct{}{}:
			defer func() { <-semaphore }()
			next.ServeHTTP(response, request)
		case <-request.Context().Done():
		}
	}
}

func (d *Dashboard) serveMembers(response http.ResponseWriter, request *http.Request) {
	query := memberQuery{text: request.FormValue("query"), filters: request.URL.Query(), rowLimit: lookupRowLimit}
	query.offset, _ = strconv.Atoi(request.FormValue("offset")) // Anything but a number selects the first page.
	if err := d.writeMembers(response, query, strings.HasSuffix(request.URL.Path, ".csv")); errors.Is(err, errUnknownTakedown) {
		http.Error(response, err.Error(), http.StatusNotFound)
	} else if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
	}
}

// writeMembers returns an error only before it has written anything.
func (d *Dashboard) writeMembers(response http.ResponseWriter, query memberQuery, isExport bool) error {
	if !isExport {
		list, err := d.findMembers(query)
		if err == nil {
			page.WriteJSON(response, list)
		}
		return err
	}
	search, err := d.startSearch(query)
	if err == nil {
		response.Header().Set("Content-Type", "text/csv; charset=utf-8")
		response.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": formatExportName(query.filters)}))
		_ = d.exportMembers(response, search) // A write fails only if the client has gone, here and below.
	}
	return err
}

func (d *Dashboard) serveMetrics(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	summary := d.summarizePack(getPackName(request.URL.Query()))
	_, _ = io.WriteString(response, formatMetrics(summary, d.listAlerts(summary)))
}
