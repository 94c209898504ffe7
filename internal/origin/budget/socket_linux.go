package budget

import (
	"errors"
	"fmt"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// fullInfoSize is the size of the kernel's struct tcp_info up to the last field that ReadCounters uses. It is shorter before Linux 4.19.
const fullInfoSize = uint32(unsafe.Offsetof(unix.TCPInfo{}.Bytes_sent) + 8)

// minBBRRoundTrip is where a loss-based congestion control begins to limit a transfer: at 0.3% loss
// it sends 128 Mbit/s there, and 6 at 40 ms. On shorter paths BBR was slower (journal/last-member.md).
const minBBRRoundTrip = 2 * time.Millisecond

func newSystemSocket(socket *net.TCPConn) systemSocket {
	_ = selectCongestionControl(socket, minBBRRoundTrip) // CheckCongestionControl reports a refusal.
	return systemSocket{socket, fullInfoSize}
}

// selectCongestionControl selects BBR unless the handshake took less than minRoundTrip.
func selectCongestionControl(socket *net.TCPConn, minRoundTrip time.Duration) error {
	return controlSocket(socket, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || time.Duration(info.Min_rtt)*time.Microsecond < minRoundTrip { // Without a sample, Min_rtt has its highest value.
			return err
		}
		return selectBBR(descriptor)
	})
}

func selectBBR(descriptor int) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// CheckCongestionControl returns an error if packet loss will slow this process's connections.
func CheckCongestionControl() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := selectBBR(descriptor); err != nil {
		return fmt.Errorf(`select BBR: %w; as root, run "modprobe tcp_bbr" and add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control`, err)
	}
	return nil
}

func (s systemSocket) ReadCounters(headerBytes int) (counters SocketCounters) {
	_ = controlSocket(s.TCPConn, func(descriptor int) error { // A closed socket has zero counters.
		var info unix.TCPInfo
		size := s.maxInfoSize
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		counters = SocketCounters{
			WireBytes:          int64(info.Bytes_sent) + int64(info.Segs_out)*int64(headerBytes),
			RetransmittedCount: int64(info.Total_retrans),
			IsPartial:          errno != 0 || size < fullInfoSize,
			AcknowledgedBytes:  int64(info.Bytes_acked),
			SegmentSize:        int(info.Snd_mss),
			CongestionWindow:   int(info.Snd_cwnd),
		}
		if counters.IsPartial { // After a failure, the values are zero.
			bufferedBytes, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
			counters.BufferedBytes = int(bufferedBytes)
			info.Notsent_bytes, _ = unix.IoctlGetUint32(descriptor, unix.SIOCOUTQNSD)
		}
		if info.State != unix.BPF_TCP_CLOSE {
			unsentBytes := int(info.Notsent_bytes)
			counters.QueuedBytes = unsentBytes + divideRoundingUp(unsentBytes, max(counters.SegmentSize, 1))*headerBytes
			counters.HasUnacknowledged = info.Unacked > 0
		}
		return nil
	})
	return counters
}

func (s systemSocket) LimitUnsentBytes(byteCount int) error {
	return controlSocket(s.TCPConn, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

func controlSocket(socket *net.TCPConn, operation func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var operationErr error
	err = raw.Control(func(descriptor uintptr) { operationErr = operation(int(descriptor)) })
	return errors.Join(err, operationErr)
}
