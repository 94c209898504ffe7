package rendezvous

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"go.uber.org/goleak"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const outsider, revoked = 3, 4

var (
	juryPack    = catalog.Pack{Name: "jury", Group: "jury", Manifest: manifest.Header{Version: 1}}
	juryContent = wire.ContentID(juryPack.Manifest.ContentID())
	testCatalog = &catalog.Catalog{Packs: []catalog.Pack{juryPack}, Groups: map[string]catalog.MemberSet{"jury": {1, 2, revoked}}, Revoked: catalog.MemberSet{revoked}}
	// claimedRoute names another public address than the one that a client connects from.
	claimedRoute = wire.Route{Public: netip.MustParseAddrPort("198.51.100.1:7400"), Local: netip.MustParseAddrPort("192.168.1.1:80")}
)

// startServer returns a function that connects a member, which then lists itself as member 99.
func startServer(t *testing.T, capacity int) (connect func(identity.MemberID) (*transport.Conn, error)) {
	authority := identitytest.NewAuthority(t)
	endpoint := coordinatortest.Listen(t, identitytest.NewMember(t, authority, 100), "127.0.0.1:0")
	server := NewServer(capacity, func() *catalog.Catalog { return testCatalog }, rand.New(rand.NewPCG(1, 2)))
	coordinatortest.RunService(t, endpoint, func(ctx context.Context) error {
		var sessions sync.WaitGroup
		defer sessions.Wait()
		for conn, err := endpoint.Accept(ctx); err == nil; conn, err = endpoint.Accept(ctx) {
			message, _ := conn.Receive()
			sessions.Go(func() { _ = server.Serve(ctx, conn, message.(*wire.Rendezvous)) })
		}
		return nil
	})
	return func(member identity.MemberID) (*transport.Conn, error) {
		conn, err := coordinatortest.Listen(t, identitytest.NewMember(t, authority, member), "127.0.0.1:0").Dial(t.Context(), endpoint.Address().String())
		if err != nil {
			t.Fatal(err)
		}
		answer, err := exchangeMessage[*wire.RendezvousAddress](conn, conn, &wire.Rendezvous{Listing: wire.Listing{Contact: wire.Contact{Member: 99, Route: claimedRoute}, Pack: juryContent}})
		if err == nil && !answer.Address.IsLoopback() {
			t.Errorf("actual address %v, expected the loopback address", answer.Address)
		}
		return conn, err
	}
}

func exchangeMessage[M wire.Message](sender, receiver *transport.Conn, message wire.Message) (answer M, err error) {
	if err = sender.Send(message); err != nil {
		return answer, err
	}
	received, err := receiver.Receive()
	answer, _ = received.(M)
	return answer, err
}

func TestOnlyTheAudienceIsIntroducedUnderItsOwnNumbers(t *testing.T) {
	connect, conns := startServer(t, 8), map[identity.MemberID]*transport.Conn{}
	for member := identity.MemberID(1); member <= revoked; member++ {
		conn, err := connect(member)
		if conns[member] = conn; (err != nil) != (member == revoked) {
			t.Fatalf("member %d: error %v, expected one only for the revoked member", member, err)
		}
	}
	second := wire.Contact{Member: 2, Route: claimedRoute.HideLocalAddress()}
	for member, expected := range map[identity.MemberID][]wire.Contact{1: {second}, outsider: nil} {
		answer, err := exchangeMessage[*wire.Candidates](conns[member], conns[member], &wire.CandidateRequest{Content: juryContent, Count: 8})
		if err != nil || !slices.Equal(answer.Contacts, expected) {
			t.Errorf("member %d: actual candidates %+v and error %v, expected %+v", member, answer, err, expected)
		}
	}
	signal, err := exchangeMessage[*wire.Signal](conns[2], conns[1], &wire.Signal{Target: 1, Source: wire.Contact{Member: outsider}})
	if err != nil || signal.Source != second {
		t.Errorf("actual signal %+v and error %v, expected the source %+v", signal, err, second)
	}
}

func TestFullServerAdmitsOnlyItsClientsAgain(t *testing.T) {
	connect := startServer(t, 1)
	for _, member := range []identity.MemberID{1, 2, 1} {
		if _, err := connect(member); (err == nil) != (member == 1) {
			t.Errorf("member %d: error %v, expected one only for member 2", member, err)
		}
	}
}
