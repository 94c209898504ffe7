package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls bypass the Go scheduler. The socket is non-blocking, so the scheduler has
// nothing to do, but every announced system call of an idle process wakes its monitor
// thread (journal/peer-cost.md). Only Linux has a stable system call interface.

func readSocket(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func writeSocket(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

func transferBytes(trap uintptr, descriptor int, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(trap, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// setLowWaterMark cannot fail on an open TCP socket.
func setLowWaterMark(descriptor, byteCount int) {
	value := int32(byteCount)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT,
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
