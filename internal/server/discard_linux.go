package server

import (
	"errors"
	"math"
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
		if unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll) != nil {
			filterErr = requireMaxHopLimit(int(descriptor))
		}
	})
	return errors.Join(err, filterErr)
}

// requireMaxHopLimit drops every packet that has passed a router or was sent with an ordinary hop
// limit. Unlike a filter on a TCP socket, it needs no capability on any kernel.
func requireMaxHopLimit(descriptor int) error {
	domain, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err == nil && domain == unix.AF_INET6 {
		err = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, math.MaxUint8)
	}
	return errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, math.MaxUint8))
}
