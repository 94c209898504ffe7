package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// evictionTimeout tells an eviction from the expiry of handshakeTimeout.
const evictionTimeout = handshakeTimeout / 2

func recordClientHello(t testing.TB, config *tls.Config) []byte {
	t.Helper()
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = tls.Client(client, config).Handshake() }()
	record, err := readRecord(server, maxRecordBytes)
	requireNoError(t, err)
	return record
}

// openRawSocket sends input to target and leaves the socket open.
func openRawSocket(t *testing.T, target *Endpoint, input []byte) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", target.Address().String())
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(evictionTimeout)))
	_, _ = socket.Write(input) // The target may already have closed the socket.
	return socket
}

// waitForClose reports whether the remote end closed socket before its deadline.
func waitForClose(socket net.Conn) bool {
	_, err := io.Copy(io.Discard, socket)
	return !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, net.ErrClosed)
}

func TestStalledSocketsAreEvictedAndDelayNoConnection(t *testing.T) {
	const socketCount, pendingLimit = 100, 32
	authority := identitytest.NewAuthority(t)
	client := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
	hello := recordClientHello(t, client.tlsConfig)
	for name, input := range map[string][]byte{
		"silent":                 nil,
		"part of a record":       hello[:len(hello)-1],
		"part of a ClientHello":  {handshakeRecordType, 3, 1, 0, 4, clientHelloType, 0, 1, 0},
		"only a ClientHello":     hello,
		"part of a later record": append(slices.Clip(hello), lastRecordType, 3, 3, 1, 0),
	} {
		for _, node := range []*identity.Identity{identitytest.NewMember(t, authority, 2), identitytest.NewServer(t, authority, identity.RoleOrigin)} {
			t.Run(name+" to "+node.Role().String(), func(t *testing.T) {
				target := startEndpoint(t, Config{Identity: node, Limits: Limits{Handshakes: 2, PendingSockets: pendingLimit}})
				closed := make(chan bool, socketCount)
				for range socketCount {
					socket := openRawSocket(t, target, input)
					go func() { closed <- waitForClose(socket) }()
				}
				for index := range socketCount - 2*pendingLimit {
					if !<-closed {
						t.Fatalf("%d sockets stayed open, expected at most %d", socketCount-index, 2*pendingLimit)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), evictionTimeout)
				defer cancel()
				initiated, err := client.Dial(ctx, target.Address().String())
				requireNoError(t, err)
				expectDelivery(t, initiated, acceptPartnerOf(t, target, initiated))
			})
		}
	}
}

func TestHandshakeInputIsBounded(t *testing.T) {
	target := startMembers(t, wire.Public)[0]
	record := append([]byte{handshakeRecordType, 3, 1, 4, 0, clientHelloType, 0, 0xff, 0xff}, make([]byte, 1020)...)
	if !waitForClose(openRawSocket(t, target, bytes.Repeat(record, maxHandshakeBytes/len(record)+1))) {
		t.Errorf("the socket stayed open after more than %d bytes of a ClientHello", maxHandshakeBytes)
	}
}

func TestHandshakeBeyondTheRateOfItsSourceGetsNoReply(t *testing.T) {
	origin := identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleOrigin)
	target := startEndpoint(t, Config{Identity: origin, Limits: Limits{PendingSockets: 2, SourceHandshakesPerSecond: 0.001}})
	for index, expected := range []bool{true, true, false} {
		_, err := readRecord(openRawSocket(t, target, recordClientHello(t, target.tlsConfig)), maxRecordBytes)
		if (err == nil) != expected {
			t.Errorf("ClientHello %d: error = %v, expected a reply: %t", index, err, expected)
		}
	}
}

func TestSourceIsAnIPv4AddressOrAnIPv6Prefix(t *testing.T) {
	for address, expected := range map[string]string{
		"192.0.2.7":             "192.0.2.7/32",
		"::ffff:192.0.2.7":      "192.0.2.7/32",
		"2001:db8:1:2:3:4:5:6":  "2001:db8:1::/48",
		"fe80::1234:5678%wlan0": "fe80::/48",
	} {
		if actual := getSource(netip.MustParseAddr(address)); actual.String() != expected {
			t.Errorf("getSource(%s) = %s, expected %s", address, actual, expected)
		}
	}
}

func TestQUICHandshakeNeedsAPermit(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable)
	requireNoError(t, errors.Join(members[0].startQUIC(), members[1].startQUIC()))
	expectRefusal := func(situation string) {
		t.Helper()
		_, err := members[0].dialQUIC(newTestContext(t), members[1].Address())
		if refusal, ok := errors.AsType[*quic.TransportError](err); !ok || refusal.ErrorCode != quic.ConnectionRefused {
			t.Fatalf("%s: error = %v, expected CONNECTION_REFUSED", situation, err)
		}
	}
	targets := []netip.AddrPort{members[0].Address()}
	expectRefusal("without a permit")
	members[1].quicPermits.permitTargets(targets)()
	expectRefusal("after revocation")
	defer members[1].quicPermits.permitTargets(targets)()
	for range 2 * handshakesPerPermit {
		initiated, err := members[0].dialQUIC(newTestContext(t), members[1].Address())
		requireNoError(t, err)
		acceptPartnerOf(t, members[1], initiated)
	}
	expectRefusal("beyond the permit")
}

func TestQUICConnectionsWithoutAStreamAreEvicted(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable)
	requireNoError(t, errors.Join(members[0].startQUIC(), members[1].startQUIC()))
	closed := make(chan struct{}, maxPendingStreams+1)
	for range maxPendingStreams + 1 {
		members[1].quicPermits.permitTargets([]netip.AddrPort{members[0].Address()})
		session, err := members[0].quic.Dial(newTestContext(t), members[1].udp.LocalAddr(), members[0].tlsConfig, members[0].newQUICConfig())
		requireNoError(t, err)
		context.AfterFunc(session.Context(), func() { closed <- struct{}{} })
	}
	select {
	case <-closed:
	case <-time.After(evictionTimeout):
		t.Errorf("%d connections stayed open without a stream", maxPendingStreams+1)
	}
}
