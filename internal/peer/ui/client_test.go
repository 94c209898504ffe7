package ui

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/platform/disk"
)

// startOtherServer passes every request to relayHost, or answers "{}" if that is empty. readRequests returns all that it has received.
func startOtherServer(t *testing.T, relayHost string) (host string, readRequests func() string) {
	var mutex sync.Mutex
	var received strings.Builder
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		_ = request.Write(&received)
		if relayed, err := http.Get("http://" + relayHost + request.RequestURI); relayHost != "" && err == nil {
			defer relayed.Body.Close()
			_, _ = io.Copy(response, relayed.Body)
		} else {
			_, _ = io.WriteString(response, "{}")
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), func() string {
		mutex.Lock()
		defer mutex.Unlock()
		return received.String()
	}
}

func TestServerOnTheFormerPortGetsNoInvitation(t *testing.T) {
	profile := t.TempDir()
	otherHost, readRequests := startOtherServer(t, "")
	requireSuccess(t, os.WriteFile(filepath.Join(profile, urlFileName), []byte("http://"+otherHost+"/#token"), 0o600))
	pageURL, err := OfferLink(t.Context(), profile, "", "pollen:secret", func() <-chan error {
		startPage(t, profile)
		return make(chan error)
	})
	if err != nil || strings.Contains(pageURL, otherHost) || strings.Contains(readRequests(), "secret") {
		t.Errorf("actual page %s, error %v and requests %q, expected Pollen's own page and no invitation", pageURL, err, readRequests())
	}
}

func TestServerThatRelaysTheChallengeGetsNoToken(t *testing.T) {
	playerURL, err := url.Parse(startPlayer(t, newPeerConfig(t)))
	requireSuccess(t, err)
	requireSuccess(t, CallPlayer(t.Context(), playerURL.String(), http.MethodGet, LibraryPath+"status", new(any)))
	var readRequests func() string
	playerURL.Host, readRequests = startOtherServer(t, playerURL.Host)
	_, _, err = RequestReadiness(t.Context(), playerURL.String(), "film.mp4", true)
	if !errors.Is(err, errUnproven) || strings.Contains(readRequests(), playerURL.Path) {
		t.Errorf("actual error %v and requests %q, expected %v and no token", err, readRequests(), errUnproven)
	}
}

func TestServerOnTheFormerPortIsNotTakenForAProcessThatStarts(t *testing.T) {
	profile := t.TempDir()
	lock, err := disk.LockDirectory(disk.OS{}, profile)
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer lock.Close()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if _, _ = io.WriteString(response, "{}"); request.URL.Path == "/api/quit" {
			cancel()
		}
	}))
	defer server.Close()
	requireSuccess(t, os.WriteFile(filepath.Join(profile, urlFileName), []byte(server.URL+"/#token"), 0o600))
	if _, runningURL, err := lockProfile(ctx, Config{ProfileDirectory: profile}); runningURL != "" || err == nil {
		t.Errorf("actual URL %q and error %v, expected no page", runningURL, err)
	}
}

// runAndStopPeer attaches a peer to player, and returns once that has ended and released its state directory.
func runAndStopPeer(t *testing.T, config peer.Config, player *Player, whileLocked func()) {
	member, err := peer.New(config)
	requireSuccess(t, err)
	whileLocked()
	player.Attach(member, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireSuccess(t, member.Run(ctx))
}

func TestScreensOfAProcessAreNeverChangedThroughTheirFiles(t *testing.T) {
	config, player := newPeerConfig(t), new(Player)
	defer player.Stop()
	expectResult := func(expected error) {
		t.Helper()
		if actual := ChangeStoppedScreens(config.StateDirectory, ScreensRequest{BrowserSwitch, ActionTurnOff}); !errors.Is(actual, expected) {
			t.Errorf("actual %v, expected %v", actual, expected)
		}
	}
	runAndStopPeer(t, config, player, func() { expectResult(disk.ErrLocked) })
	expectResult(disk.ErrLocked) // as during a trial
	player.Stop()
	expectResult(nil)
}

func TestPlayerAnswersBetweenTwoPeers(t *testing.T) {
	config, player := newPeerConfig(t), new(Player)
	defer player.Stop()
	runAndStopPeer(t, config, player, func() {})
	first := player.service.Load()
	checkResponse(t, first.playerURL.String()+LibraryPath+"status", http.StatusOK, "on_air")
	if runAndStopPeer(t, config, player, func() {}); player.service.Load() != first {
		t.Error("the second peer has other switches than the first")
	}
}

func TestPageRequestsTheLibraryWithATokenThatEndsWithTheProcess(t *testing.T) {
	config, logger := newPeerConfig(t), slog.New(slog.DiscardHandler)
	var paths []string
	for range 2 {
		a := &api{config: Config{Logger: logger}, member: &supervisor{settings: settings{StateName: "member"}}}
		server := httptest.NewServer(newHandler(a, "token"))
		checkResponse(t, server.URL+"/FORMER/files/1/film.mp4", http.StatusServiceUnavailable, "starting")
		a.member.player.host = "127.0.0.1:1"
		runAndStopPeer(t, config, &a.member.player, func() {})
		status, err := a.getStatus(t.Context(), struct{}{})
		requireSuccess(t, err)
		paths = append(paths, status.(statusResponse).PlayerPath)
		checkResponse(t, server.URL+paths[len(paths)-1]+LibraryPath+"films", http.StatusOK, "film_count")
		if len(paths) > 1 {
			checkResponse(t, server.URL+paths[0]+LibraryPath+"films", http.StatusNotFound, "")
		}
		server.Close()
		a.member.player.Stop()
	}
}
