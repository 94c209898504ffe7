package server

import (
	"errors"
	"io"
	"net/http"

	"pollen/internal/operator"
	"pollen/internal/origin/egress"
	"pollen/internal/protocol/catalog"
)

var errStarting = errors.New("the server is starting")

// NewHealthRoutes serves /healthz, and /readyz, which fails while checkReady does.
func NewHealthRoutes(checkReady func() error) *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { writeHealth(response, nil) })
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) { writeHealth(response, checkReady()) })
	return routes
}

// findProblemKind returns the known error that problem wraps, or nil.
func findProblemKind(problem error) (found error) {
	for _, kind := range []error{operator.ErrOutdated, catalog.ErrNoPack, errNoShare, egress.ErrSpent, egress.ErrUnknownCount, egress.ErrNoLease, errStarting} {
		if errors.Is(problem, kind) {
			found = kind
		}
	}
	return found
}

// writeHealth names only the kind of problem, because the client is not authenticated.
func writeHealth(response http.ResponseWriter, problem error) {
	if problem == nil {
		_, _ = io.WriteString(response, "ok\n") // It fails only if the client has gone.
		return
	}
	text := "not ready"
	if kind := findProblemKind(problem); kind != nil {
		text += ": " + kind.Error()
	}
	http.Error(response, text+"; the log and the dashboard have the details", http.StatusServiceUnavailable)
}
