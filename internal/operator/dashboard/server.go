package dashboard

import (
	"crypto/sha256"
	"crypto/subtle"
	"embed"
	"io"
	"math"
	"net/http"
	"strings"

	"pollen/internal/operator"
	"pollen/internal/platform/page"
)

const (
	lookupRowLimit = 20
	// maxConcurrentRequests bounds the CPU time and memory that browsers take from the origin.
	maxConcurrentRequests = 4
)

//go:embed assets
var assets embed.FS

// Handler serves the dashboard. With a password, every path but /healthz and
// /readyz needs HTTP Basic authentication under any user name. Without one, the
// Host header must name loopback, which stops another web page from reading the
// dashboard through DNS rebinding; the caller must then listen on loopback only.
func (d *Dashboard) Handler(password string) http.Handler {
	protected := http.NewServeMux()
	protected.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "assets/dashboard.html")
	})
	protected.HandleFunc("GET /pollen.css", page.ServeStylesheet)
	protected.Handle("GET /assets/", http.FileServerFS(assets))
	protected.HandleFunc("GET /api/summary", func(response http.ResponseWriter, _ *http.Request) { page.WriteJSON(response, d.Summarize()) })
	protected.HandleFunc("GET /api/members", d.serveMembers)
	protected.HandleFunc("GET /members.csv", d.serveMembers)
	protected.HandleFunc("GET /metrics", d.serveMetrics)

	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { writeHealth(response, true) })
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		job := d.config.GetJob()
		if job.IsOutdated {
			http.Error(response, "not ready: "+operator.ErrOutdated.Error()+"; the dashboard shows the remedy", http.StatusServiceUnavailable)
			return
		}
		writeHealth(response, job.Alert == "")
	})
	routes.Handle("/", guardHandler(protected, password))
	return routes
}

func guardHandler(next http.Handler, password string) http.Handler {
	expectedDigest := sha256.Sum256([]byte(password))
	semaphore := make(chan struct{}, maxConcurrentRequests)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		_, supplied, _ := request.BasicAuth()
		suppliedDigest := sha256.Sum256([]byte(supplied))
		switch {
		case password == "" && !page.IsLoopback(request.Host):
			http.Error(response, "the Host header must name loopback, because the dashboard has no password", http.StatusForbidden)
		case password != "" && subtle.ConstantTimeCompare(suppliedDigest[:], expectedDigest[:]) != 1:
			header.Set("WWW-Authenticate", `Basic realm="Pollen", charset="UTF-8"`)
			http.Error(response, "the dashboard password is missing or wrong", http.StatusUnauthorized)
		default:
			select {
			case semaphore <- struct{}{}:
				defer func() { <-semaphore }()
				next.ServeHTTP(response, request)
			case <-request.Context().Done():
			}
		}
	})
}

func (d *Dashboard) serveMembers(response http.ResponseWriter, request *http.Request) {
	query := memberQuery{text: request.FormValue("query"), filter: request.FormValue("filter"), rowLimit: lookupRowLimit}
	isExport := strings.HasSuffix(request.URL.Path, ".csv")
	if isExport {
		query.rowLimit = math.MaxInt
	}
	switch list, err := d.findMembers(query); {
	case err != nil:
		http.Error(response, err.Error(), http.StatusInternalServerError)
	case isExport:
		response.Header().Set("Content-Type", "text/csv; charset=utf-8")
		response.Header().Set("Content-Disposition", `attachment; filename="members.csv"`)
		_ = writeCSV(response, list.Rows) // A write fails only if the client has gone, here and below.
	default:
		page.WriteJSON(response, list)
	}
}

func (d *Dashboard) serveMetrics(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	_, _ = io.WriteString(response, formatMetrics(d.Summarize()))
}

func writeHealth(response http.ResponseWriter, isHealthy bool) {
	if !isHealthy {
		http.Error(response, "not ready; the dashboard shows the cause", http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(response, "ok\n")
}
