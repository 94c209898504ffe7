package transport

import (
	"context"
	"fmt"
	"net"
	"testing"

	"pollen/internal/protocol/wire"
)

// When two members signal each other at once, their answers can meet in a TCP connection
// with two TLS servers. A listener that never writes stands in for the other answer.
func TestSilentTCPPunchFallsBackToQUIC(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable)
	silent, err := net.Listen("tcp", fmt.Sprint("127.0.0.2:", members[0].Address().Port()))
	requireNoError(t, err)
	defer silent.Close()
	sourceRoute, targetRoute := members[0].Route(), members[1].Route()
	sourceRoute.Public, sourceRoute.Local = convertAddress(silent.Addr()), sourceRoute.UDP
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
