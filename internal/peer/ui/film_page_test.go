package ui

import (
	"net/http"
	"net/http/httptest"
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
	routes := page.NewRoutes(assets, "screen.html")
	for path, value := range map[string]any{
		"/status": map[string]any{"ceremony": struct{}{}}, "/films": map[string]any{"films": []any{film}, "film_count": 1, "packs": []any{}}, "/films/1": film,
	} {
		routes.HandleFunc(path, func(response http.ResponseWriter, _ *http.Request) { page.WriteJSON(response, value) })
	}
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
