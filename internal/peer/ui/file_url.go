package ui

import (
	"bytes"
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

const memberRequestTimeout = 10 * time.Second

// RequestReadiness asks the member with playerURL about the file at filePath, and returns the file's address too.
// With shouldPrepare it calls playback.Library.Prepare.
func RequestReadiness(ctx context.Context, playerURL, filePath string, shouldPrepare bool) (fileURL string, readiness playback.Readiness, err error) {
	method, baseURL := http.MethodGet, strings.TrimSuffix(playerURL, "/")
	if shouldPrepare {
		method = http.MethodPost
	}
	if err := requestJSON(ctx, method, baseURL+(&url.URL{Path: playback.ReadinessPrefix + filePath}).EscapedPath(), "", nil, &readiness); err != nil {
		return "", readiness, err
	}
	return baseURL + readiness.File.URLPath(), readiness, nil
}

// requestJSON calls a running member. The text of a refusal becomes the error.
func requestJSON(ctx context.Context, method, location, token string, input, output any) error {
	ctx, cancel := context.WithTimeout(ctx, memberRequestTimeout)
	defer cancel()
	encoded, _ := json.Marshal(input) // Callers pass plain structs.
	request, err := http.NewRequestWithContext(ctx, method, location, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("ask the member: %w", err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxRequestSize))
	if response.StatusCode == http.StatusServiceUnavailable {
		return playback.ErrUnavailable
	}
	if err == nil && response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(body)))
	}
	if err := errors.Join(err, json.Unmarshal(body, output)); err != nil {
		return fmt.Errorf("read the member's answer: %w", err)
	}
	return nil
}
