package discovery

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

var (
	testHeader = &manifest.Header{
		Version: 1, PieceSize: 64 << 10, TotalSize: 96e6, TableSize: 100, FileCount: 1,
		Published: time.Unix(1e9, 0), Deadline: time.Unix(1e9+259, 0),
	}
	packContent = wire.ContentID(testHeader.ContentID())
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testMember is a Service whose partner connections carry gossip and no swaps.
type testMember struct {
	*Service
	t        *testing.T
	stop     func()
	sessions sync.WaitGroup

	sequence     atomic.Uint64
	stream       atomic.Value
	rateEstimate atomic.Int64
}

func newMember(t *testing.T, device *identity.Identity, stateDirectory string) *testMember {
	t.Helper()
	m := &testMember{t: t}
	m.Service = New(Config{
		Endpoint: coordinatortest.Listen(t, device, "127.0.0.1:0"), Identity: device, StateDirectory: stateDirectory,
		Report:         func() wire.Report { return wire.Report{Content: packContent, TradesPack: true} },
		OnCatalog:      func(current *catalog.Catalog) { m.sequence.Store(current.Sequence) },
		OnStream:       func(payload []byte) { m.stream.Store(string(payload)) },
		OnRateEstimate: m.rateEstimate.Store,
		Logger:         slog.New(slog.DiscardHandler),
	})
	return m
}

func (m *testMember) startServices() *testMember {
	m.t.Cleanup(m.sessions.Wait)
	m.stop = coordinatortest.RunService(m.t, m.config.Endpoint, m.Run)
	m.sessions.Go(func() {
		for {
			conn, err := m.config.Endpoint.Accept(m.t.Context())
			if err != nil {
				return
			}
			m.attachPartner(conn)
		}
	})
	return m
}

// startMembers returns registered members; the one at index i has the number i+1.
func startMembers(t *testing.T, cluster *coordinatortest.Cluster, count int) []*testMember {
	t.Helper()
	var members []*testMember
	for index := range identity.MemberID(count) {
		member := newMember(t, identitytest.NewMember(t, cluster.Authority, index+1, cluster.Addresses...), t.TempDir()).startServices()
		coordinatortest.WaitUntil(t, "the member is registered", member.IsRegistered)
		members = append(members, member)
	}
	return members
}

func (m *testMember) attachPartner(conn *transport.Conn) {
	link := m.Attach(conn, packContent, func(message wire.Message) { _ = conn.Send(message) })
	m.sessions.Go(func() {
		defer conn.Close()
		defer link.Close()
		for {
			message, err := conn.Receive()
			if err != nil {
				return
			}
			link.Handle(message)
		}
	})
}

// dialPartner connects without an introduction, so that neither learns of anybody else.
func (m *testMember) dialPartner(partner *testMember) {
	m.t.Helper()
	conn, err := m.config.Endpoint.Dial(m.t.Context(), partner.config.Endpoint.Address().String())
	if err != nil {
		m.t.Fatal(err)
	}
	m.attachPartner(conn)
	coordinatortest.WaitUntil(m.t, "both have the other's contact", func() bool { return m.hasContact(partner) && partner.hasContact(m) })
}

func (m *testMember) hasContact(other *testMember) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.book.entries[other.config.Identity.Member()] != nil
}

func (m *testMember) expectConnection(expected identity.MemberID, skipped ...identity.MemberID) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), coordinatortest.Timeout)
	defer cancel()
	conn, err := m.Connect(ctx, packContent, func(member identity.MemberID) bool { return slices.Contains(skipped, member) })
	if err != nil {
		m.t.Fatalf("connect to member %d: %v", expected, err)
	}
	m.attachPartner(conn)
	if conn.Remote().Member != expected {
		m.t.Fatalf("connected to member %d, expected %d", conn.Remote().Member, expected)
	}
}
