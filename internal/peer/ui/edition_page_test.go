package ui

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/peer"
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
