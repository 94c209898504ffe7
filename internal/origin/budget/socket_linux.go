package budget

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

const hasSocketCounters = true

func (s systemSocket) ReadCounters(headerBytes int) SocketCounters {
	var info *unix.TCPInfo
	err := controlSocket(s.TCPConn, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	if err != nil {
		return SocketCounters{}
	}
	counters := SocketCounters{
		WireBytes:         int64(info.Bytes_sent) + int64(info.Segs_out)*int64(headerBytes),
		AcknowledgedBytes: int64(info.Bytes_acked),
		SegmentSize:       int(info.Snd_mss),
		CongestionWindow:  int(info.Snd_cwnd),
	}
	if info.State != unix.BPF_TCP_CLOSE {
		unsentBytes := int(info.Notsent_bytes)
		counters.QueuedBytes = unsentBytes + divideRoundingUp(unsentBytes, max(counters.SegmentSize, 1))*headerBytes
		counters.HasUnacknowledged = info.Unacked > 0
	}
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
