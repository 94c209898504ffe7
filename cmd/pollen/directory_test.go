package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/publish"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/server"
	"pollen/internal/testbed/freeport"
)

// initWithSilentServer returns an operator directory whose only server is listener.
func initWithSilentServer(t *testing.T) (path string, listener net.Listener) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	path = filepath.Join(t.TempDir(), "festival")
	_, err = operator.Init(path, operator.InitOptions{Budget: "20MB/s", Coordinators: []string{listener.Addr().String()}, Origins: findServerAddresses(t)[:1]})
	requireNoError(t, err)
	return path, listener
}

// runWhileWaiting starts pollen with arguments, and calls action when that has read the directory and dials listener.
func runWhileWaiting(t *testing.T, listener net.Listener, action func(), arguments ...string) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if connection, err := listener.Accept(); err == nil {
			action()
			listener.Close()
			connection.Close()
		}
	}()
	defer func() { listener.Close(); <-done }()
	runCommand(t, exitSuccess, arguments...)
}

func TestCommandNeverUndoesAConcurrentApply(t *testing.T) {
	t.Parallel()
	path, listener := initWithSilentServer(t)
	configPath := filepath.Join(path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, err)
	var applyErr error
	runWhileWaiting(t, listener, func() {
		var directory *operator.Directory
		if applyErr = os.WriteFile(configPath, bytes.ReplaceAll(text, []byte("20MB/s"), []byte("1MB/s")), 0o644); applyErr == nil {
			directory, applyErr = operator.Open(path)
		}
		if applyErr == nil {
			applyErr = directory.Apply()
		}
	}, "invite", path, "--count", "1")
	directory, err := operator.Open(path)
	requireNoError(t, err)
	if actual := directory.Catalog().Budget; actual != 1e6 || applyErr != nil {
		t.Errorf("actual budget %d after Apply returned %v, expected 1000000", actual, applyErr)
	}
}

func TestTakedownCoversAnInterruptedCorrection(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e5, 1)
	swarm.Server.Stop()
	path, film := swarm.Operator.Path, "Low Tide/film.mp4"
	signed, err := os.ReadFile(filepath.Join(path, "catalog"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, film), []byte("new cut"), 0o644))
	swarm.publishSource()
	// Each command is interrupted between its entry and the catalog file.
	for range 2 {
		requireNoError(t, os.WriteFile(filepath.Join(path, "catalog"), signed, 0o644))
		output := runCommand(t, exitSuccess, "takedown", path, film, "--yes")
		if assertContains(t, output, "Takedown 1: 2 files"); strings.Contains(output, "Takedown 2") {
			t.Errorf("actual output %q, expected one takedown", output)
		}
	}
}

func TestHoldFailsIfTheKeyIsReleasedMeanwhile(t *testing.T) {
	t.Parallel()
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	addresses, err := freeport.FindLoopbackAddresses(1)
	requireNoError(t, errors.Join(listenErr, err))
	defer listener.Close()
	path, source := filepath.Join(t.TempDir(), "festival"), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(source, "film"), []byte("contents"), 0o644))
	directory, err := operator.Init(path, operator.InitOptions{Budget: "20MB/s", Coordinators: []string{listener.Addr().String()}, Origins: addresses})
	requireNoError(t, err)
	_, err = publish.Pack(t.Context(), directory, publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: time.Now().Add(time.Hour)}, source, manifest.BuildOptions{})
	requireNoError(t, err)
	origin := startOriginInCopy(t, path)
	go func() { // The command dials once to catch up, and once to deliver the hold.
		if connection, err := listener.Accept(); err == nil {
			time.Sleep(200 * time.Millisecond) // If the origin has not answered by then, the command fails earlier.
			if err := keyrelease.EndEmbargo(origin, 1); err != nil {
				t.Error(err)
			}
			listener.Close()
			connection.Close()
		}
	}()
	assertContains(t, runCommand(t, exitFailure, "release", path, "1", "--hold"), "cannot be recalled")
}

func TestCorrectionReachesAnotherOriginWithItsPackRecord(t *testing.T) {
	t.Parallel()
	path, source := filepath.Join(t.TempDir(), "festival"), t.TempDir()
	addresses, err := freeport.FindLoopbackAddresses(2)
	requireNoError(t, err)
	_, err = operator.Init(path, operator.InitOptions{Budget: "1copy/1s", Coordinators: addresses[:1], Origins: addresses[1:2]})
	requireNoError(t, err)
	publish := func(size int) {
		requireNoError(t, os.WriteFile(filepath.Join(source, "film"), make([]byte, size), 0o644))
		runCommand(t, exitSuccess, "publish", path, source, "--yes")
	}
	publish(1_000_000)
	origin := startOriginInCopy(t, path)
	publish(999_000)
	if _, err := origin.OpenSource(origin.Catalog().Manifest); origin.Catalog().PackVersion() != 2 || err != nil {
		t.Errorf("the origin has %s and the error %v, expected version 2 and its files", origin.Catalog().Describe(), err)
	}
}

func TestAddedOriginAwaitsOnlyAnOriginThatMayUseItsFormerShare(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isPublished, isRunning bool
		expectedShare          float64
	}{"no pack": {false, false, 0.5}, "confirmed": {true, true, 0.5}, "silent": {true, false, 0}} {
		t.Run(name, func(t *testing.T) {
			path, source := filepath.Join(t.TempDir(), "festival"), t.TempDir()
			addresses, err := freeport.FindLoopbackAddresses(3)
			requireNoError(t, err)
			_, err = operator.Init(path, operator.InitOptions{Budget: "1MB/s", Coordinators: addresses[:1], Origins: addresses[1:2]})
			requireNoError(t, err)
			if test.isPublished {
				requireNoError(t, os.WriteFile(filepath.Join(source, "film"), []byte("contents"), 0o644))
				runCommand(t, exitSuccess, "publish", path, source, "--yes")
			}
			if test.isRunning {
				startOriginInCopy(t, path)
			}
			settings := fmt.Sprintf("budget = '1MB/s'\ncoordinators = [%q]\norigins = [{address = %q, share = 0.5}, {address = %q, share = 0.5}]\n", addresses[0], addresses[1], addresses[2])
			requireNoError(t, os.WriteFile(filepath.Join(path, operator.ConfigFileName), []byte(settings), 0o644))
			runCommand(t, exitSuccess, "apply", path)
			directory, err := operator.Open(path)
			requireNoError(t, err)
			if actual, awaited := directory.Catalog().FindUsableShare(addresses[2], nil); actual != test.expectedShare {
				t.Errorf("actual share %v until %v confirm, expected %v", actual, awaited, test.expectedShare)
			}
		})
	}
}

// startOriginInCopy runs the first origin from a copy of the operator directory at path, which it returns once the origin listens.
func startOriginInCopy(t *testing.T, path string) *operator.Directory {
	copyPath := t.TempDir()
	requireNoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	directory, err := operator.Open(copyPath)
	requireNoError(t, err)
	process, err := server.Open(t.Context(), server.Config{Directory: directory, Origin: &server.OriginConfig{}, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	t.Cleanup(wait.StartTask(t.Context(), func(ctx context.Context) {
		if err := process.Run(ctx, nil); err != nil {
			t.Error(err)
		}
	}))
	waittest.Until(t, "the origin listens", func() bool { return process.Status().Origin.Rate > 0 })
	return directory
}
