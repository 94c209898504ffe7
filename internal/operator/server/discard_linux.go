package server

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/host"
	"pollen/internal/transport"
)

// discardPackets holds the TCP and UDP port of address, and drops what arrives there, until
// release is called. At a closed port the kernel would answer every attempt of every member.
// It does nothing on a simulated network.
func discardPackets(machine host.Host, address string) (release func(), err error) {
	if machine.Network != nil {
		return func() {}, nil
	}
	listener, udp, err := transport.SystemNetwork{}.Listen(address)
	if err != nil {
		return func() {}, err
	}
	release = func() { _, _ = listener.Close(), udp.Close() } // Nothing was written.
	socket, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return release, err
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var filterErr error
	err = socket.Control(func(descriptor uintptr) {
		filterErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return release, errors.Join(err, filterErr)
}
