package sendqueue

import (
	"time"

	"golang.org/x/sys/unix"
)

func readSystemWindow(descriptor uintptr) Window {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State == unix.BPF_TCP_CLOSE {
		return Window{}
	}
	size, usedBytes := info.Snd_cwnd*info.Snd_mss, (info.Unacked-info.Sacked-info.Lost+info.Retrans)*info.Snd_mss
	if info.Notsent_bytes > 0 {
		usedBytes = size
	}
	return newWindow(size, usedBytes, info.Snd_mss, time.Duration(info.Rtt)*time.Microsecond)
}
