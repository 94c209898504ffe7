package origin

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"testing"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// overloadedMeter admits writes, but no accept.
type overloadedMeter struct{ *backlogCounter }

func (m overloadedMeter) IsOverdrawn() bool { return m.pollCount.Add(1) > 0 }

func dialFrom(t *testing.T, source string, target netip.AddrPort, timeout time.Duration) (net.Conn, error) {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}, Timeout: timeout}).Dial("tcp", target.String())
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func TestServerPassesTheFullAcceptQueueOfMembers(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ listenAddress, serverSource string }{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {":0", "::1"}} {
		t.Run(test.listenAddress+" from "+test.serverSource, func(t *testing.T) {
			t.Parallel()
			if probe, err := net.Listen("tcp", net.JoinHostPort(test.serverSource, "0")); err != nil || probe.Close() != nil {
				t.Skip(err)
			}
			f := fixture{TB: t}
			meter := overloadedMeter{&backlogCounter{Limiter: budget.NewLimiter(1e6, nil)}}
			f.startTask(meter.Run)
			self := identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleOrigin)
			endpoint, err := transport.Listen(transport.Config{Identity: self, Address: test.listenAddress, Meter: meter})
			f.checkError(err)
			defer endpoint.Close()
			source, port := netip.MustParseAddr(test.serverSource), endpoint.Address().Port()
			f.checkError(endpoint.SetServerSources([]netip.Addr{netip.MustParseAddr("192.0.2.1")}, 1e6))
			f.checkError(endpoint.SetServerSources([]netip.Addr{netip.MustParseAddr("2001:db8::1"), source}, 1e6))
			waittest.Until(t, "accepts have waited for a second", func() bool { return meter.pollCount.Load() > 60 })
			for err == nil { // until the kernel drops a member's SYN
				_, err = dialFrom(t, "127.0.0.2", netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port), 300*time.Millisecond)
			}
			other, err := transport.Listen(transport.Config{Identity: self, Address: net.JoinHostPort(test.serverSource, "0")})
			f.checkError(err)
			defer other.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err = other.Dial(ctx, netip.AddrPortFrom(source, port).String())
			if actual := meter.acceptedCount.Load(); err != nil || actual != 1 {
				t.Errorf("actual error %v and %d accepted connections, expected only the server's", err, actual)
			}
		})
	}
}

func TestReplyToAServerWaitsBehindNoHandshakeOfAMember(t *testing.T) {
	t.Parallel()
	f, authority, limiter := fixture{TB: t}, identitytest.NewAuthority(t), budget.NewLimiter(1e6, nil)
	limiter.SetAllowance(0, budget.Unlimited) // The member's handshake keeps the only slot.
	endpoint, err := transport.Listen(transport.Config{
		Identity: identitytest.NewServer(t, authority, identity.RoleOrigin), Address: "127.0.0.1:0", Meter: limiter, Limits: transport.Limits{Handshakes: 1},
	})
	f.checkError(err)
	defer endpoint.Close()
	f.checkError(endpoint.SetServerSources([]netip.Addr{netip.MustParseAddr("127.0.0.1")}, 1e6))
	config := identitytest.NewMember(t, authority, 1).TLSConfig()
	config.NextProtos = []string{wire.Protocol}
	for _, step := range []struct {
		source   string
		expected budget.Priority
	}{{"127.0.0.2", budget.Handshake}, {"127.0.0.1", budget.ServerLink}} {
		conn, err := dialFrom(t, step.source, endpoint.Address(), time.Minute)
		f.checkError(err)
		go tls.Client(conn, config).Handshake() //nolint:errcheck // It gets no answer.
		f.waitUntil("the reply to "+step.source+" waits at its priority", func() bool { return limiter.CountWaiters(step.expected) == 1 })
	}
}

func TestMembersAtTheAddressOfAServerGetOnlyALimitedRate(t *testing.T) {
	t.Parallel()
	f := fixture{TB: t}
	endpoint, meter := listenOverdrawn(t)
	f.checkError(endpoint.SetServerSources([]netip.Addr{netip.MustParseAddr("127.0.0.1")}, 40_000))
	start := time.Now()
	for range 128 {
		_, err := dialFrom(t, "127.0.0.1", endpoint.Address(), time.Minute)
		f.checkError(err)
	}
	for count, err := 0, error(nil); count < 200 && err == nil; count++ { // until the kernel drops a SYN
		_, err = dialFrom(t, "127.0.0.1", endpoint.Address(), 300*time.Millisecond)
	}
	f.waitUntil("the burst is accepted", func() bool { return meter.acceptedCount.Load() >= 128 })
	if actual, limit := meter.acceptedCount.Load(), 130+int64(time.Since(start).Seconds()); actual > limit {
		t.Errorf("actual %d connections under a debt of 100 MB, expected at most %d", actual, limit)
	}
}
