package transport

import "golang.org/x/sys/unix"

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return unix.Read(int(descriptor), buffer)
}

// setLowWaterMark fails only once the connection has ended, when no read waits any more.
func setLowWaterMark(descriptor uintptr, byteCount int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
}
