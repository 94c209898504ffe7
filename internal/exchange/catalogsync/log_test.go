package catalogsync

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// fixture is a catalog that lists some coordinators, which answer only exchanges and transfers.
type fixture struct {
	*testing.T
	authority *identity.Authority
	catalog   *catalog.Catalog
	servers   []testServer
}

type testServer struct {
	*Replica
	endpoint   *transport.Endpoint
	fileSystem *disktest.FS
}

func newFixture(t *testing.T, serverCount int) *fixture {
	t.Parallel()
	f := &fixture{T: t, authority: identitytest.NewAuthority(t)}
	var addresses []string
	for range serverCount {
		endpoint, err := transport.Listen(transport.Config{Identity: identitytest.NewServer(t, f.authority, identity.RoleCoordinator), Address: "127.0.0.1:0"})
		f.checkError(err)
		t.Cleanup(func() { endpoint.Close() })
		f.servers, addresses = append(f.servers, testServer{endpoint: endpoint, fileSystem: disktest.New()}), append(addresses, endpoint.Address().String())
	}
	var err error
	f.catalog, err = catalog.Sign(f.authority, catalog.Catalog{Sequence: 1, Coordinators: addresses})
	f.checkError(err)
	for index := range f.servers {
		server := &f.servers[index]
		server.Replica = f.newReplica()
		server.LocalServers, server.StateDirectory, server.Host = []Server{{identity.RoleCoordinator, addresses[index]}}, "/", host.Host{FileSystem: server.fileSystem}
		t.Cleanup(wait.StartTask(t.Context(), server.acceptConnections))
	}
	return f
}

func (s testServer) acceptConnections(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		conn, err := s.endpoint.Accept(ctx)
		if err != nil {
			return
		}
		sessions.Go(func() {
			defer conn.Close()
			_ = conn.SetReadDeadline(time.Now().Add(30 * time.Second)) // as a coordinator does
			first, _ := conn.Receive()
			if offer, isExchange := first.(*wire.Document); isExchange {
				_ = Answer(conn, s.Catalogs, offer, func() wire.ServerStatus { return wire.ServerStatus{LogHeads: s.ListLogHeads()} })
			} else if IsLogTransfer(first) {
				_ = s.ServeLog(conn, first)
			}
		})
	}
}

func (f *fixture) checkError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) newReplica() *Replica {
	replica := &Replica{Catalogs: catalog.NewHolder(f.authority.PublicKey()), Log: changelog.NewCopy(f.authority.PublicKey()), Logger: slog.New(slog.DiscardHandler)}
	replica.Catalogs.Add(f.catalog)
	return replica
}

// signEntry returns chain followed by an entry of size bytes.
func (f *fixture) signEntry(chain *changelog.Chain, size int) *changelog.Chain {
	draft := chain.NewDraft()
	draft.Payload.Public = make([]byte, size)
	next, err := draft.Sign(changelog.NewOperatorKeys(f.authority))
	f.checkError(err)
	return next
}

func (f *fixture) checkBranches(held *changelog.Copy, branches ...*changelog.Chain) {
	f.Helper()
	var expected []changelog.Stamp
	for _, branch := range branches {
		expected = append(expected, branch.Head().Stamp())
	}
	if actual := held.ListHeads(); !slices.Equal(actual, expected) {
		f.Errorf("heads are %v, expected %v", actual, expected)
	}
}

func (f *fixture) newKey(role identity.Role) *identity.Identity {
	return identitytest.NewServer(f, f.authority, role)
}

func TestCatchUpTakesEachBranchOnce(t *testing.T) {
	const snapshotSize = 1 << 20
	f := newFixture(t, 3)
	common := f.signEntry(nil, snapshotSize)
	winner, loser := f.signEntry(f.signEntry(common, 1), 1), f.signEntry(common, 1)
	for index, chain := range []*changelog.Chain{winner, winner, loser} {
		f.servers[index].Log.Add(chain)
	}
	replica := f.newReplica()
	f.checkError(replica.CatchUp(t.Context(), f.newKey(identity.RoleOrigin), nil))
	f.checkBranches(replica.Log, winner, loser)
	if sentBytes := f.servers[1].endpoint.SentBytes(); sentBytes > snapshotSize/10 {
		t.Errorf("the second server with the same branch has sent %d bytes, expected only its status", sentBytes)
	}
}

