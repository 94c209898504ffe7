package host

import (
	"time"

	"golang.org/x/sys/windows"
)

// readTimeSinceBoot returns the time since boot from GetTickCount64, which includes
// sleep and hibernation and never steps.
func readTimeSinceBoot() time.Duration { return windows.DurationSinceBoot() }

// readBootID returns no identifier, because the boot counter of Windows repeats between machines.
func readBootID() string { return "" }
