package transport

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// connectToCoordinator returns both ends of a member's connection to a coordinator.
func connectToCoordinator(t *testing.T) (initiated, accepted *Conn) {
	t.Helper()
	authority := identitytest.NewAuthority(t)
	coordinator := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleCoordinator)})
	return dialEndpoint(t, startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)}), coordinator)
}

func TestDialBackReachesOnlyTheRequester(t *testing.T) {
	initiated, accepted := connectToCoordinator(t)
	result := make(chan error, 1)
	go func() {
		_, err := accepted.Receive()
		result <- err
	}()
	member, otherMember := initiated.endpoint, startMembers(t, wire.Public)[0]
	if !member.requestDialBack(newTestContext(t), initiated, member.Address().Port()) {
		t.Error("the listening port was not reached")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
	defer cancel()
	if member.requestDialBack(ctx, initiated, otherMember.Address().Port()) {
		t.Error("another member's port counted as reachable")
	}
	if !member.requestDialBack(newTestContext(t), initiated, member.Address().Port()) {
		t.Error("the third request, for port 443, was not served")
	}
	requireNoError(t, initiated.Send(&wire.DialBack{Port: member.Address().Port()}))
	if err := <-result; !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("fourth request: error = %v, expected ErrMalformed", err)
	}
}

func TestAddressChangeSeenByTheCoordinatorClosesOtherConnections(t *testing.T) {
	t.Parallel()
	authority := identitytest.NewAuthority(t)
	server := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleCoordinator)})
	member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
	other, _ := dialEndpoint(t, member, server)
	coordinator, _ := dialEndpoint(t, member, server)
	for range 2 {
		member.DiscoverRoute(t.Context(), coordinator, member.Address())
		if other.IsClosed() {
			t.Fatal("a connection was closed although the public address is unchanged")
		}
	}
	member.DiscoverRoute(t.Context(), coordinator, netip.MustParseAddrPort("127.9.9.9:1"))
	if err := other.Send(&wire.Close{}); !errors.Is(err, ErrNetworkChanged) || coordinator.IsClosed() {
		t.Errorf("Send() error = %v, coordinator closed = %t; expected ErrNetworkChanged and false", err, coordinator.IsClosed())
	}
}

func TestServerSendsNoDatagramThatItsMeterRefuses(t *testing.T) {
	t.Parallel()
	authority := identitytest.NewAuthority(t)
	server := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleCoordinator), Meter: new(countingMeter)})
	member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
	coordinator, _ := dialEndpoint(t, member, server)
	if route := member.DiscoverRoute(t.Context(), coordinator, netip.MustParseAddrPort("127.9.9.9:1")); route.UDP.IsValid() {
		t.Errorf("the server answered with %s although the meter refused the datagram", route.UDP)
	}
}
