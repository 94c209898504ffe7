package sendqueue

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func waitForSystemSocket(socket syscall.Conn, byteCount int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	isWaiting, previousMark := false, 0
	err = raw.Write(func(descriptor uintptr) (isDone bool) {
		if !isWaiting {
			unsentBytes, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQNSD) // The next write reports a failure.
			if int(unsentBytes) < byteCount {
				return true
			}
			previousMark, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT) // Setting it then fails too.
			// A poll reports the socket as writable below half of the mark.
			isWaiting, optionErr = true, setLowWaterMark(descriptor, 2*byteCount)
		}
		return optionErr != nil || isWritable(descriptor)
	})
	if isWaiting && optionErr == nil {
		_ = raw.Control(func(descriptor uintptr) { optionErr = setLowWaterMark(descriptor, previousMark) }) // It fails only on a closed socket.
	}
	return errors.Join(err, optionErr)
}

// isWritable is also true for a failed socket. A false result makes the kernel
// notify the runtime's poller of the next change.
func isWritable(descriptor uintptr) bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return readyCount != 0
		}
	}
}

// setLowWaterMark sets TCP_NOTSENT_LOWAT. A byteCount of 0 restores the system's default.
func setLowWaterMark(descriptor uintptr, byteCount int) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}

func countSystemUnacknowledged(socket syscall.Conn) int {
	var byteCount uint32
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ) }) // Both fail only on a closed socket.
	}
	return int(byteCount)
}
