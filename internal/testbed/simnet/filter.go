package simnet

import (
	"net/netip"

	"pollen/internal/platform/host"
)

const (
	ethernetHeaderBytes = 14
	// smallPayloadBytes leaves room for the timestamp option.
	smallPayloadBytes = host.SmallSegmentBytes - 12
)

// Filter is what a host's network drops without an ICMP error. The zero value passes everything.
type Filter struct {
	// UplinkMTU and DownlinkMTU, unless zero, are the sizes of the largest IP packets that pass.
	UplinkMTU, DownlinkMTU int
	DropsUDP               bool
	// DropsTCPData passes only the first few packets of a TCP connection between two members' ports, as
	// a middlebox that classifies traffic does. It spares the remote ports below firstEphemeralPort.
	DropsTCPData bool
	// OnlyRemotePort, unless zero, drops the packets for and from all other remote ports.
	OnlyRemotePort uint16
	// ResetsSYNs makes a NAT answer an unsolicited SYN with a reset.
	ResetsSYNs bool
}

// inspectedBytes is how much of a stream passes a Filter with DropsTCPData.
const inspectedBytes = 4 << 10

func (f Filter) dropsPacket(p *packet, isOutbound bool) bool {
	mtu, remote := f.DownlinkMTU, p.source
	if isOutbound {
		mtu, remote = f.UplinkMTU, p.target
	}
	switch {
	case mtu != 0 && p.measureLargestPacket() > mtu, f.OnlyRemotePort != 0 && remote.Port() != f.OnlyRemotePort:
		return true
	case p.isTCP:
		return f.DropsTCPData && isMemberPort(remote) && p.segment != nil && p.segment.getEndOffset() > inspectedBytes
	default:
		return f.DropsUDP
	}
}

func isMemberPort(address netip.AddrPort) bool { return address.Port() >= firstEphemeralPort }

// measureLargestPacket returns the size of the first IP packet of a burst.
func (p *packet) measureLargestPacket() int {
	if p.isTCP {
		return min(len(p.payload), p.segmentSize) + tcpHeaderBytes - ethernetHeaderBytes
	}
	return len(p.payload) + udpHeaderBytes - ethernetHeaderBytes
}

// resetUnsolicitedSYN takes a packet for which the NAT has no mapping. The router's answer is not counted.
func (h *Host) resetUnsolicitedSYN(received *packet) {
	sender := h.network.hostsByAddress[received.source.Addr()]
	if !h.config.Link.Filter.ResetsSYNs || !received.isTCP || received.kind != kindSYN || sender == nil {
		return
	}
	reset := &packet{source: received.target, target: received.source, packetCount: 1, isTCP: true, tcpHeader: tcpHeader{kind: kindReset, receiverID: received.senderID}}
	reset.arrival.run = func() { sender.receivePacket(reset) }
	h.network.scheduleEvent(&reset.arrival, h.config.Link.Delay+sender.config.Link.Delay)
}
