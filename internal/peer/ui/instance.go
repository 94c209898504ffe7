package ui

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/page"
	"pollen/internal/platform/wait"
)

const (
	urlFileName      = "url"
	urlRetryInterval = time.Second
	// lockTimeout is longer than a member takes to finish its swaps and exit.
	lockTimeout       = time.Minute
	lockRetryInterval = 100 * time.Millisecond
	lockCheckInterval = 2 * time.Second
)

// lockProfile returns the profile's lock, or else the URL of the page of the process that keeps
// it. It asks an older build to quit, and waits for a process that is starting or quitting.
func lockProfile(ctx context.Context, config Config) (lock io.Closer, runningURL string, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for {
		lock, err = disk.LockDirectory(disk.OS{}, config.ProfileDirectory)
		if errors.Is(err, fs.ErrPermission) { // Docker creates a missing volume for root.
			return nil, "", fmt.Errorf("%w; give that directory, or a container's volume, to the user who runs Pollen", err)
		} else if err == nil {
			return renewProfileLock(lock, config.ProfileDirectory), "", nil
		} else if !errors.Is(err, disk.ErrLocked) {
			return nil, "", err
		}
		if running := readPageURL(config.ProfileDirectory); running != nil {
			var state desktopResponse
			switch err := (memberClient{baseURL: running}).callMethod(ctx, "desktop", nil, &state); {
			case errors.Is(err, errUnproven), state.Version.IsOlderThan(config.Desktop.Version):
				// An older build has no proof. If another program has the port, the token is that of a process that has ended.
				_ = memberClient{baseURL: running, skipsProof: true}.callMethod(ctx, "quit", nil, nil) // The next turn shows the result.
			case err == nil:
				return nil, running.String(), nil
			}
		}
		if !wait.Sleep(ctx, lockRetryInterval) {
			return nil, "", fmt.Errorf("another Pollen process uses the profile and does not answer; end it or restart the computer: %w", err)
		}
	}
}

// profileLock is taken again once its drive is back, since a new mount has lost it.
type profileLock struct {
	current     io.Closer
	stopRenewal func()
}

func renewProfileLock(first io.Closer, directory string) io.Closer {
	lock := &profileLock{current: first}
	lock.stopRenewal = wait.StartTask(context.Background(), func(ctx context.Context) {
		for wait.Sleep(ctx, lockCheckInterval) {
			if !disk.IsLockLost(lock.current) {
				continue
			}
			if renewed, err := disk.LockExistingDirectory(disk.OS{}, directory); err == nil {
				_ = lock.current.Close() // It excludes nobody.
				lock.current = renewed
			}
		}
	})
	return lock
}

func (l *profileLock) Close() error {
	l.stopRenewal()
	return l.current.Close()
}

// recordPageURL retries until stop is called, because no other process can reach this one without the file. The
// write fails on a full disk, and on Windows while another process reads the file.
func recordPageURL(config Config, url string) (stop func()) {
	writeURL := func() error {
		return disk.WriteFile(filepath.Join(config.ProfileDirectory, urlFileName), []byte(url), 0o600)
	}
	err := writeURL()
	if err == nil {
		return func() {}
	}
	config.Logger.Warn("starting Pollen again cannot reopen this page yet", "error", err)
	return wait.StartTask(context.Background(), func(ctx context.Context) {
		for wait.Sleep(ctx, urlRetryInterval) && writeURL() != nil {
		}
	})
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
