// Package page holds what the member's page, the player and the dashboard share: static
// files, access control, response headers and the HTTP server's limits.
package page

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path"
	"time"
)

const (
	readTimeout    = 10 * time.Second
	writeTimeout   = 2 * time.Minute
	maxHeaderBytes = 32 << 10
)

//go:embed pollen.css
var stylesheet string

// NewRoutes serves assets/indexName at the root, the other files of assets under
// /assets/, and the shared stylesheet.
func NewRoutes(assets fs.FS, indexName string) *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		serveAsset(response, request, assets, "assets/"+indexName)
	})
	routes.HandleFunc("GET /assets/{name}", func(response http.ResponseWriter, request *http.Request) {
		serveAsset(response, request, assets, "assets/"+request.PathValue("name"))
	})
	routes.HandleFunc("GET /pollen.css", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", assetTypes[".css"])
		_, _ = io.WriteString(response, stylesheet) // It fails only if the client has gone.
	})
	return routes
}

// assetTypes replaces package mime, which on Windows takes what other programs have written to the registry.
var assetTypes = map[string]string{".css": "text/css; charset=utf-8", ".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8"}

func serveAsset(response http.ResponseWriter, request *http.Request, assets fs.FS, name string) {
	response.Header().Set("Content-Type", cmp.Or(assetTypes[path.Ext(name)], "text/plain; charset=utf-8"))
	http.ServeFileFS(response, request, assets, name)
}

// WriteJSON answers a request with value.
func WriteJSON(response http.ResponseWriter, value any) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(value) // It fails only if the client has gone.
}

// Serve answers requests on listener until ctx is cancelled, and then closes
// the listener and every connection.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, MaxHeaderBytes: maxHeaderBytes}
	limit := newConnectionLimit()
	server.ConnState, server.ConnContext = limit.recordState, limit.deriveContext
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}
