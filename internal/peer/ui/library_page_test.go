package ui

import (
	"context"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/page"
	"pollen/internal/platform/page/pagetest"
)

func TestPageListsTheFilesAfterATakedown(t *testing.T) {
	t.Parallel()
	var isTakenDown atomic.Bool
	routes := page.NewRoutes(assets, "index.html")
	routes.Handle("POST /api/status", adaptMethod(func(context.Context, struct{}) (any, error) {
		response := listOutlookCases()[0].response
		if isTakenDown.Load() { // The film was removed before, so no other count changes.
			response.Peer.TakenDownCount = 1
		}
		return response, nil
	}))
	routes.Handle("POST /api/library", adaptMethod(func(_ context.Context, query libraryQuery) (any, error) {
		return buildLibraryPage([]inventory.FileProgress{
			{Path: "Low Tide.mkv", Size: 10, Preference: selection.PreferRemove, IsTakenDown: isTakenDown.Load()},
			{Path: "Night Ferry.mkv", Size: 10, HeldBytes: 10, IsReady: true},
		}, query), nil
	}))
	server := httptest.NewServer(routes)
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#library li:first-child", "removed")
	isTakenDown.Store(true)
	for range 2 {
		browser.WaitForText("#library li:first-child", "taken down")
		browser.WaitForText("#library li:last-child", "ready")
		browser.WaitUntil(`document.querySelectorAll("#library li:first-child .actions button:not([hidden])").length === 0`)
		pagetest.Run(browser, chromedp.Reload())
	}
}

func TestEachStartHasANewToken(t *testing.T) {
	profileDirectory := t.TempDir()
	first, firstToken, err := listenForPage(profileDirectory, "", "")
	if err != nil {
		t.Fatal(err)
	}
	first.Close()
	if err := os.WriteFile(filepath.Join(profileDirectory, urlFileName), []byte("http://"+first.Addr().String()+"/#"+firstToken), 0o600); err != nil {
		t.Fatal(err)
	}
	second, secondToken, err := listenForPage(profileDirectory, "", "")
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	if secondToken == firstToken {
		t.Errorf("the start at %s has the token of the start at %s", second.Addr(), first.Addr())
	}
}
