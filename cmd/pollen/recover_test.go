package main

import (
	"testing"
	"time"

	"pollen/internal/operator"
)

func TestRecoveryUsesTheServersClockIfThatIsLater(t *testing.T) {
	t.Parallel()
	clock := new(offsetClock)
	clock.offset.Store(int64(48 * time.Hour))
	path := startServerWithClock(t, clock)
	runCommand(t, exitSuccess, "recover", path)
	directory, err := operator.Open(path)
	requireNoError(t, err)
	if actual := time.UnixMilli(int64(directory.Catalog().NextPackVersion())); time.Until(actual) < 47*time.Hour {
		t.Errorf("actual time of the recovery %v, expected that of the server", actual)
	}
}
