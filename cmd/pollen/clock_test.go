package main

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/takedown"
	"pollen/internal/platform/host"
	"pollen/internal/server"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/localswarm"
)

// offsetClock is ahead of this machine's by offset.
type offsetClock struct {
	host.Host
	offset atomic.Int64
	// stall delays every reading while it is locked.
	stall sync.RWMutex
}

func (c *offsetClock) WallTime() time.Time {
	c.stall.RLock()
	defer c.stall.RUnlock()
	return time.Now().Add(time.Duration(c.offset.Load()))
}

// startServerWithClock returns an operator directory whose server answers, and runs on clock.
func startServerWithClock(t *testing.T, clock host.Clock) (path string) {
	addresses, err := freeport.FindLoopbackAddresses(2)
	requireNoError(t, err)
	directory, err := operator.Init(filepath.Join(t.TempDir(), "festival"), operator.InitOptions{Budget: "20MB/s", Coordinators: addresses[:1], Origins: addresses[1:]})
	requireNoError(t, err)
	directory, err = operator.Open(directory.Path)
	requireNoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	process, err := server.Open(t.Context(), server.Config{Directory: directory, Logger: logger, Host: host.Host{Clock: clock}, Coordinator: &server.CoordinatorConfig{}})
	requireNoError(t, err)
	var running sync.WaitGroup
	running.Go(func() {
		if err := process.Run(t.Context(), nil); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	requireNoError(t, localswarm.WaitUntil(ctx, func() (bool, error) {
		replica := &catalogsync.Replica{Catalogs: directory.Catalogs, Logger: logger}
		err := replica.CatchUp(ctx, directory.ServerKey(), nil)
		return replica.ListResults()[0].Status != nil, err
	}))
	return directory.Path
}

func TestCommandsSignNoTimeThatTheServersReadDifferently(t *testing.T) {
	t.Parallel()
	clock := new(offsetClock)
	path, source := startServerWithClock(t, clock), writeSource(t, map[string]string{"Moth": "film", "trailer": "trailer"})
	formatTime := func(delay time.Duration) string { return time.Now().Add(delay).Format(time.RFC3339) }

	clock.offset.Store(int64(48 * time.Hour)) // This machine's clock is two days behind.
	for _, at := range []string{"2h", "3d", formatTime(time.Hour)} {
		assertContains(t, runCommand(t, exitFailure, "publish", path, source, "--embargo", "Moth", "--release-at", at), "clock")
	}
	runCommand(t, exitSuccess, "publish", path, source, "--embargo", "Moth")
	directory, err := operator.Open(path)
	requireNoError(t, err)
	if header := directory.Catalog().Manifest; time.Until(header.Published) < 47*time.Hour || header.Deadline.Sub(header.Published) != defaultDeadline {
		t.Errorf("actual times %v and %v, expected them to follow the server's clock", header.Published, header.Deadline)
	}
	for _, at := range []string{"2h", formatTime(time.Hour)} {
		assertContains(t, runCommand(t, exitFailure, "release", path, "1", "--at", at), "clock")
		assertContains(t, runCommand(t, exitFailure, "takedown", path, "trailer", "--at", at, "--yes"), "clock")
	}
	runCommand(t, exitSuccess, "release", path, "1", "--hold")
	runCommand(t, exitSuccess, "takedown", path, "trailer", "--at", formatTime(49*time.Hour), "--yes")

	clock.offset.Store(int64(50 * time.Hour)) // The takedown applies, so it must not take in a new trailer.
	assertContains(t, runCommand(t, exitFailure, "publish", path, writeSource(t, map[string]string{"Moth": "film", "trailer": "new"})), "takedown 1")
}

func TestTakedownListNamesADisagreementOfTheClocks(t *testing.T) {
	t.Parallel()
	for _, serverOffset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		clock := new(offsetClock)
		clock.offset.Store(int64(serverOffset))
		path := startServerWithClock(t, clock)
		runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film", "trailer": "trailer"}))
		directory, err := operator.Open(path)
		requireNoError(t, err)
		plan, err := takedown.NewPlan(directory, []string{"Moth"})
		requireNoError(t, err)
		requireNoError(t, takedown.Add(directory, plan, time.Now().Add(serverOffset/2)))

		output := runCommand(t, exitSuccess, "takedown", path)
		assertContains(t, output, "in effect from")
		assertContains(t, output, "unclear whether takedown 1 applies")
	}
}

func TestCorrectionIsRefusedWhileTheClocksDisagreeOnItsDeadline(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{{-48 * time.Hour, -48 * time.Hour}, {0, 48 * time.Hour}} {
		clock := new(offsetClock)
		clock.offset.Store(int64(offsets[0]))
		path, correction := startServerWithClock(t, clock), writeSource(t, map[string]string{"Moth": "film", "trailer": "trailer"})
		runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film"}))
		clock.offset.Store(int64(offsets[1])) // The default deadline has passed by exactly one clock.
		assertContains(t, runCommand(t, exitFailure, "publish", path, correction), "set the clocks")
		clock.offset.Store(int64(offsets[1] / 48))
		runCommand(t, exitSuccess, "publish", path, correction)
		clock.offset.Store(int64(offsets[1]))
		runCommand(t, exitSuccess, "publish", path, correction, "--deadline", "1h")
	}
}

func TestCorrectionWaitsForTheClockOfASlowServer(t *testing.T) {
	t.Parallel()
	clock := new(offsetClock)
	path := startServerWithClock(t, clock)
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film"}))
	clock.offset.Store(int64(48 * time.Hour))
	clock.stall.Lock()
	time.AfterFunc(3*time.Second, clock.stall.Unlock)
	assertContains(t, runCommand(t, exitFailure, "publish", path, writeSource(t, map[string]string{"Moth": "film", "trailer": "trailer"})), "set the clocks")
}
