package ui

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"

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

// Player serves the player, the library and the other screens of one state directory. Peers that replace each other
// share one, so that no response ends between them. The zero value has no peer. Calls of Attach and Stop must not overlap.
type Player struct {
	// host is that of the HTTP server. Attach starts a server if it is empty.
	host    string
	service atomic.Pointer[screenService] // of the latest peer, also after Stop
	// stopScreens is nil unless the switches run, and stopServer unless Attach has started a server.
	stopScreens, stopServer func()
}

// Attach serves member from now on. It logs a failure, because the pack does not depend on the player.
func (p *Player) Attach(member *peer.Peer, logger *slog.Logger) {
	if service := p.service.Load(); p.stopScreens != nil && service.isUsableFor(member) {
		service.setMember(member)
		return
	}
	p.Stop()
	if p.host == "" {
		listener, err := listenOnLoopback(member.StateDirectory())
		if err != nil {
			logger.Warn(listenerWarning, "error", err)
			return
		}
		p.host = listener.Addr().String()
		defer func() { p.stopServer = startServer(listener, http.HandlerFunc(p.serveStandalone), logger) }()
	}
	// Without the lock, as on a full disk, that of the state directory still excludes ChangeStoppedScreens while a peer runs.
	lock, err := disk.OS{}.LockFile(filepath.Join(member.StateDirectory(), screensLockName), false)
	if err != nil {
		lock = io.NopCloser(nil)
	}
	service := newScreenService(member)
	service.lock = lock
	service.mountPlayer(p.host, logger)
	service.setMember(member)
	p.stopScreens = service.start()
	p.service.Store(service)
}

// Stop closes every socket that Attach has opened.
func (p *Player) Stop() {
	if p.stopServer != nil {
		p.stopServer()
		p.host, p.stopServer = "", nil
	}
	if p.stopScreens != nil {
		p.stopScreens()
		p.stopScreens = nil
	}
}

// ServePlayer is a Player for one peer.
func ServePlayer(member *peer.Peer, logger *slog.Logger) (stop func()) {
	player := new(Player)
	player.Attach(member, logger)
	return player.Stop
}

// listTokens returns those that a memberClient can ask the server to prove.
func (p *Player) listTokens() []string {
	if service := p.service.Load(); service != nil {
		return []string{service.playerURL.Path, service.controlToken}
	}
	return nil
}

func (p *Player) serveStandalone(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == challengeProofPath {
		serveChallengeProofs(response, request, p.listTokens()...)
	} else {
		p.service.Load().playerHandler(response, request)
	}
}

// serveViewingRoutes answers a request whose path begins with token, and otherwise returns false.
func (p *Player) serveViewingRoutes(response http.ResponseWriter, request *http.Request, token string) (isServed bool) {
	service := p.service.Load()
	supplied, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if isServed = service != nil && page.MatchesSecret(supplied, token); isServed {
		http.StripPrefix("/"+token, service.newViewingRoutes()).ServeHTTP(response, request)
	}
	return isServed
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

// mountPlayer gives the member's player and library a URL on host. The
// path is a random token, so other web pages can neither read the stream nor start the upload.
func (s *screenService) mountPlayer(host string, logger *slog.Logger) {
	member := s.member.Load()
	location, err := ReadPlayerURL(member.StateDirectory())
	if err != nil || location.Host != host {
		location = &url.URL{Scheme: "http", Host: host, Path: "/" + rand.Text() + "/"}
		err := disk.WriteFile(filepath.Join(member.StateDirectory(), playerURLFileName), []byte(location.String()), 0o600)
		if err != nil {
			logger.Warn("the player's address will change at the next start", "error", err)
		}
	}
	s.playerURL = location
	prefix := strings.TrimSuffix(location.Path, "/")
	player := http.StripPrefix(prefix, http.HandlerFunc(s.serveLivePlayer))
	files := page.Guard{}.Protect(http.StripPrefix(prefix, member.Playback()))
	switches := s.newSwitchHandler(logger)
	launches := &launcher{baseURL: "http://" + host + playerLaunchPrefix, targetURL: location.Path}
	s.playerHandler = func(response http.ResponseWriter, request *http.Request) {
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
			http.StripPrefix(prefix, s.libraryPage).ServeHTTP(response, request)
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
