package transport

import (
	"net"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat"
)

func TestRouteWithoutACoordinatorKeepsPort443(t *testing.T) {
	member, err := Listen(Config{Identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), Address: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer member.Close()
	member.listenExclusively = func(string) (net.Listener, error) {
		return new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	}
	isListening := func() bool {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		return member.port443 != nil
	}
	member.SetRoute(wire.Route{Public: member.Address(), AcceptsPort443: true})
	route, _ := member.traversal.AdaptRoute(t.Context(), nat.Observation{StandIn: member.Address(), Address: member.Address().Addr()})
	if !isListening() || !route.AcceptsPort443 {
		t.Errorf("actual listener %t and route %+v, expected port 443 in both", isListening(), route)
	}
	if member.SetRoute(wire.Route{Public: member.Address()}); isListening() {
		t.Error("the member listens on port 443, which its route lacks")
	}
}
