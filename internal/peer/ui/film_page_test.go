package ui

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/peer/playback"
	"pollen/internal/platform/page"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/platform/wait/waittest"
)

func TestPageStartsASlowFilmOnlyOnceItIsReady(t *testing.T) {
	t.Parallel()
	var readiness atomic.Pointer[playback.Readiness]
	var isPrepared, isRead atomic.Bool
	film := map[string]any{
		"id": "1", "title": "Moth", "state": "downloading", "bytes": 1, "held_share": 0, "description": struct{}{}, "extras": []any{}, "subtitles": []any{},
		"video_url": "video", "readiness_url": "readiness",
	}
	routes := newFilmRoutes(film)
	routes.HandleFunc("/readiness", func(response http.ResponseWriter, request *http.Request) {
		isPrepared.CompareAndSwap(false, request.Method == http.MethodPost)
		page.WriteJSON(response, readiness.Load())
	})
	routes.HandleFunc("/video", func(http.ResponseWriter, *http.Request) { isRead.Store(true) })
	server := httptest.NewServer(routes)
	defer server.Close()
	readiness.Store(&playback.Readiness{State: playback.StateUnknown, AwaitsIndex: true})
	browser := pagetest.Open(t, server.URL)
	browser.Click(".film-card")
	browser.WaitForText("#film-readiness", "before it has arrived")
	if isPrepared.Load() {
		t.Error("looking at the film moved it to the front")
	}
	browser.Click("#film-play")
	readiness.Store(&playback.Readiness{State: playback.StateWaiting, Text: "Ready to play in 12 minutes"})
	browser.WaitForText("#film-readiness", "in 12 minutes. It starts by itself")
	if !isPrepared.Load() || isRead.Load() {
		t.Errorf("during the wait: prepared %t and read %t, expected only prepared", isPrepared.Load(), isRead.Load())
	}
	readiness.Store(&playback.Readiness{State: playback.StateReady})
	waittest.Until(t, "the page reads the film", isRead.Load)
}

func TestFilmPlaysWhileItsSubtitlesAreMissing(t *testing.T) {
	t.Parallel()
	videoPath := filepath.Join(t.TempDir(), "film.mp4")
	if output, err := exec.Command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=size=64x36:rate=2:duration=600", "-pix_fmt", "yuv420p", videoPath).CombinedOutput(); err != nil {
		t.Skipf("needs ffmpeg: %v: %s", err, output)
	}
	film := map[string]any{
		"id": "1", "title": "Moth", "state": "ready", "bytes": 1, "held_share": 1, "description": struct{}{}, "extras": []any{},
		"subtitles": []any{map[string]any{"url": "subtitles", "language": "fr", "default": true}}, "video_url": "video", "readiness_url": "readiness",
	}
	routes, hasArrived := newFilmRoutes(film), make(chan struct{})
	routes.HandleFunc("/readiness", func(response http.ResponseWriter, _ *http.Request) {
		page.WriteJSON(response, playback.Readiness{State: playback.StateComplete})
	})
	routes.HandleFunc("/video", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFile(response, request, videoPath)
	})
	routes.HandleFunc("/subtitles", func(response http.ResponseWriter, request *http.Request) {
		select {
		case <-hasArrived:
			response.Header().Set("Content-Type", "text/vtt")
			_, _ = io.WriteString(response, "WEBVTT\n\n00:00.000 --> 10:00.000\nBonjour\n")
		case <-request.Context().Done():
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close) // after the browser
	browser := pagetest.Open(t, server.URL)
	browser.Click(".film-card")
	browser.Click("#film-play")
	browser.WaitForText("#film-notice", "subtitles have not arrived")
	browser.WaitUntil(`document.querySelector("#film-video").currentTime > 0.5`)
	close(hasArrived)
	browser.WaitUntil(`document.querySelector("#film-video").textTracks[0].activeCues?.[0]?.text === "Bonjour" && !document.querySelector("#film-notice").textContent.includes("subtitles")`)
}

func TestFilmWhoseSoundTheBrowserLacksHasAHint(t *testing.T) {
	t.Parallel()
	videoPath := filepath.Join(t.TempDir(), "film.mkv")
	arguments := strings.Fields("-v error -f lavfi -i color=size=64x36:rate=2 -f lavfi -i sine -t 120 -pix_fmt yuv420p -c:v libx264 -c:a ac3")
	if output, err := exec.Command("ffmpeg", append(arguments, videoPath)...).CombinedOutput(); err != nil {
		t.Skipf("needs ffmpeg: %v: %s", err, output)
	}
	routes := newFilmRoutes(map[string]any{
		"id": "1", "title": "Moth", "state": "ready", "bytes": 1, "held_share": 1, "description": struct{}{}, "extras": []any{}, "subtitles": []any{}, "video_url": "video",
	})
	routes.HandleFunc("/video", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFile(response, request, videoPath)
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close) // after the browser
	browser := pagetest.Open(t, server.URL)
	if pagetest.Evaluate[bool](browser, `new Audio().canPlayType('audio/mp4; codecs="ac-3"') !== ""`) {
		t.Skip("this browser has AC-3")
	}
	browser.Click(".film-card")
	browser.Click("#film-play")
	browser.WaitForText("#film-notice", "no sound")
}

// newFilmRoutes serves the page for other devices, with one film.
func newFilmRoutes(film map[string]any) *http.ServeMux {
	routes := page.NewRoutes(assets, "screen.html")
	for path, value := range map[string]any{
		"/status": map[string]any{"ceremony": struct{}{}}, "/films": map[string]any{"films": []any{film}, "film_count": 1, "packs": []any{}}, "/films/1": film,
	} {
		routes.HandleFunc(path, func(response http.ResponseWriter, _ *http.Request) { page.WriteJSON(response, value) })
	}
	return routes
}
