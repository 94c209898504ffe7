//go:build unix

package nat

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// requestDestinations ignores errors, because a socket of one family refuses the other's option.
func requestDestinations(socket *net.UDPConn) {
	_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true)
}

func buildReplyControl(received []byte) []byte {
	var destination net.IP
	if message := new(ipv4.ControlMessage); message.Parse(received) == nil && message.Dst != nil {
		destination = message.Dst
	} else if message := new(ipv6.ControlMessage); message.Parse(received) == nil {
		destination = message.Dst
	}
	if destination.To4() != nil {
		return (&ipv4.ControlMessage{Src: destination}).Marshal()
	}
	return (&ipv6.ControlMessage{Src: destination}).Marshal()
}
