package nat

import (
	"net"

	"golang.org/x/sys/windows"
)

// requestDestinations ignores errors, because a socket of one family refuses the other's option.
func requestDestinations(socket *net.UDPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(handle uintptr) {
			_ = windows.SetsockoptInt(windows.Handle(handle), windows.IPPROTO_IP, windows.IP_PKTINFO, 1)
			_ = windows.SetsockoptInt(windows.Handle(handle), windows.IPPROTO_IPV6, windows.IPV6_PKTINFO, 1)
		})
	}
}

// buildReplyControl relies on WSASendMsg taking its source address in the structure in which WSARecvMsg reports the destination.
func buildReplyControl(received []byte) []byte { return received }
