//go:build race

package systemsim

import (
	"runtime"
	"testing"

	"pollen/internal/platform/host/hosttest"
)

// TestMain uses one core. In Go 1.26 all timers of a bubble share one context of the race
// detector, which crashes if two threads use it at once.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	hosttest.PrivateMarkers{M: m}.Run()
}
