package transport

import (
	"errors"
	"net/netip"
	"testing"

	"pollen/internal/protocol/wire"
)

func TestMemberOfAnotherMachineIsNotDialledOnLoopback(t *testing.T) {
	members := startMembers(t, wire.Public, wire.Public)
	members[0].SetRoute(wire.Route{Reachability: wire.Public, Public: netip.MustParseAddrPort("192.0.2.1:7400")})
	ctx, loopbackRoute := newTestContext(t), members[1].Route()
	if _, err := members[0].Connect(ctx, 2, loopbackRoute, nil); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("Connect: error = %v, expected ErrUnreachable", err)
	}
	if err := members[0].Answer(ctx, 2, loopbackRoute); !errors.Is(err, ErrUnreachable) {
		t.Errorf("Answer: error = %v, expected ErrUnreachable", err)
	}
}
