package transport

import (
	"context"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTestContext(t testing.TB) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startEndpoint(t testing.TB, config Config) *Endpoint {
	t.Helper()
	if config.Address == "" {
		config.Address = "127.0.0.1:0"
	}
	endpoint, err := Listen(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, endpoint.Close()) })
	return endpoint
}

// startMembers returns members 1, 2 and so on, which claim the given reachability on loopback.
func startMembers(t testing.TB, classes ...wire.Reachability) []*Endpoint {
	t.Helper()
	authority := identitytest.NewAuthority(t)
	var members []*Endpoint
	for index, class := range classes {
		member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, identity.MemberID(index+1))})
		member.SetRoute(wire.Route{Reachability: class, Public: member.Address(), UDP: member.Address()})
		members = append(members, member)
	}
	return members
}

// connectWithSignal relays the signal as a coordinator would.
func connectWithSignal(ctx context.Context, source, target *Endpoint) (*Conn, error) {
	return source.Connect(ctx, target.config.Identity.Member(), target.Route(), func() error {
		go func() { _ = target.Answer(ctx, source.config.Identity.Member(), source.Route()) }()
		return nil
	})
}

func connectMembers(t testing.TB, source, target *Endpoint) (initiated, accepted *Conn) {
	t.Helper()
	initiated, err := connectWithSignal(newTestContext(t), source, target)
	requireNoError(t, err)
	return initiated, acceptPartnerOf(t, target, initiated)
}

func dialEndpoint(t testing.TB, source, target *Endpoint) (initiated, accepted *Conn) {
	t.Helper()
	initiated, err := source.Dial(newTestContext(t), target.Address().String())
	requireNoError(t, err)
	return initiated, acceptPartnerOf(t, target, initiated)
}

// acceptPartnerOf returns the other end of initiated. The test closes both.
func acceptPartnerOf(t testing.TB, target *Endpoint, initiated *Conn) *Conn {
	t.Helper()
	accepted, err := target.Accept(newTestContext(t))
	requireNoError(t, err)
	t.Cleanup(initiated.shutDown)
	t.Cleanup(accepted.shutDown)
	return accepted
}

func expectDelivery(t testing.TB, sender, receiver *Conn) {
	t.Helper()
	expected := wire.Request{Sequence: 7, Piece: 9}
	requireNoError(t, sender.Send(&expected))
	message, err := receiver.Receive()
	if actual, ok := message.(*wire.Request); !ok || *actual != expected {
		t.Fatalf("Receive() = %v, %v; expected %v", message, err, expected)
	}
}

// paths are the ways in which member 1 connects to member 2.
var paths = map[string][]wire.Reachability{
	"dial":         {wire.Restricted, wire.Public},
	"reverse dial": {wire.Public, wire.Restricted},
	"punch":        {wire.Punchable, wire.Punchable},
}

func runOnEachPath(t *testing.T, test func(t *testing.T, initiated, accepted *Conn)) {
	t.Helper()
	for name, classes := range paths {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, classes...)
			initiated, accepted := connectMembers(t, members[0], members[1])
			if isQUIC := initiated.NetConn() == nil; isQUIC != (name == "punch") {
				t.Fatalf("uses QUIC = %t on path %q", isQUIC, name)
			}
			test(t, initiated, accepted)
		})
	}
}
