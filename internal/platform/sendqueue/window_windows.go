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
	_                     [28]byte // RcvWnd to BytesReordered
	retransmittedBytes    uint32
	_                     [16]byte // FastRetrans to SynRetrans
}

func readTCPInfo(descriptor uintptr) (info tcpInfo, err error) {
	var version, length uint32
	err = windows.WSAIoctl(windows.Handle(descriptor), controlTCPInfo,
		(*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &length, nil, 0)
	return info, err
}

func readSystemCounters(descriptor uintptr) Counters {
	info, err := readTCPInfo(descriptor)
	if err != nil || info.segmentSize == 0 {
		return Counters{}
	}
	retransmittedCount := (int64(info.retransmittedBytes) + int64(info.segmentSize) - 1) / int64(info.segmentSize)
	return newCounters(info.state != stateClosed, info.bytesInFlight, info.segmentSize, info.congestionWindow, retransmittedCount)
}

func readSystemWindow(descriptor uintptr) Window {
	info, err := readTCPInfo(descriptor)
	if err != nil || info.state == stateClosed {
		return Window{}
	}
	roundTrip := time.Duration(info.roundTripMicroseconds) * time.Microsecond
	return newWindow(min(info.congestionWindow, info.sendWindow), info.bytesInFlight, info.segmentSize, roundTrip)
}
