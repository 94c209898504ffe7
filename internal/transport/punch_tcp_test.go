// macOS has only one loopback address.
//go:build !darwin

package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// unlistenedNetwork is a system on whose TCP port only outbound sockets are bound. Wine 8
// lets those share a port with each other, but not with a listener.
type unlistenedNetwork struct{ SystemNetwork }

// relocatedListener reports an address on which it does not listen.
type relocatedListener struct {
	net.Listener
	address net.Addr
}

func (l relocatedListener) Addr() net.Addr { return l.address }

func (n unlistenedNetwork) Listen(address string) (net.Listener, net.PacketConn, error) {
	original, udp, err := n.SystemNetwork.Listen(address)
	if err != nil {
		return nil, nil, err
	}
	defer original.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	return relocatedListener{listener, original.Addr()}, udp, err
}

// startMembersBehindNATs returns two members with the public addresses 127.0.0.2 and 127.0.0.3.
// TCP passes between them once each has dialled the other from its listening port.
func startMembersBehindNATs(t *testing.T, network host.Network) (members [2]*Endpoint) {
	var forwarders sync.WaitGroup
	t.Cleanup(forwarders.Wait)
	authority := identitytest.NewAuthority(t)
	public := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 3)})
	var routers [2]net.Listener
	for index := range members {
		member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, identity.MemberID(index+1)), Host: host.Host{Network: network}})
		dialEndpoint(t, member, public) // The punch shares the port with this connection.
		router, err := net.Listen("tcp", fmt.Sprintf("127.0.0.%d:%d", index+2, member.Address().Port()))
		requireNoError(t, err)
		t.Cleanup(func() { _ = router.Close() })
		member.SetRoute(wire.Route{Reachability: wire.Punchable, Public: host.ConvertAddress(router.Addr()), UDP: member.Address(), Local: member.Address()})
		members[index], routers[index] = member, router
	}
	forwarders.Go(func() {
		first, second := acceptFromPort(routers[1], members[0].Address().Port()), acceptFromPort(routers[0], members[1].Address().Port())
		if first != nil && second != nil {
			forwarders.Go(func() { _, _ = io.Copy(first, second); _ = first.Close() })
			_, _ = io.Copy(second, first)
			_ = second.Close()
		}
	})
	return members
}

// acceptFromPort ignores connections from other ports. It returns nil once listener is closed.
func acceptFromPort(listener net.Listener, sourcePort uint16) net.Conn {
	conn, err := listener.Accept()
	if err != nil || host.ConvertAddress(conn.RemoteAddr()).Port() == sourcePort {
		return conn
	}
	defer conn.Close()
	return acceptFromPort(listener, sourcePort)
}

// canShareListeningPort reports whether the system lets a socket bind the port of a listener.
func canShareListeningPort(t *testing.T, address netip.AddrPort) bool {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer target.Close()
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(address), Control: configureSocket}
	conn, err := dialer.DialContext(t.Context(), "tcp", target.Addr().String())
	if isSharingRefused(err) {
		return false
	}
	requireNoError(t, err)
	return conn.Close() == nil
}

func expectPunch(t *testing.T, members [2]*Endpoint, expectsTCP bool) {
	t.Helper()
	initiated, accepted := connectMembers(t, members[0], members[1])
	if isTCP := initiated.NetConn() != nil; isTCP != expectsTCP {
		t.Fatalf("uses TCP = %t, expected %t", isTCP, expectsTCP)
	}
	expectDelivery(t, initiated, accepted)
	expectDelivery(t, accepted, initiated)
}

func TestTCPPunchDialsFromThePortOfOtherConnections(t *testing.T) {
	expectPunch(t, startMembersBehindNATs(t, unlistenedNetwork{}), true)
}

func TestTCPPunchSharesTheListeningPortOrFallsBackToQUIC(t *testing.T) {
	members := startMembersBehindNATs(t, SystemNetwork{})
	canShare := canShareListeningPort(t, members[0].Address())
	t.Logf("the system shares a listening port: %t", canShare)
	expectPunch(t, members, canShare)
}

// When two members signal each other at once, their answers can meet in a TCP connection
// with two TLS servers. A listener that never writes stands in for the other answer.
func TestSilentTCPPunchFallsBackToQUIC(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable)
	silent, err := net.Listen("tcp", fmt.Sprint("127.0.0.2:", members[0].Address().Port()))
	requireNoError(t, err)
	defer silent.Close()
	sourceRoute, targetRoute := members[0].Route(), members[1].Route()
	sourceRoute.Public, sourceRoute.Local = host.ConvertAddress(silent.Addr()), sourceRoute.UDP
	targetRoute.Local = targetRoute.UDP
	members[1].SetRoute(targetRoute)
	if !canPunchTCP(targetRoute, sourceRoute) {
		t.Fatalf("canPunchTCP(%v, %v) = false, expected true", targetRoute, sourceRoute)
	}

	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout/2)
	defer cancel()
	initiated, err := members[0].Connect(ctx, 2, targetRoute, func() error {
		go func() { _ = members[1].Answer(ctx, 1, sourceRoute) }()
		return nil
	})
	requireNoError(t, err)
	expectDelivery(t, initiated, acceptPartnerOf(t, members[1], initiated))
}
