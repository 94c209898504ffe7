package sendqueue

import (
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// These are SIO_TCP_INFO and TCPSTATE_CLOSED of mstcpip.h.
const (
	controlTCPInfo = windows.IOC_INOUT | windows.IOC_VENDOR | 39
	stateClosed    = 0
)

// tcpInfo is TCP_INFO_v0 of mstcpip.h. Sizes are in bytes.
type tcpInfo struct {
	state, segmentSize    uint32
	_                     uint64 // ConnectionTimeMs
	_                     bool   // TimestampsEnabled
	roundTripMicroseconds uint32
	_                     uint32 // MinRttUs
	bytesInFlight         uint32
	congestionWindow      uint32
	sendWindow            uint32
	_                     [48]byte // RcvWnd to SynRetrans
}

func readSystemWindow(descriptor uintptr) Window {
	var version, length uint32
	var info tcpInfo
	err := windows.WSAIoctl(windows.Handle(descriptor), controlTCPInfo,
		(*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &length, nil, 0)
	if err != nil || info.state == stateClosed {
		return Window{}
	}
	roundTrip := time.Duration(info.roundTripMicroseconds) * time.Microsecond
	return newWindow(min(info.congestionWindow, info.sendWindow), info.bytesInFlight, info.segmentSize, roundTrip)
}
