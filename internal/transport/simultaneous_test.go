package transport

import (
	"errors"
	"net"
	"strings"
	"testing"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// openSimultaneously connects two members as TLS clients. The higher one has dialled
// dialledMember. It returns the lower one's connection and the higher one's error.
func openSimultaneously(t *testing.T, lower, higher *Endpoint, dialledMember identity.MemberID) (*Conn, error) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	lowerSocket, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(host.ConvertAddress(listener.Addr())))
	requireNoError(t, err)
	higherSocket, err := listener.AcceptTCP()
	requireNoError(t, err)

	ctx, higherResult := newTestContext(t), make(chan error, 1)
	go func() {
		_, err := higher.negotiateHandshake(ctx, higher.newTCPStream(higherSocket), dialledMember, higher.tlsConfig)
		higherResult <- err
	}()
	initiated, err := lower.negotiateHandshake(ctx, lower.newTCPStream(lowerSocket), higher.config.Identity.Member(), lower.tlsConfig)
	requireNoError(t, err)
	return initiated, <-higherResult
}

func TestSimultaneousOpenMakesTheHigherMemberTheServer(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable)
	initiated, err := openSimultaneously(t, members[0], members[1], 1)
	if !errors.Is(err, ErrAlreadyConnected) {
		t.Fatalf("member 2: error = %v, expected ErrAlreadyConnected", err)
	}
	accepted := acceptPartnerOf(t, members[1], initiated)
	expectDelivery(t, initiated, accepted)
	expectDelivery(t, accepted, initiated)
}

func TestSimultaneousOpenRefusesAnotherMember(t *testing.T) {
	members := startMembers(t, wire.Punchable, wire.Punchable, wire.Punchable)
	initiated, err := openSimultaneously(t, members[0], members[2], 2)
	defer initiated.shutDown()
	if err == nil || !strings.Contains(err.Error(), "expected member 2") {
		t.Errorf("member 3: error = %v, expected one that names member 2", err)
	}
}
