// Package hosttest provides clocks and a directory of markers for a host.Host in tests.
package hosttest

import (
	"sync/atomic"
	"time"
)

// LocalClock is a host.Clock with the local time that the function returns.
type LocalClock func() time.Duration

// WallTime implements host.Clock.
func (LocalClock) WallTime() time.Time { return time.Now() }

// LocalTime implements host.Clock.
func (read LocalClock) LocalTime() time.Duration { return read() }

// SteppedClock is a host.Clock that follows time.Now, and so testing/synctest, plus
// its steps. The zero value is ready for concurrent use.
type SteppedClock struct{ wallOffset, localOffset atomic.Int64 }

// WallTime implements host.Clock.
func (c *SteppedClock) WallTime() time.Time {
	return time.Now().Add(time.Duration(c.wallOffset.Load()))
}

// LocalTime implements host.Clock.
func (c *SteppedClock) LocalTime() time.Duration {
	return time.Duration(time.Now().UnixNano() + c.localOffset.Load())
}

// StepWallTime adds step to the wall clock, as a user or a time service does.
func (c *SteppedClock) StepWallTime(step time.Duration) { c.wallOffset.Add(int64(step)) }

// StepLocalTime adds step to the local time. A reboot and a paused virtual machine lose time.
func (c *SteppedClock) StepLocalTime(step time.Duration) { c.localOffset.Add(int64(step)) }
