package transport

import (
	"errors"
	"net"
	"testing"

	"pollen/internal/wire"
)

func TestSimultaneousOpenMakesTheHigherMemberTheServer(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	lowerSocket, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(convertAddress(listener.Addr())))
	requireNoError(t, err)
	higherSocket, err := listener.AcceptTCP()
	requireNoError(t, err)

	members, ctx := startMembers(t, wire.Punchable, wire.Punchable), newTestContext(t)
	lower, higher := members[0], members[1]
	higherResult := make(chan error, 1)
	go func() {
		_, err := higher.negotiateHandshake(ctx, higherSocket, 1, higher.tlsConfig)
		higherResult <- err
	}()
	initiated, err := lower.negotiateHandshake(ctx, lowerSocket, 2, lower.tlsConfig)
	requireNoError(t, err)
	if err := <-higherResult; !errors.Is(err, ErrAlreadyConnected) {
		t.Fatalf("member 2: error = %v, expected ErrAlreadyConnected", err)
	}
	accepted := acceptPartnerOf(t, higher, initiated)
	expectDelivery(t, initiated, accepted)
	expectDelivery(t, accepted, initiated)
}
