package ui

import (
	"context"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/platform/page"
	"pollen/internal/platform/page/pagetest"
)

func TestPageDeletesTheCopiesThatItNames(t *testing.T) {
	t.Parallel()
	copies := []string{"saved/<b>film</b>.mkv"}
	absent := []string{"/media/<b>usb</b>"}
	var isDeleted, isForgotten atomic.Bool
	routes := page.NewRoutes(assets, "index.html")
	routes.Handle("POST /api/status", adaptMethod(func(context.Context, struct{}) (any, error) {
		response := listOutlookCases()[0].response
		if response.Peer.TakenDownCount = 1; !isDeleted.Load() {
			response.Peer.TakenDownCopies, response.Peer.IsTakedownPending = copies, true
		}
		if !isForgotten.Load() {
			response.Peer.AbsentDirectories, response.Peer.IsTakedownPending = absent, true
		}
		response.Outlook.Takedown = describeTakedown(response.Peer)
		return response, nil
	}))
	routes.Handle("POST /api/library", adaptMethod(func(_ context.Context, query libraryQuery) (any, error) { return buildLibraryPage(nil, query), nil }))
	routes.Handle("POST /api/delete-copies", adaptMethod(func(_ context.Context, request deleteCopiesRequest) (any, error) {
		isDeleted.Store(slices.Equal(request.Paths, copies))
		return nil, nil
	}))
	routes.Handle("POST /api/forget-directories", adaptMethod(func(_ context.Context, request deleteCopiesRequest) (any, error) {
		isForgotten.Store(slices.Equal(request.Paths, absent))
		return nil, nil
	}))
	server := httptest.NewServer(routes)
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#takedown", copies[0])
	pagetest.Run(browser, chromedp.Click("#delete-copies"))
	browser.WaitForText("#takedown", absent[0])
	pagetest.Run(browser, chromedp.Click("#forget-directories"))
	browser.WaitForText("#takedown", "has deleted")
	browser.WaitUntil(`document.getElementById("takedown-actions").hidden`)
}
