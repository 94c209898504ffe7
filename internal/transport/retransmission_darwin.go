package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setSystemRetransmissionLimit(descriptor uintptr, limit time.Duration) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit.Seconds()))
}
