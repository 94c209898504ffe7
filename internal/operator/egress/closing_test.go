package egress

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/budget"
)

// idleSocket has the methods that a connection without traffic needs.
type idleSocket struct{ budget.MeasuredSocket }

func (idleSocket) RemoteAddr() net.Addr                         { return nil }
func (idleSocket) SetKeepAliveConfig(net.KeepAliveConfig) error { return nil }
func (idleSocket) SetLinger(int) error                          { return nil }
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
