// Package udpbatch sends the datagrams of QUIC connections in bursts.
//
// A burst takes one system call where the system has UDP segmentation offload. Its receiver
// acknowledges it with one packet, which opens the congestion window for another whole
// burst (journal/portable-transport.md). The datagrams for one target keep their order.
package udpbatch

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxBurstCount is the number of packets that quic-go's pacer sends without a pause.
	maxBurstCount = 10
	// maxBurstDelay is less than the 25 ms for which QUIC may delay an acknowledgement.
	maxBurstDelay = 20 * time.Millisecond
	// A full QUIC packet has minFullBytes to maxFullBytes. A shorter one ends a write or
	// is an acknowledgement, so it never waits.
	minFullBytes = 1200
	maxFullBytes = 1500
)

// burst is a sequence of datagrams for one target. All but the last have segmentSize bytes.
type burst struct {
	data        []byte
	segmentSize int
}

func (b *burst) countDatagrams() int { return (len(b.data) + b.segmentSize - 1) / b.segmentSize }

var burstPool = sync.Pool{New: func() any { return &burst{data: make([]byte, 0, maxBurstCount*maxFullBytes)} }}

// socket has the methods of the same names in *net.UDPConn.
type socket interface {
	WriteToUDPAddrPort(data []byte, target netip.AddrPort) (int, error)
	WriteMsgUDPAddrPort(data, control []byte, target netip.AddrPort) (dataCount, controlCount int, err error)
}

// Writer is the sending side of one socket. It is safe for concurrent use.
type Writer struct {
	socket socket

	// mutex is held during a send, which keeps the order. A UDP send never waits for the remote node.
	mutex     sync.Mutex
	bursts    map[netip.AddrPort]*burst
	observers map[netip.AddrPort]func()
	timer     *time.Timer
	offload   offloadGuard
}

// NewWriter returns a Writer for udp, which the caller still owns.
func NewWriter(udp *net.UDPConn) *Writer {
	hasOffload := false
	if raw, err := udp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { hasOffload = supportsOffload(descriptor) }) // It fails only on a closed socket.
	}
	return newWriter(udp, hasOffload)
}

func newWriter(socket socket, hasOffload bool) *Writer {
	w := &Writer{socket: socket, bursts: make(map[netip.AddrPort]*burst), offload: offloadGuard{isSupported: hasOffload}}
	w.observers = make(map[netip.AddrPort]func())
	w.timer = time.AfterFunc(maxBurstDelay, w.flushAll)
	return w
}

// WriteDatagram sends data within maxBurstDelay, and does not retain it. It reports only the
// failure of a datagram that did not wait. That of any other looks like a loss.
func (w *Writer) WriteDatagram(data []byte, target netip.AddrPort) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if pending := w.bursts[target]; pending != nil && len(data) > pending.segmentSize {
		_ = w.flushLocked(target)
	}
	pending := w.bursts[target]
	if pending == nil {
		if len(data) < minFullBytes || isHandshake(data) {
			w.callObserverLocked(target)
			_, err := w.socket.WriteToUDPAddrPort(data, target)
			return err
		}
		if len(w.bursts) == 0 {
			w.timer.Reset(maxBurstDelay)
		}
		pending, _ = burstPool.Get().(*burst)
		pending.data, pending.segmentSize, w.bursts[target] = pending.data[:0], len(data), pending
	}
	pending.data = append(pending.data, data...)
	if len(data) < pending.segmentSize || pending.countDatagrams() == maxBurstCount {
		return w.flushLocked(target)
	}
	return nil
}

// isHandshake reports whether a QUIC packet has a long header (RFC 9000, section 17.2).
func isHandshake(packet []byte) bool { return packet[0]&0x80 != 0 }

// CallAtNextSend calls observer once, when the next datagram leaves for target. observer
// must not block or use the Writer.
func (w *Writer) CallAtNextSend(target netip.AddrPort, observer func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.observers[target] = observer
}

func (w *Writer) callObserverLocked(target netip.AddrPort) {
	if observer := w.observers[target]; observer != nil {
		delete(w.observers, target)
		observer()
	}
}

// RecordLosses reports that datagramCount more of the socket's datagrams have not arrived.
func (w *Writer) RecordLosses(datagramCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.offload.recordLosses(datagramCount)
}

func (w *Writer) flushAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for target := range w.bursts {
		_ = w.flushLocked(target)
	}
}

func (w *Writer) flushLocked(target netip.AddrPort) (err error) {
	pending := w.bursts[target]
	delete(w.bursts, target)
	defer burstPool.Put(pending)
	w.callObserverLocked(target)
	if count := pending.countDatagrams(); w.offload.admitBurst(count) {
		if _, _, err := w.socket.WriteMsgUDPAddrPort(pending.data, encodeSegmentSize(pending.segmentSize), target); err == nil {
			return nil
		}
		w.offload.recordLosses(count)
	}
	for data := range slices.Chunk(pending.data, pending.segmentSize) {
		_, err = w.socket.WriteToUDPAddrPort(data, target)
	}
	return err
}
