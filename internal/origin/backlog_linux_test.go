package origin

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

func TestConnectionsInTheBacklogAreCharged(t *testing.T) {
	const connectionCount, segmentBytes = 100, 66
	authority, limiter := identitytest.NewAuthority(t), budget.NewLimiter(1e6, nil)
	limiter.SetAllowance(0, budget.Unlimited) // The first handshake keeps the only slot.
	endpoint, err := transport.Listen(transport.Config{
		Identity: identitytest.NewServer(t, authority, identity.RoleOrigin), Address: "127.0.0.1:0", Meter: limiter, Limits: transport.Limits{Handshakes: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", endpoint.Address().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	config := identitytest.NewMember(t, authority, 1).TLSConfig()
	config.NextProtos = []string{wire.Protocol}
	go tls.Client(dial(), config).Handshake() //nolint:errcheck // It gets no answer.
	waittest.Until(t, "the reply waits for the budget", func() bool { return limiter.CountWaiters(budget.Handshake) == 1 })
	for range connectionCount {
		dial()
	}
	waittest.Until(t, "each connection's opening is charged and its close reserved", func() bool {
		return min(limiter.SpentBytes(), limiter.ClosingBytes()) >= connectionCount*2*segmentBytes
	})
}

type backlogCounter struct {
	*budget.Limiter
	acceptedCount, pollCount atomic.Int64
}

func (c *backlogCounter) WrapTCP(socket host.TCPSocket) net.Conn {
	c.acceptedCount.Add(1)
	return c.Limiter.WrapTCP(socket)
}

func (c *backlogCounter) IsOverdrawn() bool {
	c.pollCount.Add(1)
	return c.Limiter.IsOverdrawn()
}

func TestOverdrawnBudgetDelaysAccepts(t *testing.T) {
	endpoint, meter := listenOverdrawn(t)
	conn, err := net.Dial("tcp", endpoint.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	meter.pollCount.Store(0)
	waittest.Until(t, "the endpoint has seen the connection", func() bool { return meter.pollCount.Load() > 2 || meter.acceptedCount.Load() > 0 })
	if meter.acceptedCount.Load() > 0 {
		t.Fatal("a connection was accepted under a debt of 100 MB")
	}
	meter.SetRate(1e9)
	waittest.Until(t, "the connection is accepted", func() bool { return meter.acceptedCount.Load() == 1 })
}

// listenOverdrawn returns an endpoint that accepts nothing until the rate of its meter is raised.
func listenOverdrawn(t *testing.T) (*transport.Endpoint, *backlogCounter) {
	t.Helper()
	meter := &backlogCounter{Limiter: budget.NewLimiter(10e3, nil)}
	meter.ChargeBytes(100e6)
	endpoint, err := transport.Listen(transport.Config{
		Identity: identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleOrigin), Address: "127.0.0.1:0", Meter: meter,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { endpoint.Close() })
	return endpoint, meter
}

func TestOverloadShortensTheBacklogUntilItEnds(t *testing.T) {
	t.Parallel()
	endpoint, meter := listenOverdrawn(t)
	// Each poll takes 20 ms, so these span the period after which the length is set.
	waittest.Until(t, "accepts have waited for a second", func() bool { return meter.pollCount.Load() > 60 })
	countConnections := func(limit int, timeout time.Duration) (count int) {
		for ; count < limit; count++ {
			conn, err := net.DialTimeout("tcp", endpoint.Address().String(), timeout)
			if err != nil {
				break
			}
			t.Cleanup(func() { conn.Close() })
		}
		return count
	}
	if actual := countConnections(100, 500*time.Millisecond); actual >= 50 {
		t.Errorf("the kernel queued %d connections for an endpoint that accepts none, expected under 50", actual)
	}
	meter.SetRate(1e9)
	if actual := countConnections(100, time.Minute); actual != 100 {
		t.Errorf("%d connections succeeded after the overload, expected 100", actual)
	}
}

func TestClientThatLeftTheBacklogGetsNoHandshake(t *testing.T) {
	t.Parallel()
	endpoint, meter := listenOverdrawn(t)
	conn, err := net.Dial("tcp", endpoint.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	config := identitytest.NewMember(t, identitytest.NewAuthority(t), 1).TLSConfig()
	config.NextProtos = []string{wire.Protocol}
	_ = tls.Client(helloOnlyConn{conn}, config).Handshake() // It fails at its first read.
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	meter.SetRate(1e9)
	go meter.Run(t.Context())
	if reply, _ := io.ReadAll(conn); len(reply) > 0 { // The connection ends with a FIN or a reset.
		t.Errorf("the reply has %d bytes, expected none", len(reply))
	}
}

type helloOnlyConn struct{ net.Conn }

func (helloOnlyConn) Read([]byte) (int, error) { return 0, io.EOF }
