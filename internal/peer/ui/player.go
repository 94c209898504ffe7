package ui

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"pollen/internal/peer"
	"pollen/internal/peer/playback"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/page"
	"pollen/internal/platform/wait"
)

const (
	// playerURLFileName records the player's port and token, so that an open player
	// survives a restart of the member.
	playerURLFileName = "player.url"
	listenerWarning   = "the local HTTP server is unavailable; the download continues"
)

// ServePlayer serves the player of a member that has no page, until stop is called.
// It logs a failure, because the pack does not depend on the player.
func ServePlayer(member *peer.Peer, logger *slog.Logger) (stop func()) {
	listener, err := listenOnLoopback(member.StateDirectory())
	if err != nil {
		logger.Warn(listenerWarning, "error", err)
		return func() {}
	}
	service := newScreenService(member)
	stopScreens, stopServer := service.start(), startServer(listener, mountPlayer(service, listener.Addr().String(), logger), logger)
	return func() { stopServer(); stopScreens() }
}

// listenOnLoopback prefers the port that stateDirectory records.
func listenOnLoopback(stateDirectory string) (net.Listener, error) {
	if saved, err := ReadPlayerURL(stateDirectory); err == nil {
		listener, err := net.Listen("tcp", saved.Host)
		if err == nil {
			return listener, nil
		}
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

func startServer(listener net.Listener, handler http.Handler, logger *slog.Logger) (stop func()) {
	return wait.StartTask(context.Background(), func(ctx context.Context) {
		if err := page.Serve(ctx, listener, handler); err != nil {
			logger.Warn(listenerWarning, "error", err)
		}
	})
}

// mountPlayer gives the member's player and library a URL on host, and returns the handler for it. The
// path is a random token, so other web pages can neither read the stream nor start the upload.
func mountPlayer(service *screenService, host string, logger *slog.Logger) http.HandlerFunc {
	member := service.member
	location, err := ReadPlayerURL(member.StateDirectory())
	if err != nil || location.Host != host {
		location = &url.URL{Scheme: "http", Host: host, Path: "/" + rand.Text() + "/"}
		err := os.WriteFile(filepath.Join(member.StateDirectory(), playerURLFileName), []byte(location.String()), 0o600)
		if err != nil {
			logger.Warn("the player's address will change at the next start", "error", err)
		}
	}
	member.SetPlayerURL(location.String())
	prefix := strings.TrimSuffix(location.Path, "/")
	player := http.StripPrefix(prefix, member.Player())
	files := page.Guard{}.Protect(http.StripPrefix(prefix, member.Playback()))
	switches := service.newSwitchHandler(logger)
	launches := &launcher{baseURL: "http://" + host + playerLaunchPrefix, targetURL: location.Path}
	return func(response http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path; {
		case strings.HasPrefix(path, playerLaunchPrefix):
			launches.redeemCode(response, request)
		case !page.MatchesSecret(path[:min(len(path), len(prefix))], prefix):
			http.NotFound(response, request)
		case path == prefix+"/api/"+launchMethod:
			launches.serveNewURL(response, request)
		case strings.HasPrefix(path, prefix+playback.FilesPrefix), strings.HasPrefix(path, prefix+playback.ReadinessPrefix):
			files.ServeHTTP(response, request)
		case path == prefix+"/api/"+screensMethod:
			switches.ServeHTTP(response, request)
		case strings.HasPrefix(path, prefix+"/"+LibraryPath):
			http.StripPrefix(prefix, service.libraryPage).ServeHTTP(response, request)
		default:
			player.ServeHTTP(response, request)
		}
	}
}

// ReadPlayerURL returns the player's URL as of the last start with stateDirectory.
func ReadPlayerURL(stateDirectory string) (*url.URL, error) {
	path := filepath.Join(stateDirectory, playerURLFileName)
	text, err := disk.ReadFile(disk.OS{}, path, maxProfileFileSize)
	if err != nil {
		return nil, err
	}
	parsed, err := url.Parse(string(text))
	if err != nil || parsed.Scheme != "http" || !page.IsLoopback(parsed.Host) || len(parsed.Path) < 2 || !strings.HasSuffix(parsed.Path, "/") {
		return nil, fmt.Errorf("%s does not hold a loopback URL", path)
	}
	return parsed, nil
}
