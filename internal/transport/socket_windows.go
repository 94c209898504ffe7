package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/windows"
)

// configureSocket prepares a socket that uses the listening port.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = windows.SetsockoptInt(windows.Handle(descriptor), windows.SOL_SOCKET, windows.SO_REUSEADDR, 1)
	})
	return errors.Join(err, optionErr)
}

// readSocket waits for input and sets unread. A pending receive needs its buffer during the wait.
func (s *batchSocket) readSocket() error {
	buffer := s.borrowBuffer()
	count, err := s.Conn.Read(buffer)
	s.setUnread(buffer[:count])
	return err
}

// checkPortIsFree binds address without SO_REUSEADDR, with which Windows would let the
// listener take the port from another program.
func checkPortIsFree(address string) error {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// isSharingRefused reports whether a dial failed because the system does not let it bind the
// listening port. That holds for Wine 8, and for an excluded port range on some versions of Windows.
func isSharingRefused(err error) bool {
	call, ok := errors.AsType[*os.SyscallError](err)
	return ok && call.Syscall == "bind" && errors.Is(call, windows.WSAEACCES)
}

// IsRefused reports whether a dial failed because no process has the port. Only a simulated network returns ECONNREFUSED.
func IsRefused(err error) bool {
	return errors.Is(err, windows.WSAECONNREFUSED) || errors.Is(err, syscall.ECONNREFUSED)
}

// isHostUnreachable reports whether an ICMP error has answered the SYN of a dial.
func isHostUnreachable(err error) bool { return errors.Is(err, windows.WSAEHOSTUNREACH) }

// isPortConflict reports whether a dial failed because another connection, which may be in
// TIME_WAIT, has the same source and destination. A simulated network returns EADDRNOTAVAIL.
func isPortConflict(err error) bool {
	return errors.Is(err, windows.WSAEADDRINUSE) || errors.Is(err, windows.ERROR_DUP_NAME) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

// setLowWaterMark does nothing. Winsock has no SO_RCVLOWAT, but it holds a pending receive
// until the buffer is full or a segment has PSH set, as the last one of a write does.
func setLowWaterMark(uintptr, int) {}
