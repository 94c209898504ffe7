//go:build unix

package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// batchBytes bounds the input that one wake-up waits for. It fits a write of four blocks.
const batchBytes = 72 << 10

// batchSocket is a socket that receives the rest of a partner's write with one wake-up
// and one system call, however many packets that has (journal/peer-cost.md). It holds no
// buffer while it waits. Only one goroutine at a time may read.
type batchSocket struct {
	net.Conn
	raw         syscall.RawConn
	readAttempt func(descriptor uintptr) (isDone bool) // kept to avoid an allocation
	readErr     error                                  // of the last readAttempt

	isEnabled     bool    // false during the handshake, when a socket must not hold a buffer
	buffer        *[]byte // borrowed while unread is not empty
	unread        []byte
	records       recordScanner // of the bytes that Read has returned
	expectedCount int           // at least this many bytes are still to come from the socket
	lowWaterMark  int
}

func newBatchSocket(socket net.Conn) net.Conn {
	raw := getRawConn(socket)
	if raw == nil {
		return socket
	}
	s := &batchSocket{Conn: socket, raw: raw, lowWaterMark: 1}
	s.readAttempt = func(descriptor uintptr) bool {
		s.readErr = s.fillBuffer(int(descriptor))
		return !errors.Is(s.readErr, unix.EAGAIN)
	}
	return s
}

// expectBytes enables batching, and announces that at least byteCount bytes follow those
// that Read has returned.
func (s *batchSocket) expectBytes(byteCount int) {
	s.isEnabled, s.expectedCount = true, byteCount-len(s.unread)
}

// Read stops at the end of a TLS record, because crypto/tls permanently doubles a buffer
// that holds parts of two.
func (s *batchSocket) Read(destination []byte) (int, error) {
	if !s.isEnabled {
		partLength := cmp.Or(s.records.missingCount, recordHeaderBytes-s.records.headerLength)
		count, err := s.Conn.Read(destination[:min(len(destination), partLength)])
		return s.records.scanRecord(destination[:count]), err
	}
	if len(s.unread) == 0 {
		pollErr := s.raw.Read(s.readAttempt)
		if len(s.unread) == 0 {
			return 0, cmp.Or(pollErr, os.NewSyscallError("read", s.readErr), io.EOF)
		}
	}
	count := s.records.scanRecord(s.unread[:min(len(destination), len(s.unread))])
	copy(destination, s.unread[:count])
	s.setUnread(s.unread[count:])
	return count, nil
}

// fillBuffer does not block. It sets the low-water mark first, because macOS applies that
// to read(2) as well as to the poller.
func (s *batchSocket) fillBuffer(descriptor int) error {
	if mark := max(1, s.records.missingCount, min(s.expectedCount, batchBytes)); mark != s.lowWaterMark {
		s.lowWaterMark = mark
		setLowWaterMark(descriptor, mark)
	}
	s.buffer = getBuffer()
	*s.buffer = slices.Grow(*s.buffer, batchBytes)
	buffer := (*s.buffer)[:cap(*s.buffer)]
	count, err := callUninterrupted(readSocket, descriptor, buffer)
	s.setUnread(buffer[:count])
	s.expectedCount = max(0, s.expectedCount-len(s.unread))
	return err
}

func (s *batchSocket) setUnread(unread []byte) {
	s.unread = unread
	if len(unread) == 0 {
		bufferPool.Put(s.buffer)
		s.buffer, s.unread = nil, nil
	}
}

func (s *batchSocket) Write(data []byte) (total int, err error) {
	pollErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; total < len(data) && err == nil; {
			var count int
			count, err = callUninterrupted(writeSocket, int(descriptor), data[total:])
			total += count
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return total, cmp.Or(pollErr, os.NewSyscallError("write", err))
}

func callUninterrupted(transfer func(int, []byte) (int, error), descriptor int, buffer []byte) (int, error) {
	for {
		count, err := transfer(descriptor, buffer)
		if !errors.Is(err, unix.EINTR) {
			return max(count, 0), err
		}
	}
}

// recordScanner follows the boundaries of the TLS records in a byte stream.
type recordScanner struct {
	header       [recordHeaderBytes]byte
	headerLength int
	missingCount int // payload bytes of the current record that are still to come
}

// scanRecord consumes data up to the end of the current record, and returns that length.
func (r *recordScanner) scanRecord(data []byte) int {
	headerCount := 0
	if r.missingCount == 0 {
		headerCount = copy(r.header[r.headerLength:], data)
		r.headerLength += headerCount
		if r.headerLength == len(r.header) {
			r.headerLength, r.missingCount = 0, decodeRecordLength(r.header)
		}
	}
	payloadCount := min(r.missingCount, len(data)-headerCount)
	r.missingCount -= payloadCount
	return headerCount + payloadCount
}
