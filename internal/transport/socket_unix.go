//go:build unix

package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// batchBytes bounds the input that one wake-up waits for. It fits a write of four blocks.
const batchBytes = 72 << 10

// batchReader is a socket that receives the rest of a partner's write with one wake-up
// and one system call, however many packets that has (journal/peer-cost.md). It holds no
// buffer while it waits. Only one goroutine at a time may read.
type batchReader struct {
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

func newBatchReader(socket net.Conn) net.Conn {
	raw := getRawConn(socket)
	if raw == nil {
		return socket
	}
	r := &batchReader{Conn: socket, raw: raw, lowWaterMark: 1}
	r.readAttempt = func(descriptor uintptr) bool {
		r.readErr = r.fillBuffer(int(descriptor))
		return !errors.Is(r.readErr, unix.EAGAIN)
	}
	return r
}

// expectBytes enables batching, and announces that at least byteCount bytes follow those
// that Read has returned.
func (r *batchReader) expectBytes(byteCount int) {
	r.isEnabled, r.expectedCount = true, byteCount-len(r.unread)
}

// Read stops at the end of a TLS record, because crypto/tls permanently doubles a buffer
// that holds parts of two.
func (r *batchReader) Read(destination []byte) (int, error) {
	if !r.isEnabled {
		partLength := cmp.Or(r.records.missingCount, recordHeaderBytes-r.records.headerLength)
		count, err := r.Conn.Read(destination[:min(len(destination), partLength)])
		return r.records.scanRecord(destination[:count]), err
	}
	if len(r.unread) == 0 {
		pollErr := r.raw.Read(r.readAttempt)
		if len(r.unread) == 0 {
			return 0, cmp.Or(pollErr, r.readErr, io.EOF)
		}
	}
	count := r.records.scanRecord(r.unread[:min(len(destination), len(r.unread))])
	copy(destination, r.unread[:count])
	r.setUnread(r.unread[count:])
	return count, nil
}

// fillBuffer does not block. It sets the low-water mark first, because macOS applies that
// to read(2) as well as to the poller.
func (r *batchReader) fillBuffer(descriptor int) error {
	if mark := max(1, r.records.missingCount, min(r.expectedCount, batchBytes)); mark != r.lowWaterMark {
		r.lowWaterMark = mark
		// macOS refuses this once the connection has ended, when no read waits any more.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark)
	}
	r.buffer = getBuffer()
	*r.buffer = slices.Grow(*r.buffer, batchBytes)
	buffer := (*r.buffer)[:cap(*r.buffer)]
	count, err := unix.Read(descriptor, buffer)
	for errors.Is(err, unix.EINTR) {
		count, err = unix.Read(descriptor, buffer)
	}
	r.setUnread(buffer[:max(count, 0)])
	r.expectedCount = max(0, r.expectedCount-len(r.unread))
	return err
}

func (r *batchReader) setUnread(unread []byte) {
	r.unread = unread
	if len(unread) == 0 {
		bufferPool.Put(r.buffer)
		r.buffer, r.unread = nil, nil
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
