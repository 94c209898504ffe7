package screens

import (
	"errors"
	"net"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// readNeighbor returns the router's entry in the ARP table, or nil. Linux empties the table when a link goes down.
func readNeighbor(attachment Attachment) (net.HardwareAddr, error) {
	neighbors, err := netlink.NeighList(attachment.InterfaceIndex, netlink.FAMILY_V4)
	for _, neighbor := range neighbors {
		if convertAddress(neighbor.IP) == attachment.Router && neighbor.State&(netlink.NUD_FAILED|netlink.NUD_INCOMPLETE) == 0 {
			return neighbor.HardwareAddr, nil
		}
	}
	if errors.Is(err, netlink.ErrDumpInterrupted) { // The caller reads again.
		return nil, nil
	}
	return nil, err
}

// bindToInterface has no effect before Linux 5.7, where the routing table chooses.
func bindToInterface(interfaceIndex int) func(_, _ string, conn syscall.RawConn) error {
	return func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(socket uintptr) {
			_ = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, interfaceIndex)
		})
	}
}
