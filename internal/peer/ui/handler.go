package ui

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"net/http"
	"path"

	"pollen/internal/platform/page"
)

const maxRequestSize = 128 << 10

//go:embed static
var staticFiles embed.FS

// newHandler serves the static files, which hold no data, and the API.
func newHandler(a *api, token string) http.Handler {
	methods := http.NewServeMux()
	methods.Handle("/api/status", adaptMethod(a.getStatus))
	methods.Handle("/api/preview", adaptMethod(a.previewInvitation))
	methods.Handle("/api/directory", adaptMethod(a.describeDirectory))
	methods.Handle("/api/join", adaptMethod(a.joinSwarm))
	methods.Handle("/api/location", adaptMethod(a.setLocation))
	methods.Handle("/api/download-again", adaptMethod(a.downloadAgain))
	methods.Handle("/api/preferences", adaptMethod(a.setPreferences))
	methods.Handle("/api/autostart", adaptMethod(a.setAutostart))
	methods.Handle("/api/open", adaptMethod(a.openOutput))
	methods.Handle("/api/quit", adaptMethod(a.quitProgram))

	mux := http.NewServeMux()
	mux.Handle("POST /api/", requireToken(token, methods))
	mux.HandleFunc("GET /pollen.css", page.ServeStylesheet)
	mux.HandleFunc("GET /", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, staticFiles, path.Join("static", request.URL.Path))
	})
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !page.IsLoopback(request.Host) { // DNS rebinding
			http.Error(response, "the Host header is not a loopback address", http.StatusForbidden)
			return
		}
		response.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(response, request)
	})
}

func requireToken(token string, next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			http.Error(response, "this address has no valid token; start Pollen again to open its page", http.StatusForbidden)
			return
		}
		next.ServeHTTP(response, request)
	}
}

// adaptMethod exposes method with JSON input and output. An error is plain text.
func adaptMethod[Input any](method func(context.Context, Input) (any, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var input Input
		var output any
		err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxRequestSize)).Decode(&input)
		if err == nil {
			output, err = method(request.Context(), input)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		page.WriteJSON(response, output)
	}
}
