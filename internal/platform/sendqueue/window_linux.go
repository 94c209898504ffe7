package sendqueue

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/host"
)

var readRestrictions = sync.OnceValue(host.ReadRestrictions)

// readSystemWindow bypasses the Go scheduler, whose monitor thread the call would wake (journal/peer-cost.md).
func readSystemWindow(descriptor uintptr) Window {
	var info unix.TCPInfo
	var errno unix.Errno
	value, length := unsafe.Pointer(&info), unsafe.Pointer(new(uint32(unix.SizeofTCPInfo)))
	if readRestrictions().IsPortable {
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(value), uintptr(length), 0)
	} else {
		_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(value), uintptr(length), 0)
	}
	if errno != 0 || info.State == unix.BPF_TCP_CLOSE {
		return Window{}
	}
	size, usedBytes := info.Snd_cwnd*info.Snd_mss, (info.Unacked-info.Sacked-info.Lost+info.Retrans)*info.Snd_mss
	if info.Notsent_bytes > 0 {
		usedBytes = size
	}
	return newWindow(size, usedBytes, info.Snd_mss, time.Duration(info.Rtt)*time.Microsecond)
}
