// Package page holds what Pollen's web pages share: the stylesheet, JSON answers,
// the HTTP server's limits and the test for a loopback host.
package page

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

const (
	readTimeout    = 10 * time.Second
	writeTimeout   = 2 * time.Minute
	maxHeaderBytes = 32 << 10
)

//go:embed pollen.css
var stylesheet string

// ServeStylesheet is the handler for /pollen.css.
func ServeStylesheet(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Content-Type", "text/css; charset=utf-8")
	_, _ = io.WriteString(response, stylesheet) // It fails only if the client has gone.
}

// WriteJSON answers a request with value.
func WriteJSON(response http.ResponseWriter, value any) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(value) // It fails only if the client has gone.
}

// IsLoopback reports whether address, HOST or HOST:PORT, names this machine only.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	parsed, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && parsed.IsLoopback())
}

// Serve answers requests on listener until ctx is cancelled, and then closes
// the listener and every connection.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, MaxHeaderBytes: maxHeaderBytes}
	server.ConnState = new(connectionLimit).recordState
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}
