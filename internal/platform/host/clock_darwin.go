package host

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC continues while the system sleeps.
const suspendAwareClock = unix.CLOCK_MONOTONIC
