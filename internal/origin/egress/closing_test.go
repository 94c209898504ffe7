package egress

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
)

// idleSocket has the methods that a connection without traffic needs.
type idleSocket struct{ budget.MeasuredSocket }

func (idleSocket) RemoteAddr() net.Addr                         { return nil }
func (idleSocket) SetKeepAliveConfig(net.KeepAliveConfig) error { return nil }
func (idleSocket) SetLinger(int) error                          { return nil }
func (idleSocket) SetWriteDeadline(time.Time) error             { return nil }
func (idleSocket) SetDeadline(time.Time) error                  { return nil }
func (idleSocket) LimitUnsentBytes(int) error                   { return nil }
func (idleSocket) ReadCounters(int) budget.SocketCounters       { return budget.SocketCounters{} }
func (idleSocket) CloseWrite() error                            { return nil }
func (idleSocket) Close() error                                 { return nil }

func TestTotalCoversTheCloseOfEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.startServers()[0]
		limiter := first.config.Limiter
		conns := make([]net.Conn, 6000)
		for index := range conns {
			conns[index] = limiter.WrapTCP(idleSocket{})
		}
		for first.Status().StopCause == nil {
			f.sendDatagrams(first, 100)
		}
		for _, conn := range conns {
			f.checkError(conn.Close())
		}
		if actual := limiter.SpentBytes(); actual > testLimit || actual < 0.95*testLimit {
			t.Errorf("actual %d bytes, expected 95%% to 100%% of %d", actual, testLimit)
		}
	})
}

// lossySocket gets no acknowledgement.
type lossySocket struct {
	idleSocket
	counters     budget.SocketCounters
	payloadBytes int64
	isClosed     bool
}

func (s *lossySocket) ReadCounters(int) budget.SocketCounters { return s.counters }

func (s *lossySocket) Close() error { s.isClosed = true; return nil }

func (s *lossySocket) Write(data []byte) (int, error) {
	if s.isClosed {
		return 0, net.ErrClosed
	}
	s.payloadBytes += int64(len(data))
	s.counters.WireBytes += int64(len(data))
	s.counters.HasUnacknowledged = true
	return len(data), nil
}

// retransmitAll sends all data once more unless s is closed, and returns its size.
func (s *lossySocket) retransmitAll() int64 {
	if s.isClosed {
		return 0
	}
	s.counters.WireBytes += s.payloadBytes
	s.counters.RetransmittedCount++
	return s.payloadBytes
}

// sendUnacknowledged writes until the total is spent, and returns the egress if all data is sent retransmissionCount more times.
// The servers read their sockets' counters between two retransmissions unless isFrozen.
func (f *fixture) sendUnacknowledged(servers []*testServer, retransmissionCount int, isFrozen bool) (sentBytes int64) {
	sockets, conns := make([]lossySocket, len(servers)), make([]net.Conn, len(servers))
	for index, server := range servers {
		conns[index] = server.config.Limiter.WrapTCP(&sockets[index])
	}
	for range 200 {
		for index, server := range servers {
			if index > 0 {
				_ = f.exchangeLease(servers[0], server) // ErrSpent is expected.
			}
			server.reserveLocked()
			f.checkError(conns[index].SetWriteDeadline(time.Now().Add(10 * time.Millisecond)))
			for err := error(nil); err == nil; {
				_, err = conns[index].Write(make([]byte, 10_000))
			}
		}
	}
	for index, server := range servers {
		sentBytes += server.config.Limiter.SpentBytes()
		for range retransmissionCount {
			if sentBytes += sockets[index].retransmitAll(); !isFrozen {
				ctx, cancel := context.WithTimeout(f.Context(), 100*time.Millisecond)
				server.config.Limiter.Run(ctx)
				cancel()
			}
		}
	}
	return sentBytes
}

func TestTotalCoversRetransmissionOfUnacknowledgedData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		servers := f.startServers()
		sentBytes := f.sendUnacknowledged(servers, 1, true)
		if cause := servers[0].Status().StopCause; !errors.Is(cause, ErrSpent) || sentBytes > testLimit || sentBytes < 0.9*testLimit {
			t.Errorf("actual %d bytes with one retransmission and cause %v, expected 90%% to 100%% of %d and ErrSpent", sentBytes, cause, testLimit)
		}
	})
}

func TestTotalCoversRepeatedRetransmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		if sentBytes := f.sendUnacknowledged(f.startServers(), 10, false); sentBytes > testLimit {
			t.Errorf("actual %d bytes with ten retransmissions, expected at most %d", sentBytes, testLimit)
		}
	})
}

func TestLimitKernelOfAFrozenServerExceedsTheTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		if sentBytes := f.sendUnacknowledged(f.startServers(), 2, true); sentBytes <= testLimit {
			t.Errorf("actual %d bytes with two retransmissions, expected an excess over %d", sentBytes, testLimit)
		}
	})
}

// discardSocket sends all data at once, and reports constant counters.
type discardSocket struct{ lossySocket }

func (*discardSocket) Write(data []byte) (int, error) { return len(data), nil }

func TestBudgetCoversRetransmissionAtTheEndOfAWindow(t *testing.T) {
	const bytesPerSecond, unacknowledgedBytes = 2_000_000, 400_000
	synctest.Test(t, func(t *testing.T) {
		limiter := budget.NewLimiter(bytesPerSecond, nil)
		go limiter.Run(t.Context())
		window := limiter.Limits().Window
		offline := limiter.WrapTCP(&discardSocket{lossySocket{counters: budget.SocketCounters{HasUnacknowledged: true}}})
		online := limiter.WrapTCP(&discardSocket{})
		_ = offline.SetWriteDeadline(time.Now().Add(window)) // idleSocket returns no error.
		if _, err := offline.Write(make([]byte, unacknowledgedBytes)); err != nil {
			t.Fatalf("actual %v, expected no limit on unacknowledged bytes", err)
		}
		time.Sleep(time.Second)
		initialBytes := limiter.SpentBytes()
		for err := online.SetWriteDeadline(time.Now().Add(window)); err == nil; {
			_, err = online.Write(make([]byte, 10_000))
		}
		// The kernel retransmits the data of offline at the end of the window.
		sentBytes, limitBytes := limiter.SpentBytes()-initialBytes+unacknowledgedBytes, int64(bytesPerSecond*window.Seconds())
		if sentBytes > limitBytes || sentBytes < limitBytes*99/100 {
			t.Errorf("actual %d bytes in %v, expected 99%% to 100%% of %d", sentBytes, window, limitBytes)
		}
	})
}

func TestDataInFlightDoesNotStopAServerEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.startProcess(newSimulatedServer(0))
		f.signTotal(testLimit, first.Status().Account)
		limiter := first.config.Limiter
		defer wait.StartTask(t.Context(), limiter.Run)()
		defer wait.StartTask(t.Context(), first.Run)()
		conn := limiter.WrapTCP(&delayedSocket{})
		for first.Status().StopCause == nil {
			f.checkError(conn.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)))
			_, _ = conn.Write(make([]byte, 10_000)) // A timeout is expected while the reservation is empty.
		}
		if actual := limiter.SpentBytes(); actual > testLimit || actual < 0.95*testLimit {
			t.Errorf("actual %d bytes at the first stop, expected 95%% to 100%% of %d", actual, testLimit)
		}
	})
}

// delayedSocket gets the acknowledgement of all data 200 ms after its last write.
type delayedSocket struct {
	idleSocket
	mutex                           sync.Mutex
	writtenBytes, acknowledgedBytes int64
	lastWriteTime                   time.Time
}

func (s *delayedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writtenBytes, s.lastWriteTime = s.writtenBytes+int64(len(data)), time.Now()
	return len(data), nil
}

func (s *delayedSocket) ReadCounters(int) budget.SocketCounters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.lastWriteTime) >= 200*time.Millisecond {
		s.acknowledgedBytes = s.writtenBytes
	}
	return budget.SocketCounters{WireBytes: s.writtenBytes, AcknowledgedBytes: s.acknowledgedBytes, HasUnacknowledged: s.acknowledgedBytes < s.writtenBytes}
}
