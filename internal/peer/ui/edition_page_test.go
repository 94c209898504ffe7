package ui

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/peer"
	"pollen/internal/peer/library"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/page"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/edition"
)

func TestPageOffersTheEdition(t *testing.T) {
	t.Parallel()
	var isChosen atomic.Bool
	routes := page.NewRoutes(assets, "index.html")
	routes.Handle("POST /api/status", adaptMethod(func(context.Context, struct{}) (any, error) {
		response := listOutlookCases()[0].response
		entry := peer.EditionStatus{FullName: "<b>Day 1</b>", State: peer.EditionOffered, TotalBytes: 12e9, MissingBytes: 12e9}
		if isChosen.Load() {
			entry.State, entry.Choice, entry.MissingBytes = peer.EditionDownloading, edition.ChoiceAlways, 3e9
		}
		response.Peer.Editions = []peer.EditionStatus{entry}
		response.Outlook = buildOutlook(response.Peer, preferences{}, nil)
		return response, nil
	}))
	routes.Handle("POST /api/library", adaptMethod(func(_ context.Context, query libraryQuery) (any, error) { return buildLibraryPage(nil, query), nil }))
	routes.Handle("POST /api/edition", adaptMethod(func(_ context.Context, request editionRequest) (any, error) {
		isChosen.Store(request.Choice == edition.ChoiceAlways)
		return nil, nil
	}))
	server := httptest.NewServer(routes)
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#edition-message", "offers a smaller edition of <b>Day 1</b>, 12")
	browser.WaitUntil(`document.querySelector("#edition-choices [value=auto]").checked`)
	pagetest.Run(browser, chromedp.Click("#edition-choices [value=always]"))
	browser.WaitForText("#edition-message", "Pollen gets the smaller edition of <b>Day 1</b> first")
	browser.WaitForText("#percent", "75%")
	browser.WaitForText("#amount", "of the smaller edition")
	browser.WaitUntil(`document.querySelector("#edition-choices [value=always]").checked`)
}

func TestEditionSentenceFollowsItsState(t *testing.T) {
	for expected, entry := range map[string]peer.EditionStatus{
		"replace it one by one":       {State: peer.EditionHeld},
		"of an earlier version":       {State: peer.EditionHeld, IsSuspended: true},
		"once the download continues": {State: peer.EditionOffered, Choice: edition.ChoiceAlways},
	} {
		if actual := describeEditions([]peer.EditionStatus{entry}); !strings.Contains(actual, expected) {
			t.Errorf("%+v: actual %q, expected %q", entry, actual, expected)
		}
	}
}

func TestSmallFilmWhoseOriginalIsReadyIsListedAsReplaced(t *testing.T) {
	files := []inventory.FileProgress{
		{Path: "Small/A.mp4", Original: "A.mkv", Preference: selection.PreferRemove}, {Path: "Small/B.mp4", Original: "B.mkv", Preference: selection.PreferRemove},
		{Path: "A.mkv", IsReady: true}, {Path: "B.mkv"},
	}
	if entries := buildLibraryPage(files, libraryQuery{Directory: "Small"}).Entries; entries[0].State != "replaced" || entries[1].State != "removed" {
		t.Errorf("actual states %q and %q, expected replaced and removed", entries[0].State, entries[1].State)
	}
}

func TestOpenChooserFollowsTheDownloadAndKeepsItsSelection(t *testing.T) {
	t.Parallel()
	var missingBytes atomic.Int64
	missingBytes.Store(9e6)
	routes := page.NewRoutes(assets, "index.html")
	for path, getValue := range map[string]func() any{
		"/api/status": func() any {
			response := listOutlookCases()[0].response
			response.Peer.Live.PlayerURL, response.PlayerPath = "/player/", "/player/"
			return response
		},
		"/api/library": func() any { return buildLibraryPage(nil, libraryQuery{}) },
		"/player/library/films": func() any {
			return map[string]any{"films": []any{}, "packs": []any{}, "film_count": 1, "missing_bytes": missingBytes.Load()}
		},
		"/api/film-choices": func() any {
			return filmChoices{[]library.Choice{{ID: "1", Title: "Moth", MissingBytes: missingBytes.Load()}}, new(int64(5e6))}
		},
	} {
		for _, method := range []string{"GET ", "POST "} {
			routes.HandleFunc(method+path, func(response http.ResponseWriter, _ *http.Request) { page.WriteJSON(response, getValue()) })
		}
	}
	server := httptest.NewServer(routes)
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#fit-list", "Moth9")
	missingBytes.Store(4e6)
	browser.WaitForText("#fit-list", "Moth4")
	browser.WaitUntil(`!document.querySelector("#fit-list input").checked`)
}
