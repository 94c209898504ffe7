package budget_test

import (
	"context"
	"crypto/tls"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// helloOnlySocket fails at its first read, so that a TLS client sends only its ClientHello.
type helloOnlySocket struct{ host.TCPSocket }

func (helloOnlySocket) Read([]byte) (int, error) { return 0, context.Canceled }

// measureHandshakeDuringFlood returns the simulated time of a member's handshake with a server that has a fiftieth of the default limits.
func measureHandshakeDuringFlood(t *testing.T, sourceCount int) (duration time.Duration) {
	const helloInterval = time.Second / 20
	synctest.Test(t, func(t *testing.T) {
		c, network, authority := crowd{T: t}, simnet.New(1), identitytest.NewAuthority(t)
		defer network.Close()
		serverHost, member := network.AddHost(simnet.HostConfig{}), identitytest.NewMember(t, authority, 1)
		server, err := transport.Listen(transport.Config{
			Identity: identitytest.NewServer(t, authority, identity.RoleOrigin), Host: host.Host{Network: serverHost.NewProcess()}, Address: ":7401",
			Limits: transport.Limits{Handshakes: 5, PendingSockets: 41, SourceHandshakesPerSecond: 20},
		})
		c.checkError(err)
		defer server.Close()
		target, config := netip.AddrPortFrom(serverHost.Address(), 7401), member.TLSConfig()
		config.NextProtos = []string{wire.Protocol}
		for range sourceCount {
			source := network.AddHost(simnet.HostConfig{}).NewProcess()
			defer source.Crash()
			defer wait.StartTask(t.Context(), func(ctx context.Context) {
				var dials sync.WaitGroup
				defer dials.Wait()
				for wait.Sleep(ctx, helloInterval) {
					dials.Go(func() {
						if socket, err := source.DialTCP(ctx, netip.AddrPort{}, target); err == nil {
							_ = tls.Client(helloOnlySocket{socket}, config).Handshake() // The socket stays open.
						}
					})
				}
			})()
		}
		time.Sleep(4 * time.Second)
		client, err := transport.Listen(transport.Config{Identity: member, Host: host.Host{Network: network.AddHost(simnet.HostConfig{}).NewProcess()}})
		c.checkError(err)
		defer client.Close()
		start := time.Now()
		_, _ = client.Dial(t.Context(), target.String()) // A failure takes its timeout.
		duration = time.Since(start)
	})
	return duration
}

// See journal/bugs/five-sources-delay-handshakes.md.
func TestKnownIssueFiveFloodingSourcesDelayEveryHandshake(t *testing.T) {
	const maxDuration = 200 * time.Millisecond
	if three, five := measureHandshakeDuringFlood(t, 3), measureHandshakeDuringFlood(t, 5); three > maxDuration || five <= maxDuration {
		t.Errorf("a handshake took %v beside three sources and %v beside five; if both are short, remove this test and its line in README.md", three, five)
	}
}
