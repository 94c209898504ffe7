// Package host is what a node takes from the machine that it runs on: the file
// system, the network, the clocks and randomness.
//
// Intervals and timeouts use package time directly, because testing/synctest
// replaces that for a whole process. A Host has what differs between machines.
package host

import (
	"cmp"
	"math/rand/v2"
	"os"
	"time"

	"pollen/internal/platform/disk"
)

// DayVariable is the environment variable with which pollen-lab sets Host.DayLength.
const DayVariable = "POLLEN_DAY"

// Host is one machine. A nil field means the operating system's, so the zero value is
// the real machine. A Host and its fields are safe for concurrent use.
type Host struct {
	FileSystem disk.FS
	// VolatileFileSystem is emptied when the machine restarts.
	VolatileFileSystem disk.FS
	Network            Network
	Clock              Clock
	// BootID is the result of ReadBootID if Clock is set.
	BootID string
	// Entropy is for scheduling decisions. Keys and tokens use crypto/rand.
	Entropy rand.Source
	// Day is the result of DayLength if it is not zero.
	Day time.Duration
}

// Clock has the methods of the same names in Host.
type Clock interface {
	WallTime() time.Time
	LocalTime() time.Duration
}

// FS returns the file system.
func (h Host) FS() disk.FS { return cmp.Or[disk.FS](h.FileSystem, disk.OS{}) }

// WallTime returns the calendar time, which may be wrong and may step either way.
func (h Host) WallTime() time.Time {
	if h.Clock == nil {
		return time.Now()
	}
	return h.Clock.WallTime()
}

// LocalTime returns the time since boot. Unlike Go's monotonic clock it advances
// during suspend, and unlike the wall clock it cannot be set.
func (h Host) LocalTime() time.Duration {
	if h.Clock == nil {
		return readTimeSinceBoot()
	}
	return h.Clock.LocalTime()
}

// DayLength returns the period of members' habits if a test bed compresses time, and otherwise zero.
func (h Host) DayLength() time.Duration {
	length, _ := time.ParseDuration(os.Getenv(DayVariable)) // An error gives zero.
	return cmp.Or(h.Day, max(length, 0))
}

// ReadBootID returns an identifier that no other boot of any machine has, or "" if there is none.
// Readings of LocalTime with the same identifier are comparable.
func (h Host) ReadBootID() string {
	if h.Clock == nil {
		return readBootID()
	}
	return h.BootID
}

// Uint64 makes a Host a rand.Source.
func (h Host) Uint64() uint64 {
	if h.Entropy == nil {
		return rand.Uint64()
	}
	return h.Entropy.Uint64()
}

// NewRandom returns a generator for one owner. It is not safe for concurrent use.
func (h Host) NewRandom() *rand.Rand { return rand.New(rand.NewPCG(h.Uint64(), h.Uint64())) }

// RandomDuration returns a duration in [0, limit). limit must be positive.
func (h Host) RandomDuration(limit time.Duration) time.Duration {
	return time.Duration(rand.New(h).Int64N(int64(limit)))
}
