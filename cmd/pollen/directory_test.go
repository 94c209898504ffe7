package main

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/platform/disk"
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
	if actual := directory.Catalog().Budget; actual != 1e6 && !errors.Is(applyErr, disk.ErrLocked) {
		t.Errorf("actual budget %d after Apply returned %v, expected 1000000 or ErrLocked", actual, applyErr)
	}
	requireNoError(t, directory.Apply()) // The command has released the lock.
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
	// Each command is interrupted between its checkpoint and its catalog.
	for range 2 {
		requireNoError(t, os.WriteFile(filepath.Join(path, "catalog"), signed, 0o644))
		output := runCommand(t, exitSuccess, "takedown", path, film, "--yes")
		if assertContains(t, output, "Takedown 1: 2 files"); strings.Contains(output, "Takedown 2") {
			t.Errorf("actual output %q, expected one takedown", output)
		}
	}
}
