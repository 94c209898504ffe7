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
	"path"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/page"
	"pollen/internal/platform/wait"
)

const (
	urlFileName = "url"
	// lockTimeout is longer than a member takes to finish its swaps and exit.
	lockTimeout       = time.Minute
	lockRetryInterval = 100 * time.Millisecond
)

// lockProfile returns the profile's lock, or else the URL of the page of the process that keeps
// it. It asks an older build to quit, and waits for a process that is starting or quitting.
func lockProfile(ctx context.Context, config Config) (lock io.Closer, runningURL string, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for {
		if lock, err = disk.LockDirectory(disk.OS{}, config.ProfileDirectory); !errors.Is(err, disk.ErrLocked) {
			return lock, "", err
		}
		if running := readPageURL(config.ProfileDirectory); running != nil {
			var state desktopResponse
			code := callRunningProcess(ctx, running, "desktop", nil, &state)
			if code == http.StatusNotFound || state.Version.IsOlderThan(config.Desktop.Version) {
				callRunningProcess(ctx, running, "quit", nil, new(any))
			} else if code == http.StatusOK {
				return nil, running.String(), nil
			}
		}
		if !wait.Sleep(ctx, lockRetryInterval) {
			return nil, "", fmt.Errorf("another Pollen process uses the profile and does not answer; end it or restart the computer: %w", err)
		}
	}
}

// readPageURL returns the page's URL as of the last start, or nil. Its fragment is the token.
func readPageURL(profileDirectory string) *url.URL {
	text, _ := disk.ReadFile(disk.OS{}, filepath.Join(profileDirectory, urlFileName), maxProfileFileSize) // It is empty after a failure.
	parsed, err := url.Parse(string(text))
	if err != nil || !page.IsLoopback(parsed.Host) || parsed.Fragment == "" {
		return nil
	}
	return parsed
}

// callRunningProcess calls a method of the page's or the player's API. The status code is zero without a valid response.
func callRunningProcess(ctx context.Context, pageURL *url.URL, method string, input, output any) (statusCode int) {
	body, err := json.Marshal(input)
	if err != nil {
		return 0
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+pageURL.Host+path.Join("/", pageURL.Path, "api", method), bytes.NewReader(body))
	if err != nil {
		return 0
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+pageURL.Fragment)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && json.NewDecoder(io.LimitReader(response.Body, maxRequestSize)).Decode(output) != nil {
		return 0
	}
	return response.StatusCode
}
