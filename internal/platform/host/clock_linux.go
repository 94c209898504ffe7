package host

import (
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readTimeSinceBoot avoids unix.ClockGettime, which wakes the Go monitor thread of an idle process.
func readTimeSinceBoot() time.Duration {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic("host: clock_gettime: " + errno.Error()) // Every kernel that Go supports has this clock.
	}
	return time.Duration(reading.Nano())
}

func readBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // It is empty after an error.
	return strings.TrimSpace(string(id))
}
