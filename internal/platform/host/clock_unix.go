//go:build linux || darwin

package host

import (
	"time"

	"golang.org/x/sys/unix"
)

func readTimeSinceBoot() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(suspendAwareClock, &reading); err != nil {
		panic("host: clock_gettime: " + err.Error()) // Every kernel that Go supports has this clock.
	}
	return time.Duration(reading.Nano())
}
