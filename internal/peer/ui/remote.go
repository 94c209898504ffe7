package ui

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"pollen/internal/peer/remote"
	"pollen/internal/platform/page"
)

// RemoteConfig opens the page to other computers. Its zero value does not.
type RemoteConfig struct {
	ListenAddress string
	// HostName is admitted beside IP addresses and local names.
	HostName string
	// OnReady receives the bound address, and the password if it has just been generated.
	OnReady func(address net.Addr, generatedPassword string)
}

// localMethods act on this computer's desktop or browser, or could not be undone from another computer.
var localMethods = []string{"open", "quit", "autostart", "positions"}

// remotePlayerKey is the context key of the player's path, in a request from another computer.
type remotePlayerKey struct{}

// getRemotePlayerPath returns "" for a request of the local page.
func getRemotePlayerPath(ctx context.Context) string {
	path, _ := ctx.Value(remotePlayerKey{}).(string)
	return path
}

// serveRemotePage starts the HTTP server for other computers, if one is configured.
func serveRemotePage(a *api) (stop func(), err error) {
	config := a.config.Remote
	if config.ListenAddress == "" {
		return func() {}, nil
	}
	network := "tcp"
	if address, err := netip.ParseAddrPort(config.ListenAddress); err == nil && address.Addr().Is4() {
		network = "tcp4" // Otherwise 0.0.0.0 includes the public IPv6 addresses.
	}
	listener, err := net.Listen(network, config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("start the page for other computers: %w", err)
	}
	password, err := remote.EnsurePassword(a.config.ProfileDirectory)
	if err != nil {
		listener.Close()
		return nil, err
	}
	config.OnReady(listener.Addr(), password)
	return startServer(listener, newRemoteHandler(a, remote.NewGate(a.config.ProfileDirectory, config.HostName)), a.config.Logger), nil
}

// newRemoteHandler accepts none of the local page's and player's tokens.
func newRemoteHandler(a *api, gate *remote.Gate) http.Handler {
	methods := a.newMethods()
	routes := page.NewRoutes(assets, "index.html")
	routes.HandleFunc("POST /api/login", gate.ServeLogin)
	for _, name := range localMethods {
		routes.HandleFunc("POST /api/"+name, refuseRemoteRequest)
	}
	routes.HandleFunc("POST /api/", func(response http.ResponseWriter, request *http.Request) {
		tokens, areValid := gate.ReadTokens()
		if !areValid || !page.MatchesSecret(request.Header.Get("Authorization"), "Bearer "+tokens.API) {
			http.Error(response, "log in with the password", http.StatusUnauthorized)
			return
		}
		methods.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), remotePlayerKey{}, "/"+tokens.Player+"/")))
	})
	servePlayer := func(response http.ResponseWriter, request *http.Request) {
		tokens, areValid := gate.ReadTokens()
		isCurrent := func() bool {
			current, areValid := gate.ReadTokens()
			return areValid && current == tokens
		}
		if !areValid || !a.member.player.serveViewingRoutes(sessionWriter{response, isCurrent}, request, tokens.Player) {
			http.NotFound(response, request)
		}
	}
	routes.HandleFunc("GET /", servePlayer)
	routes.HandleFunc("POST /", servePlayer)
	return gate.Protect(routes)
}

func refuseRemoteRequest(response http.ResponseWriter, _ *http.Request) {
	http.Error(response, "This works only on the computer that runs Pollen.", http.StatusForbidden)
}

// sessionWriter ends a response that is under way once isCurrent returns false.
type sessionWriter struct {
	http.ResponseWriter
	isCurrent func() bool
}

func (w sessionWriter) Write(data []byte) (int, error) {
	if !w.isCurrent() {
		return 0, errors.New("the password has changed")
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (w sessionWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
