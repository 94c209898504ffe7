package screens

import (
	"net"
	"syscall"

	"golang.org/x/net/route"
	"golang.org/x/sys/unix"
)

// readNeighbor returns the router's entry in the ARP table, or nil.
func readNeighbor(attachment Attachment) (net.HardwareAddr, error) {
	table, err := route.FetchRIB(unix.AF_INET, unix.NET_RT_FLAGS, unix.RTF_LLINFO)
	if err != nil {
		return nil, err
	}
	messages, err := route.ParseRIB(unix.NET_RT_FLAGS, table)
	for _, message := range messages {
		entry, isRoute := message.(*route.RouteMessage)
		if !isRoute || entry.Index != attachment.InterfaceIndex || len(entry.Addrs) <= unix.RTAX_GATEWAY {
			continue
		}
		destination, isIPv4 := entry.Addrs[unix.RTAX_DST].(*route.Inet4Addr)
		if link, isLink := entry.Addrs[unix.RTAX_GATEWAY].(*route.LinkAddr); isIPv4 && isLink && destination.IP == attachment.Router.As4() {
			return link.Addr, nil
		}
	}
	return nil, err
}

func bindToInterface(interfaceIndex int) func(_, _ string, conn syscall.RawConn) error {
	return func(_, _ string, conn syscall.RawConn) error {
		// After a failure the routing table chooses.
		return conn.Control(func(socket uintptr) {
			_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_IP, unix.IP_BOUND_IF, interfaceIndex)
		})
	}
}
