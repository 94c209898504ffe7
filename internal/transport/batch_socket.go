package transport

import (
	"cmp"
	"net"
	"syscall"

	"pollen/internal/platform/bufferpool"
)

const (
	// batchBytes bounds the input that one wake-up waits for. It fits a write of four blocks.
	batchBytes = 72 << 10
	// idleBufferBytes fits the TLS record of a small write.
	idleBufferBytes = smallWriteBytes + 32
)

// batchSocket is a socket that receives the rest of a partner's write with one wake-up,
// however many packets that has (journal/peer-cost.md). It borrows a buffer only for that
// time. Only one goroutine at a time may read.
type batchSocket struct {
	net.Conn
	raw syscall.RawConn

	isEnabled     bool    // false during the handshake, when a socket must not hold a buffer
	buffer        *[]byte // nil unless borrowed
	unread        []byte
	records       recordScanner // of the bytes that Read has returned
	expectedCount int           // at least this many bytes are still to come from the socket
	lowWaterMark  int
	idleBuffer    [idleBufferBytes]byte
}

func newBatchSocket(socket net.Conn) net.Conn {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return socket
	}
	raw, _ := tcp.SyscallConn() // It fails only for a nil socket.
	return &batchSocket{Conn: bypassScheduler(socket, raw), raw: raw, lowWaterMark: 1}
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
		if err := s.fillBuffer(); len(s.unread) == 0 {
			return 0, err
		}
	}
	count := s.records.scanRecord(s.unread[:min(len(destination), len(s.unread))])
	copy(destination, s.unread[:count])
	s.setUnread(s.unread[count:])
	return count, nil
}

// fillBuffer sets the low-water mark first, because macOS applies that to read(2) as well
// as to the poller.
func (s *batchSocket) fillBuffer() error {
	mark := max(1, min(max(s.records.missingCount, s.expectedCount), batchBytes))
	if mark != s.lowWaterMark {
		s.lowWaterMark = mark
		_ = s.raw.Control(func(descriptor uintptr) { setLowWaterMark(descriptor, mark) }) // The read reports a closed socket.
	}
	err := s.readSocket()
	s.expectedCount = max(0, s.expectedCount-len(s.unread))
	return err
}

// borrowBuffer returns room for lowWaterMark bytes, until setUnread.
func (s *batchSocket) borrowBuffer() []byte {
	if s.lowWaterMark <= len(s.idleBuffer) {
		return s.idleBuffer[:]
	}
	if s.buffer == nil {
		s.buffer = bufferpool.Get(s.lowWaterMark)
	}
	return (*s.buffer)[:cap(*s.buffer)]
}

func (s *batchSocket) setUnread(unread []byte) {
	s.unread = unread
	if len(unread) == 0 {
		bufferpool.Put(s.buffer)
		s.buffer, s.unread = nil, nil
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
