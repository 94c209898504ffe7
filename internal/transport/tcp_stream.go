package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/bufferpool"
	"pollen/internal/platform/host"
)

// recordOverheadDivisor bounds what TLS adds to a large write: 22 bytes for each packet at most.
const recordOverheadDivisor = 32

// tcpStream is TLS over TCP.
type tcpStream struct {
	*tls.Conn
	socket            host.TCPSocket
	batcher           recordBatcher
	handshakeDuration time.Duration
	initialRoundTrip  time.Duration
	kind              pathKind

	// windowOpenTime, if not nil, is a time before which the last write keeps the window full.
	windowOpenTime           atomic.Pointer[time.Time]
	isCongestionControlFinal bool // requires Conn.sendSlot
}

// Write encrypts data and passes all of its records to the socket at once.
func (s *tcpStream) Write(data []byte) (int, error) {
	records := bufferpool.Get(len(data) + len(data)/recordOverheadDivisor)
	defer bufferpool.Put(records)
	s.batcher.setBatch(records)
	err := s.encryptRecords(data)
	s.batcher.setBatch(nil)
	if err == nil {
		_, err = s.batcher.Write(*records)
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// encryptRecords gives the feedback of a large write its own record. It is then readable
// with the first packet, and measures only the queue ahead of the write.
func (s *tcpStream) encryptRecords(data []byte) error {
	if len(data) > smallWriteBytes && data[0] == feedbackMarker {
		if _, err := s.Conn.Write(data[:feedbackFrameBytes]); err != nil {
			return err
		}
		data = data[feedbackFrameBytes:]
	}
	_, err := s.Conn.Write(data)
	return err
}

// expectBytes calls that method of a batchSocket, if the stream has one.
func (s *tcpStream) expectBytes(byteCount int) {
	if reader, ok := s.batcher.Conn.(interface{ expectBytes(byteCount int) }); ok {
		reader.expectBytes(byteCount)
	}
}

func (s *tcpStream) getKind() pathKind { return s.kind }

// The errors below mean that the socket is already closed, which is the goal.

func (s *tcpStream) interrupt() { _ = s.batcher.SetDeadline(time.Unix(1, 0)) }

func (s *tcpStream) drain(deadline time.Time) (err error) {
	// Frames carry their length, so a TLS close_notify alert would add nothing.
	if s.socket.CloseWrite() == nil && s.socket.SetReadDeadline(deadline) == nil {
		_, err = io.Copy(io.Discard, s.socket)
	}
	return err
}

func (s *tcpStream) release() { _ = s.batcher.Close() }

// recordBatcher is the connection below crypto/tls, which would otherwise make
// one system call for every record of 16 KiB.
type recordBatcher struct {
	net.Conn
	sentBytes *atomic.Int64

	mutex sync.Mutex // crypto/tls also writes alerts from the reading goroutine.
	batch *[]byte
}

func (b *recordBatcher) setBatch(batch *[]byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batch = batch
}

// Write appends to the batch if one is set, and otherwise writes to the socket.
func (b *recordBatcher) Write(records []byte) (int, error) {
	b.mutex.Lock()
	if b.batch != nil {
		defer b.mutex.Unlock()
		*b.batch = append(*b.batch, records...)
		return len(records), nil
	}
	b.mutex.Unlock()
	count, err := b.Conn.Write(records)
	b.sentBytes.Add(int64(count))
	return count, err
}
