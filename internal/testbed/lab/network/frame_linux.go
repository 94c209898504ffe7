package network

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// The layout of struct virtio_net_hdr, whose fields have the machine's byte order.
const (
	virtioFlagsOffset         = 0
	virtioGSOTypeOffset       = 1
	virtioHeaderLengthOffset  = 2
	virtioSegmentSizeOffset   = 4
	virtioChecksumStartOffset = 6
	virtioChecksumFieldOffset = 8
	virtioHeaderSize          = 10

	virtioNeedsChecksum = 1
)

const (
	ipv6HeaderSize = 40
	udpHeaderSize  = 8

	protocolTCP, protocolUDP             = 6, 17
	tcpChecksumOffset, udpChecksumOffset = 16, 6
	tcpFlagsOffset                       = 13
	tcpFIN, tcpPSH, tcpCWR               = 0x01, 0x08, 0x80
)

// frame is the unit that crosses a TUN device: a virtio header and an IP packet.
// With segmentation offload the packet is a batch of TCP segments or UDP
// datagrams that share one set of headers. Frames come from the kernel and are well-formed.
type frame []byte

func (f frame) isIPv6() bool { return f[virtioHeaderSize]>>4 == 6 }

// parseIPHeader returns the source and destination address as one slice.
func (f frame) parseIPHeader() (addresses []byte, protocol byte, transport []byte) {
	packet := f[virtioHeaderSize:]
	if f.isIPv6() {
		return packet[8:ipv6HeaderSize], packet[6], packet[ipv6HeaderSize:]
	}
	return packet[12:20], packet[9], packet[4*int(packet[0]&0xf):]
}

func (f frame) getEndpoints() (source, destination netip.AddrPort) {
	addresses, _, transport := f.parseIPHeader()
	var ports [4]byte // the last fragment of a datagram can be shorter
	copy(ports[:], transport)
	sourceAddress, _ := netip.AddrFromSlice(addresses[:len(addresses)/2])
	destinationAddress, _ := netip.AddrFromSlice(addresses[len(addresses)/2:])
	return netip.AddrPortFrom(sourceAddress, binary.BigEndian.Uint16(ports[:])),
		netip.AddrPortFrom(destinationAddress, binary.BigEndian.Uint16(ports[2:]))
}

// parseBatch must be called only on a frame with segmentation offload.
func (f frame) parseBatch() (headers, payload []byte, segmentSize int) {
	_, protocol, transport := f.parseIPHeader()
	payload = transport[udpHeaderSize:]
	if protocol == protocolTCP {
		payload = transport[4*int(transport[12]>>4):]
	}
	return f[:len(f)-len(payload)], payload, int(binary.NativeEndian.Uint16(f[virtioSegmentSizeOffset:]))
}

// countSegments returns the number of packets that the frame would be on a wire.
func (f frame) countSegments() int {
	if f[virtioGSOTypeOffset] == 0 {
		return 1
	}
	_, payload, segmentSize := f.parseBatch()
	return max(1, (len(payload)+segmentSize-1)/segmentSize)
}

// copySegments returns a frame, allocated from pool, with the segments [first, end) of f.
func (f frame) copySegments(first, end int, pool *framePool) frame {
	isFirst, isLast := first == 0, end == f.countSegments()
	if isFirst && isLast {
		return append(pool.allocateFrame(len(f)), f...)
	}
	headers, payload, segmentSize := f.parseBatch()
	payload = payload[first*segmentSize : min(end*segmentSize, len(payload))]
	part := append(append(pool.allocateFrame(len(headers)+len(payload)), headers...), payload...)
	binary.NativeEndian.PutUint16(part[virtioHeaderLengthOffset:], uint16(len(headers)-virtioHeaderSize))
	if end-first == 1 {
		part[virtioGSOTypeOffset] = 0
	}
	part.updateIPLength()
	_, protocol, transport := part.parseIPHeader()
	if protocol == protocolUDP {
		binary.BigEndian.PutUint16(transport[4:], uint16(len(transport)))
		part.offloadChecksum(udpChecksumOffset)
		return part
	}
	sequenceNumber := transport[4:]
	binary.BigEndian.PutUint32(sequenceNumber, binary.BigEndian.Uint32(sequenceNumber)+uint32(first*segmentSize))
	if !isFirst {
		transport[tcpFlagsOffset] &^= tcpCWR
	}
	if !isLast {
		transport[tcpFlagsOffset] &^= tcpFIN | tcpPSH
	}
	part.offloadChecksum(tcpChecksumOffset)
	return part
}

// updateIPLength writes the frame's length into its IP header.
func (f frame) updateIPLength() {
	packet := f[virtioHeaderSize:]
	_, _, transport := f.parseIPHeader()
	if f.isIPv6() {
		binary.BigEndian.PutUint16(packet[4:], uint16(len(transport)))
		return
	}
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
	checksum := packet[10:12]
	clear(checksum)
	binary.BigEndian.PutUint16(checksum, ^sumWords(packet[:len(packet)-len(transport)], 0))
}

// offloadChecksum stores the sum of the pseudo-header at fieldOffset in the
// transport header, and leaves the rest of the checksum to the kernel.
func (f frame) offloadChecksum(fieldOffset uint16) {
	addresses, protocol, transport := f.parseIPHeader()
	binary.BigEndian.PutUint16(transport[fieldOffset:], sumWords(addresses, int(protocol)+len(transport)))
	f[virtioFlagsOffset] = virtioNeedsChecksum
	binary.NativeEndian.PutUint16(f[virtioChecksumStartOffset:], uint16(len(f)-virtioHeaderSize-len(transport)))
	binary.NativeEndian.PutUint16(f[virtioChecksumFieldOffset:], fieldOffset)
}

// sumWords adds the 16-bit words of data to sum in ones' complement (RFC 1071).
func sumWords(data []byte, sum int) uint16 {
	for ; len(data) > 0; data = data[2:] {
		sum += int(binary.BigEndian.Uint16(data))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}

// framePool has a free list for each capacity that is a power of two. It is not safe for concurrent use.
type framePool [18][]frame

// allocateFrame returns an empty frame with a capacity of at least size.
func (p *framePool) allocateFrame(size int) frame {
	class := bits.Len(uint(size - 1))
	free := p[class]
	if len(free) == 0 {
		return make(frame, 0, 1<<class)
	}
	p[class] = free[:len(free)-1]
	return free[len(free)-1]
}

func (p *framePool) releaseFrame(f frame) {
	class := bits.Len(uint(cap(f) - 1))
	p[class] = append(p[class], f[:0])
}
