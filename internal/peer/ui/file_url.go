package ui

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"pollen/internal/peer/playback"
)

// RequestReadiness asks the member with playerURL about the file at filePath, and returns the file's address too.
// With shouldPrepare it calls playback.Library.Prepare.
func RequestReadiness(ctx context.Context, playerURL, filePath string, shouldPrepare bool) (fileURL string, readiness playback.Readiness, err error) {
	method, baseURL := http.MethodGet, strings.TrimSuffix(playerURL, "/")
	if shouldPrepare {
		method = http.MethodPost
	}
	if err := CallPlayer(ctx, playerURL, method, (&url.URL{Path: playback.ReadinessPrefix + filePath}).EscapedPath()[1:], &readiness); err != nil {
		return "", readiness, err
	}
	return baseURL + readiness.File.URLPath(), readiness, nil
}
