package udpbatch

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// supportsOffload is false on a Windows without the option, which may ignore the control message.
func supportsOffload(descriptor uintptr) bool {
	_, err := windows.GetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_UDP, windows.UDP_SEND_MSG_SIZE)
	return err == nil
}

// encodeSegmentSize returns the control message that splits one send into datagrams of segmentSize bytes.
func encodeSegmentSize(segmentSize int) []byte {
	message := &struct {
		header windows.WSACMSGHDR
		value  uint32
	}{windows.WSACMSGHDR{Level: windows.IPPROTO_UDP, Type: windows.UDP_SEND_MSG_SIZE}, uint32(segmentSize)}
	message.header.Len = unsafe.Offsetof(message.value) + unsafe.Sizeof(message.value)
	return unsafe.Slice((*byte)(unsafe.Pointer(message)), unsafe.Sizeof(*message))
}
