package budget

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startLimiter(t *testing.T, rate int64) *Limiter {
	limiter := NewLimiter(rate, nil)
	var running sync.WaitGroup
	running.Go(func() { limiter.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return limiter
}

// connectThrough returns the two ends of a loopback connection; the first is metered.
func connectThrough(t *testing.T, limiter *Limiter) (metered net.Conn, remote *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	remote, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	socket, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	metered = limiter.WrapTCP(socket)
	t.Cleanup(func() { _, _ = metered.Close(), remote.Close() })
	return metered, remote
}

func TestLimiterAdmitsInPriorityOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := startLimiter(t, 1e6)
		admitted := make(chan Priority)
		priorities := []Priority{Pack, Handshake, Control, LiveSeeding, LiveGrant}
		for _, priority := range priorities {
			conn := &meteredConn{account: socketAccount{isClosed: true}}
			pending := limiter.requestTokens(conn, priority, 10_000)
			go func() { <-pending.admitted; admitted <- priority }()
		}
		var order []Priority
		for range priorities {
			order = append(order, <-admitted)
		}
		if !slices.IsSorted(order) {
			t.Errorf("order of admission: actual %v, expected ascending", order)
		}
	})
}

func TestLimiterAdmitsTheNewestHandshakeFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, admitted := startLimiter(t, 1e6), make(chan int)
		for index := range 3 {
			pending := limiter.requestTokens(&meteredConn{account: socketAccount{isClosed: true}}, Handshake, 10_000)
			go func() { <-pending.admitted; admitted <- index }()
		}
		if actual, expected := []int{<-admitted, <-admitted, <-admitted}, []int{2, 1, 0}; !slices.Equal(actual, expected) {
			t.Errorf("order of admission: actual %v, expected %v", actual, expected)
		}
	})
}

func TestLimiterAdmitsAHandshakeBesideABacklogOfControlMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := startLimiter(t, 1e6)
		for range 1000 {
			limiter.requestTokens(&meteredConn{account: socketAccount{isClosed: true}}, Control, 1000)
		}
		<-limiter.requestTokens(&meteredConn{account: socketAccount{isClosed: true}}, Handshake, 1000).admitted
		if actual := limiter.SpentBytes(); actual > 2*maxBytesBetweenHandshakes {
			t.Errorf("%d bytes preceded the handshake, expected about %d", actual, maxBytesBetweenHandshakes)
		}
	})
}

func TestLimiterRefusesDatagramsOverBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, sentCount := startLimiter(t, 1e6), 0
		for range 10_000 {
			time.Sleep(100 * time.Microsecond)
			if limiter.ChargeDatagram(1000 - datagramHeaderBytes) {
				sentCount++
			}
		}
		if sentCount < 979 || sentCount > 980 {
			t.Errorf("1,000-byte datagrams in one second: actual %d, expected 980", sentCount)
		}
	})
}

func TestConcurrentWritesShareOneBudget(t *testing.T) {
	const rate, connCount, size = 4e6, 8, 250_000
	start, limiter := time.Now(), startLimiter(t, rate)
	var transfers sync.WaitGroup
	for range connCount {
		metered, remote := connectThrough(t, limiter)
		transfers.Go(func() { transferBytes(t, metered, remote, size) })
	}
	transfers.Wait()
	if spent, limit := limiter.SpentBytes(), int64(rate*time.Since(start).Seconds()); spent <= connCount*size || spent > limit {
		t.Errorf("spent bytes: actual %d, expected over the payload of %d and at most %d", spent, connCount*size, limit)
	}
}

func transferBytes(t *testing.T, sender io.Writer, receiver io.Reader, size int) {
	received := make(chan error)
	go func() { _, err := io.CopyN(io.Discard, receiver, int64(size)); received <- err }()
	_, err := sender.Write(make([]byte, size))
	if err := errors.Join(err, <-received); err != nil {
		t.Error(err)
	}
}

func TestWaitingWriteEndsAtDeadlineAndOnClose(t *testing.T) {
	limiter := startLimiter(t, MinRate)
	for expected, interrupt := range map[error]func(net.Conn) error{
		os.ErrDeadlineExceeded: func(conn net.Conn) error { return conn.SetDeadline(time.Now()) },
		net.ErrClosed:          net.Conn.Close,
	} {
		metered, _ := connectThrough(t, limiter)
		time.AfterFunc(20*time.Millisecond, func() { _ = interrupt(metered) })
		if written, err := metered.Write(make([]byte, 1000)); written != 0 || !errors.Is(err, expected) {
			t.Errorf("Write: actual (%d, %v), expected (0, %v)", written, err, expected)
		}
	}
	if count := limiter.CountWaiters(Pack); count != 0 {
		t.Errorf("%d cancelled writes are still queued", count)
	}
}

func TestStalledReceiversAreResetAndDoNotBlockOthers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux socket counters")
	}
	limiter := startLimiter(t, 10e6)
	const stalledCount = 24
	failures := make(chan error, stalledCount)
	for range stalledCount {
		metered, _ := connectThrough(t, limiter)
		go func() { _, err := metered.Write(make([]byte, 8<<20)); failures <- err }()
	}
	if err := <-failures; !errors.Is(err, net.ErrClosed) {
		t.Errorf("write to a receiver that never reads: actual %v, expected %v", err, net.ErrClosed)
	}
	metered, remote := connectThrough(t, limiter)
	transferBytes(t, metered, remote, 1<<20)
}

func TestAcknowledgementsAreCharged(t *testing.T) {
	limiter := startLimiter(t, 1e6)
	metered, remote := connectThrough(t, limiter)
	transferBytes(t, remote, metered, 8<<20)
	if err := metered.Close(); err != nil {
		t.Fatal(err)
	}
	if spent, fixedCost := limiter.SpentBytes(), int64((openSegmentCount+closeSegmentCount)*ipv4HeaderBytes); spent <= fixedCost {
		t.Errorf("spent bytes after receiving 8 MiB: actual %d, expected over %d", spent, fixedCost)
	}
}

func TestSmallBudgetAcceptsOnlyTheHandshakesThatItCanAnswerSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 6800
		limiter, acceptedCount := startLimiter(t, bytesPerSecond), 0
		for ; !limiter.IsOverdrawn() && acceptedCount < 1000; acceptedCount++ {
			conn := &meteredConn{headerBytes: ipv4HeaderBytes, account: socketAccount{isClosed: true}}
			if limiter.openAccount(conn); acceptedCount%2 == 0 { // The others send no ClientHello.
				limiter.requestTokens(conn, Handshake, handshakeBytes)
			}
		}
		if acceptedCount == 0 || acceptedCount*handshakeBytes > 2*bytesPerSecond {
			t.Errorf("actual %d connections, expected as many as the budget answers in up to 2s", acceptedCount)
		}
		time.Sleep(2 * time.Second)
		if limiter.IsOverdrawn() {
			t.Error("no connection is accepted after the handshakes have been answered")
		}
	})
}
