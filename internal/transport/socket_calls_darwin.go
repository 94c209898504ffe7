package transport

import "golang.org/x/sys/unix"

func readSocket(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }

func writeSocket(descriptor int, data []byte) (int, error) { return unix.Write(descriptor, data) }

// setLowWaterMark fails only once the connection has ended, when no read waits any more.
func setLowWaterMark(descriptor, byteCount int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
}
