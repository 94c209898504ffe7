package udpbatch

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// supportsOffload is true from Linux 4.18 on. An older one would ignore the control message.
func supportsOffload(descriptor uintptr) bool {
	_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// encodeSegmentSize returns the control message that splits one send into datagrams of segmentSize bytes.
func encodeSegmentSize(segmentSize int) []byte {
	const valueBytes = 2
	message := make([]byte, unix.CmsgSpace(valueBytes))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(valueBytes))
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], uint16(segmentSize))
	return message
}
