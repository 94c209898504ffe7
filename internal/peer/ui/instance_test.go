package ui

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"pollen/internal/peer/desktop"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait/waittest"
)

// startBuild returns the URL that a build shows, and a channel that is closed when it has exited.
func startBuild(t *testing.T, profile string, version buildversion.Version) (url string, exited <-chan struct{}) {
	urls, done := make(chan string, 1), make(chan struct{})
	go func() {
		defer close(done)
		defer close(urls)
		err := Run(t.Context(), Config{
			ProfileDirectory: profile, Desktop: desktop.Program{ProfileDirectory: profile, Version: version},
			OnReady: func(url string) { urls <- url }, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { <-done })
	return <-urls, done
}

// callRunningProcess returns the status of a call without the proof, or zero without an answer.
func callRunningProcess(ctx context.Context, pageURL *url.URL, method string, input, output any) (statusCode int) {
	err := memberClient{baseURL: pageURL, skipsProof: true}.callMethod(ctx, method, input, output)
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal {
		return refusal.statusCode
	} else if err != nil {
		return 0
	}
	return http.StatusOK
}

func checkRunningVersion(t *testing.T, profile string, expected buildversion.Version) {
	t.Helper()
	var actual desktopResponse
	if code := callRunningProcess(t.Context(), readPageURL(profile), "desktop", nil, &actual); actual.Version != expected {
		t.Errorf("actual version %q with status %d, expected %q", actual.Version, code, expected)
	}
}

func TestOnlyANewerBuildTakesOver(t *testing.T) {
	profile := t.TempDir()
	expectedURL, firstExited := startBuild(t, profile, "1.1")
	for _, version := range []buildversion.Version{"1.0", "1.1", "development"} {
		if actual, _ := startBuild(t, profile, version); actual != expectedURL {
			t.Errorf("build %s: actual URL %s, expected that of the open page, %s", version, actual, expectedURL)
		}
		checkRunningVersion(t, profile, "1.1")
	}
	former := readPageURL(profile)
	actual, _ := startBuild(t, profile, "1.2")
	if current := readPageURL(profile); actual != current.String() || current.Host != former.Host {
		t.Errorf("build 1.2: actual URL %s, expected the stored one, %s, on the port of %s", actual, current, former)
	}
	checkRunningVersion(t, profile, "1.2")
	if code := callRunningProcess(t.Context(), former, "desktop", nil, new(any)); code != http.StatusForbidden {
		t.Errorf("actual status %d for the token of the earlier start, expected %d", code, http.StatusForbidden)
	}
	<-firstExited
}

func TestPageURLIsRecordedOnceItCanBeWritten(t *testing.T) {
	profile := t.TempDir()
	path := filepath.Join(profile, urlFileName)
	var removeObstacle func() error
	if runtime.GOOS == "windows" { // Windows replaces no file that another process is reading, as "pollen open" does.
		_ = os.WriteFile(path, nil, 0o600)
		reader, _ := disk.OS{}.OpenFile(path, os.O_RDONLY, 0)
		removeObstacle = reader.Close
	} else {
		_ = os.Mkdir(path+".tmp", 0o700)
		removeObstacle = func() error { return os.Remove(path + ".tmp") }
	}
	expected, _ := startBuild(t, profile, "1.0")
	if actual := readPageURL(profile); actual != nil || removeObstacle() != nil {
		t.Fatalf("actual URL %v, expected an obstacle to its write", actual)
	}
	waittest.Within(t, time.Minute, "the URL is recorded", func() bool { return fmt.Sprint(readPageURL(profile)) == expected })
}

func TestStartDirectlyAfterQuitKeepsRunning(t *testing.T) {
	profile := t.TempDir()
	for range 20 {
		startBuild(t, profile, "1.0")
		checkRunningVersion(t, profile, "1.0")
		callRunningProcess(t.Context(), readPageURL(profile), "quit", nil, new(any))
	}
}

func TestProcessThatHasConfirmedAQuitIsNotRunning(t *testing.T) {
	profile := t.TempDir()
	config := Config{ProfileDirectory: profile, Desktop: desktop.Program{ProfileDirectory: profile}, Logger: slog.New(slog.DiscardHandler)}
	member, err := newSupervisor(config)
	if err != nil {
		t.Fatal(err)
	}
	// This server outlasts the quit, as the real one does for a moment.
	server := httptest.NewServer(newHandler(&api{config: config, member: member, stop: func() {}}, "token"))
	defer server.Close()
	pageURL := &url.URL{Host: server.Listener.Addr().String(), Fragment: "token"}
	isRunning := func() bool {
		return callRunningProcess(t.Context(), pageURL, "desktop", nil, new(any)) == http.StatusOK
	}
	wasRunning := isRunning()
	callRunningProcess(t.Context(), pageURL, "quit", nil, new(any))
	if actual := isRunning(); !wasRunning || actual {
		t.Errorf("running before and after the quit: actual %t and %t, expected true and false", wasRunning, actual)
	}
}

func TestBuildWithoutAVersionMethodIsOlder(t *testing.T) {
	profile := t.TempDir()
	lock, err := disk.LockDirectory(disk.OS{}, profile)
	if err != nil {
		t.Fatal(err)
	}
	methods, unlock := http.NewServeMux(), sync.OnceValue(lock.Close)
	methods.HandleFunc("/api/quit", func(http.ResponseWriter, *http.Request) { _ = unlock() })
	server := httptest.NewServer(methods)
	defer server.Close()
	if err := os.WriteFile(filepath.Join(profile, urlFileName), []byte(server.URL+"/#token"), 0o600); err != nil {
		t.Fatal(err)
	}
	startBuild(t, profile, "1.0")
	checkRunningVersion(t, profile, "1.0")
}
