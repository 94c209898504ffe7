package origin

import (
	"crypto/tls"
	"net"
	"testing"

	"pollen/internal/origin/budget"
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
	waittest.Until(t, "the reply waits for the budget", func() bool { return limiter.CountWaiters(budget.Control) == 1 })
	for range connectionCount {
		dial()
	}
	waittest.Until(t, "each connection's opening is charged and its close reserved", func() bool {
		return min(limiter.SpentBytes(), limiter.ClosingBytes()) >= connectionCount*2*segmentBytes
	})
}
