package host

import (
	"time"

	"golang.org/x/sys/unix"
)

// On macOS, CLOCK_MONOTONIC continues while the system sleeps.
func readTimeSinceBoot() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
		panic("host: clock_gettime: " + err.Error()) // Every kernel that Go supports has this clock.
	}
	return time.Duration(reading.Nano())
}

func readBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid") // It is empty after an error.
	return id
}
