package server

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// discardPackets has the kernel drop what arrives for listener.
func discardPackets(listener net.Listener) error {
	socket, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var filterErr error
	err = socket.Control(func(descriptor uintptr) {
		filterErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return errors.Join(err, filterErr)
}
