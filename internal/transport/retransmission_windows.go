package transport

import (
	"time"

	"golang.org/x/sys/windows"
)

func setSystemRetransmissionLimit(descriptor uintptr, limit time.Duration) error {
	return windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_TCP, windows.TCP_MAXRT, int(limit.Seconds()))
}
