package ui

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"pollen/internal/peer/playback"
)

const readinessRequestTimeout = 10 * time.Second

// RequestReadiness asks the member with playerURL about the file at filePath, and returns the file's address too.
// With shouldPrepare it calls playback.Library.Prepare.
func RequestReadiness(ctx context.Context, playerURL, filePath string, shouldPrepare bool) (fileURL string, readiness playback.Readiness, err error) {
	ctx, cancel := context.WithTimeout(ctx, readinessRequestTimeout)
	defer cancel()
	method, baseURL := http.MethodGet, strings.TrimSuffix(playerURL, "/")
	if shouldPrepare {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, baseURL+(&url.URL{Path: playback.ReadinessPrefix + filePath}).EscapedPath(), nil)
	if err != nil {
		return "", readiness, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", readiness, fmt.Errorf("ask the member: %w", err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxRequestSize))
	if err == nil && response.StatusCode != http.StatusOK {
		return "", readiness, errors.New(strings.TrimSpace(string(body)))
	}
	if err := errors.Join(err, json.Unmarshal(body, &readiness)); err != nil {
		return "", readiness, fmt.Errorf("read the member's answer: %w", err)
	}
	return baseURL + readiness.File.URLPath(), readiness, nil
}
