package budget

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

const hasSocketCounters = true

// readSocketCounters returns zero counters for a closed socket.
func readSocketCounters(socket *net.TCPConn, headerBytes int) socketCounters {
	var info *unix.TCPInfo
	err := controlSocket(socket, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	if err != nil {
		return socketCounters{}
	}
	counters := socketCounters{
		wireBytes:         int64(info.Bytes_sent) + int64(info.Segs_out)*int64(headerBytes),
		acknowledgedBytes: int64(info.Bytes_acked),
		segmentSize:       int(info.Snd_mss),
	}
	if info.State != unix.BPF_TCP_CLOSE {
		unsentBytes := int(info.Notsent_bytes)
		counters.queuedBytes = unsentBytes + divideRoundingUp(unsentBytes, max(counters.segmentSize, 1))*headerBytes
		counters.hasUnacknowledged = info.Unacked > 0
	}
	return counters
}

// limitUnsentBytes makes a write block while byteCount bytes are unsent.
func limitUnsentBytes(socket *net.TCPConn, byteCount int) error {
	return controlSocket(socket, func(descriptor int) error {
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