func TestDeliveryIsConfirmedOnlyOnceSaved(t *testing.T) {
	f := newFixture(t, 2)
	f.servers[1].fileSystem.SetFull(true)
	command, chain := f.newReplica(), f.signEntry(f.signEntry(nil, 100_000), 1)
	command.Log.Add(chain)
	f.checkError(command.AskServersOnce(t.Context(), f.newKey(identity.RoleOrigin), NewDocument(f.catalog)))
	for index, result := range command.ListResults() {
		f.checkBranches(f.servers[index].Log, chain)
		if isConfirmed := result.Status != nil; isConfirmed != (index == 0) {
			t.Errorf("server %d has confirmed: %v; expected that only of server 0, whose disk is not full", index, isConfirmed)
		}
	}
	f.servers[0].fileSystem.LosePower(nil)
	restarted := f.newReplica()
	restarted.Host = f.servers[0].Host
	f.checkError(restarted.loadState("/"))
	f.checkBranches(restarted.Log, chain)
}

func TestServerForwardsOnlyTheNewChanges(t *testing.T) {
	const snapshotSize = 1 << 20
	f := newFixture(t, 3)
	chain := f.signEntry(nil, snapshotSize)
	for _, server := range f.servers {
		server.Log.Add(chain)
	}
	first := f.servers[0] // The others do not poll.
	defer wait.StartTask(t.Context(), func(ctx context.Context) { first.forwardLog(ctx, first.endpoint) })()
	for range 2 {
		chain = f.signEntry(chain, 10)
		first.Log.Add(chain)
		waittest.Until(t, "both other servers have the change", func() bool {
			return f.servers[1].Log.Highest().Includes(chain) && f.servers[2].Log.Highest().Includes(chain)
		})
	}
	if sentBytes := first.endpoint.SentBytes(); sentBytes > snapshotSize/10 {
		t.Errorf("the server has sent %d bytes, expected no snapshot", sentBytes)
	}
}

func TestServerWithARevokedKeyIsToldWhyItGetsNoLog(t *testing.T) {
	f := newFixture(t, 1)
	key, replica := f.newKey(identity.RoleOrigin), f.newReplica()
	f.servers[0].endpoint.SetRevocationNotice(NewDocument(f.catalog))
	f.servers[0].endpoint.SetRevokedKeys([]identity.DeviceKey{key.DeviceKey()})
	f.checkError(replica.runWithEndpoint(t.Context(), key, func(endpoint *transport.Endpoint) {
		if err := replica.pullLog(t.Context(), endpoint, f.servers[0].LocalServers[0], pollTimeout); err == nil || errors.Is(err, wire.ErrMalformed) {
			t.Errorf("pullLog returned %v, expected a refusal", err)
		}
	}))
}

func TestMembersAndFeedsGetNoLog(t *testing.T) {
	f := newFixture(t, 1)
	f.servers[0].Log.Add(f.signEntry(nil, 1))
	for _, key := range []*identity.Identity{identitytest.NewMember(t, f.authority, 1), f.newKey(identity.RoleFeed)} {
		replica := f.newReplica()
		f.checkError(replica.runWithEndpoint(t.Context(), key, func(endpoint *transport.Endpoint) {
			if err := replica.pullLog(t.Context(), endpoint, f.servers[0].LocalServers[0], pollTimeout); err == nil {
				t.Errorf("role %v has pulled the log", key.Role())
			}
		}))
		f.checkBranches(replica.Log)
	}
}

func TestExchangeCarriesOnlyWhatEitherSideLacks(t *testing.T) {
	f := newFixture(t, 1)
	server, client := f.servers[0], f.newReplica()
	signLarge := func(sequence uint64) *catalog.Catalog {
		signed, err := catalog.Sign(f.authority, catalog.Catalog{Sequence: sequence, Coordinators: f.catalog.Coordinators, Name: strings.Repeat("large", 20_000)})
		f.checkError(err)
		return signed
	}
	endpoint, err := transport.Listen(transport.Config{Identity: f.newKey(identity.RoleOrigin), Address: "127.0.0.1:0"})
	f.checkError(err)
	defer endpoint.Close()
	expectExchange := func(expectedCount int) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		count := 0
		_, err := Exchange(ctx, endpoint, ListServers(f.catalog, identity.RoleCoordinator)[0], NewDocument(client.Catalogs.Current()), func(document *wire.Document) error {
			count++
			return AcceptDocument(client.Catalogs, document)
		})
		if err != nil || count != expectedCount || !client.Catalogs.Current().IsSame(server.Catalogs.Current()) {
			t.Fatalf("actual %d documents, %v, expected %d and equal catalogs", count, err, expectedCount)
		}
	}
	client.Catalogs.Add(signLarge(2))
	expectExchange(0)
	expectExchange(0)
	offer := NewOffer(client.Catalogs.Current())
	server.Catalogs.Add(signLarge(3))
	if answer := EncodeAnswer(server.Catalogs, offer, server.Catalogs.Current()); RequestUnseen(server.Catalogs, offer) != nil || wire.CountDocumentBytes(answer[0]) > 200 {
		t.Errorf("the server asks for a catalog that it had, or answers with %d bytes", wire.CountDocumentBytes(answer[0]))
	}
	expectExchange(1)
}
