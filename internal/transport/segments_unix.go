//go:build unix

package transport

import (
	"golang.org/x/sys/unix"

	"pollen/internal/platform/host"
)

// setSystemSegments sets the maximum segment size that a socket announces. An error leaves the system's.
// macOS refuses a value above its default of 512 before a connection exists, but detects black holes itself.
func setSystemSegments(descriptor uintptr, isSmall bool) {
	byteCount := 0 // the default
	if isSmall {
		byteCount = host.SmallSegmentBytes
	}
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, byteCount)
}
