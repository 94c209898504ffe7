package sendqueue

import (
	"time"

	"golang.org/x/sys/unix"
)

// stateClosed is TCPS_CLOSED of netinet/tcp_fsm.h.
const stateClosed = 0

// readSystemWindow relies on netinet/tcp.h: the windows are in bytes, Snd_sbbytes includes
// the bytes in flight, and Srtt is in milliseconds.
func readSystemWindow(descriptor uintptr) Window {
	info, err := unix.GetsockoptTCPConnectionInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil || info.State == stateClosed {
		return Window{}
	}
	return newWindow(min(info.Snd_cwnd, info.Snd_wnd), info.Snd_sbbytes, info.Maxseg, time.Duration(info.Srtt)*time.Millisecond)
}

func readSystemCounters(descriptor uintptr) Counters {
	info, err := unix.GetsockoptTCPConnectionInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return Counters{}
	}
	return newCounters(info.State != stateClosed, info.Snd_sbbytes, info.Maxseg, info.Snd_cwnd, int64(info.Txretransmitpackets))
}
