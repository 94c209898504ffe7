package discovery

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/metadata"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestConcurrentCallsConnectToDistinctMembersOfEveryShard(t *testing.T) {
	t.Parallel()
	const memberCount = 12
	requester := startMembers(t, coordinatortest.StartCluster(t, 3), memberCount)[0]
	ctx, cancel := context.WithTimeout(t.Context(), coordinatortest.Timeout)
	defer cancel()
	var partners sync.Map
	var calls sync.WaitGroup
	for range memberCount - 1 {
		calls.Go(func() {
			conn, err := requester.Connect(ctx, packContent, func(member identity.MemberID) bool { _, found := partners.Load(member); return found })
			if err != nil {
				t.Error(err)
				return
			}
			if _, isRepeated := partners.LoadOrStore(conn.Remote().Member, true); isRepeated {
				t.Errorf("connected to member %d twice", conn.Remote().Member)
			}
			requester.attachPartner(conn)
		})
	}
	calls.Wait()
}

func TestMembersFailOver(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 2)
	members := startMembers(t, cluster, 2)
	preferred := slices.Index(cluster.Addresses, catalog.RankCoordinators(1, cluster.Addresses)[0])
	cluster.Stop(preferred)
	members[0].expectConnection(2)
}

func TestSilentCoordinatorIsBypassedAndThenDropped(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	partner := startMembers(t, cluster, 1)[0]
	silent := coordinatortest.Listen(t, identitytest.NewServer(t, cluster.Authority, identity.RoleCoordinator), "127.0.0.1:0")
	member := newMember(t, identitytest.NewMember(t, cluster.Authority, 2, silent.Address().String()), "").startServices()
	go func() { // On a busy machine a registration can time out, and the member then dials again.
		for conn, err := silent.Accept(t.Context()); err == nil; conn, err = silent.Accept(t.Context()) {
			_ = conn.Send(&wire.RegisterResponse{ObservedAddress: conn.RemoteAddress()}) // The wait below reports a failure.
		}
	}()
	coordinatortest.WaitUntil(t, "the member is registered", member.IsRegistered)
	session := member.getSession()
	_, contact := partner.describeSelf()
	member.updateSources(func() { member.book.addContact(contact, packContent, time.Now()) })
	member.expectConnection(1)
	if member.getSession() != session {
		t.Error("Connect waited for the session to time out")
	}
	coordinatortest.WaitUntil(t, "the session ends", func() bool { return member.getSession() != session })
}

func TestOutageIsBridgedByPartnersOfPartners(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	members := startMembers(t, cluster, 4)
	cluster.Stop(0)
	// Member 3 advertises a port that is closed, so only a signalled reverse dial reaches it.
	members[2].updateSources(func() {
		members[2].self.Route = wire.Route{Reachability: wire.Restricted, Public: netip.MustParseAddrPort(cluster.Addresses[0])}
	})
	for index := range 3 {
		members[index].dialPartner(members[index+1])
	}
	members[0].expectConnection(3, 2, 4)
	members[0].expectConnection(4, 2, 3)
}

// startAfterPublishing returns member 2, which registers once member 1 has shown
// that the coordinator serves a catalog with a pack.
func startAfterPublishing(t *testing.T, cluster *coordinatortest.Cluster) *testMember {
	t.Helper()
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, Manifest: testHeader, Budget: 20e6, MemberCount: 200})
	first := startMembers(t, cluster, 1)[0]
	coordinatortest.WaitUntil(t, "the pack is published", func() bool { return first.sequence.Load() == 2 })
	second := newMember(t, identitytest.NewMember(t, cluster.Authority, 2, cluster.Addresses...), "").startServices()
	coordinatortest.WaitUntil(t, "the member is registered", second.IsRegistered)
	return second
}

func TestOutageBeforeTheFirstIntroduction(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	member := startAfterPublishing(t, cluster)
	cluster.Stop(0)
	member.expectConnection(1)
}

func TestNewContentFindsFormerPartnersDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	member := startMembers(t, cluster, 2)[0]
	member.expectConnection(2)
	cluster.Stop(0)
	ctx, cancel := context.WithTimeout(t.Context(), coordinatortest.Timeout)
	defer cancel()
	conn, err := member.Connect(ctx, packContent+1, func(identity.MemberID) bool { return false })
	if err != nil {
		t.Fatalf("Connect = %v, expected a connection to the partner of the former content", err)
	}
	conn.Close()
}

func TestOnlyAViewerWithoutPartnersTriesMembersOfAnotherContentOnce(t *testing.T) {
	t.Parallel()
	stream := packContent + 1
	members := startMembers(t, coordinatortest.StartCluster(t, 1), 2)
	viewer := members[0]
	_, contact := members[1].describeSelf()
	partner := viewer.addLink(3, stream, func(wire.Message) {})
	for _, expected := range []bool{false, true, false} {
		viewer.updateSources(func() { viewer.book.addContact(contact, packContent, time.Now()).retryAt = time.Time{} })
		selection := viewer.prepareSelection(stream, func(identity.MemberID) bool { return false })
		selection.report.Stream = stream
		if _, actual := viewer.takeFromAddressBook(selection, unlimitedAge); actual != expected {
			t.Errorf("the member is selected: actual %t, expected %t", actual, expected)
		}
		partner.Close()
	}
}

func TestRestartDuringAnOutageUsesTheSavedState(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 5})
	members := startMembers(t, cluster, 2)
	members[0].expectConnection(2)
	cluster.Stop(0)
	members[0].stop()
	restarted := newMember(t, members[0].config.Identity, members[0].config.StateDirectory).startServices()
	restarted.expectConnection(2)
	coordinatortest.WaitUntil(t, "the saved catalog is delivered", func() bool { return restarted.sequence.Load() == 5 })

	cluster.Start(0, nil) // It has the catalog of sequence 1.
	newcomer := newMember(t, identitytest.NewMember(t, cluster.Authority, 3, cluster.Addresses...), "").startServices()
	coordinatortest.WaitUntil(t, "the coordinator has caught up", func() bool { return newcomer.sequence.Load() == 5 })
	newcomer.expectConnection(1, 2)
}

func TestDamagedStateIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, stateDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	if err := os.WriteFile(filepath.Join(stateDirectory, stateFileName), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	member := newMember(t, identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...), stateDirectory).startServices()
	coordinatortest.WaitUntil(t, "the catalog is delivered", func() bool { return member.sequence.Load() == 1 })
	if New(member.config).documents.Snapshot().Catalog == nil {
		t.Error("the catalog was delivered before it was saved")
	}
}

func TestRevocationSpreadsBetweenPartners(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	members := startMembers(t, cluster, 3)
	cluster.Stop(0)
	members[1].dialPartner(members[2])
	members[0].dialPartner(members[1])
	signed, err := catalog.Sign(cluster.Authority, catalog.Catalog{Sequence: 2, MemberCount: 3, Revoked: []identity.MemberID{2}})
	if err == nil {
		err = members[0].documents.Accept(&wire.Document{Data: signed.Signed()})
	}
	if err != nil {
		t.Fatal(err)
	}
	coordinatortest.WaitUntil(t, "the catalog has crossed two links", func() bool { return members[2].sequence.Load() == 2 })
	ctx, cancel := context.WithTimeout(t.Context(), 2*redialDelay)
	defer cancel()
	if _, err := members[2].Connect(ctx, packContent, func(member identity.MemberID) bool { return member == 1 }); err == nil {
		t.Error("connected to the revoked member")
	}
}

func TestOnlyTheFeedAnnouncesAStream(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 2)
	members := startMembers(t, cluster, 4)
	announce := func(role identity.Role, version uint64, payload string) error {
		server := identitytest.NewServer(t, cluster.Authority, role)
		return metadata.Announce(t.Context(), coordinatortest.Listen(t, server, "127.0.0.1:0"), cluster.Addresses[:1], metadata.SignStream(server, version, []byte(payload)))
	}
	if announce(identity.RoleOrigin, 9, "wrong role") == nil {
		t.Error("a coordinator confirmed an announcement that the origin signed")
	}
	if err := errors.Join(announce(identity.RoleFeed, 2, "newer"), announce(identity.RoleFeed, 1, "older")); err != nil {
		t.Fatal(err)
	}
	late := newMember(t, identitytest.NewMember(t, cluster.Authority, 5, cluster.Addresses[0]), "").startServices()
	for _, member := range append(members, late) {
		coordinatortest.WaitUntil(t, "the newer announcement arrives", func() bool { return member.stream.Load() == "newer" })
	}
}

func TestRegistrationProbesTheUplink(t *testing.T) {
	t.Parallel()
	member := startAfterPublishing(t, coordinatortest.StartCluster(t, 1))
	// After a slow handshake, the probe follows the registration.
	coordinatortest.WaitUntil(t, "the probe has a result", func() bool { return member.rateEstimate.Load() > 0 })
	if report, _ := member.describeSelf(); report.UploadRate <= 0 || report.UploadRate != member.rateEstimate.Load() {
		t.Errorf("reported rate = %d, expected the positive estimate %d", report.UploadRate, member.rateEstimate.Load())
	}
}

func TestInvitationOfAnotherOperatorIsAnError(t *testing.T) {
	t.Parallel()
	device := identitytest.NewMember(t, identitytest.NewAuthority(t), 1, coordinatortest.StartCluster(t, 2).Addresses...)
	ctx, cancel := context.WithTimeout(t.Context(), coordinatortest.Timeout)
	defer cancel()
	if err := newMember(t, device, "").Run(ctx); !errors.Is(err, identity.ErrWrongOperator) {
		t.Errorf("error = %v, expected %v", err, identity.ErrWrongOperator)
	}
}

func TestAddressBookIsBoundedAndDelaysFailingMembers(t *testing.T) {
	book, now := newAddressBook(host.Host{}.NewRandom()), time.Now()
	for member := range identity.MemberID(1000) {
		book.addContact(wire.Contact{Member: member + 1}, packContent, now.Add(time.Duration(member)))
	}
	if len(book.entries) != addressBookCapacity || book.matcher.Len() != addressBookCapacity || book.entries[1000-addressBookCapacity] != nil {
		t.Fatalf("the book has %d entries, expected the %d newest", len(book.entries), addressBookCapacity)
	}
	for range 50 {
		book.recordAttempt(1000, false, now)
	}
	if delay := book.addContact(wire.Contact{Member: 1000}, packContent, now).retryAt.Sub(now); delay != maximumRetryDelay {
		t.Errorf("retry delay = %s, expected %s", delay, maximumRetryDelay)
	}
	if moved := book.addContact(wire.Contact{Member: 1000, Route: wire.Route{Reachability: wire.Punchable}}, packContent, now); moved.retryAt.After(now) {
		t.Error("a member with a new route is still delayed")
	}
}

func newOfflineService(device *identity.Identity) *Service {
	return New(Config{Identity: device, Report: func() wire.Report { return wire.Report{} }, Logger: slog.New(slog.DiscardHandler)})
}

func TestGossipAboutUnreachableMembersEvictsNoContact(t *testing.T) {
	m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
	m.self.Route.Reachability = wire.Restricted
	m.book.addContact(wire.Contact{Member: 3}, packContent, time.Now().Add(-time.Second))
	link := m.addLink(2, packContent, func(wire.Message) {})
	for index := range identity.MemberID(addressBookCapacity) {
		link.handlePartners(&wire.Candidates{Content: packContent, Contacts: []wire.Contact{{Member: 4 + index, Route: m.self.Route}}})
	}
	if m.book.entries[3] == nil {
		t.Errorf("the only public member was evicted by %d restricted ones", len(m.book.entries))
	}
}

// Whatever was saved and whatever a partner sends, the address book stays consistent and no document is accepted.
func FuzzSavedStateAndPartnerMessages(f *testing.F) {
	device := identitytest.NewMember(f, identitytest.NewAuthority(f), 1)
	contact := wire.Contact{Member: 2, UploadRate: 1e6, Route: wire.Route{Public: netip.MustParseAddrPort("192.0.2.1:1")}}
	var frames []byte
	for _, message := range []wire.Message{
		&wire.PeerInfo{Contact: contact}, &wire.Candidates{Content: packContent, Contacts: []wire.Contact{{Member: 3}}},
		&wire.CandidateRequest{}, &wire.Signal{Target: 2}, &wire.Document{Data: make([]byte, 100)},
	} {
		frames, _ = wire.Append(frames, message)
	}
	state, _ := cbor.Marshal(savedState{FormatVersion: stateFormatVersion, Contacts: []savedContact{{Contact: contact}}})
	f.Add(state, frames)
	f.Fuzz(func(t *testing.T, state, frames []byte) {
		m := newOfflineService(device)
		if decoded, err := decodeState(state); err == nil {
			_ = m.restoreState(decoded)
		}
		link := m.addLink(2, packContent, func(message wire.Message) {
			if _, err := wire.Append(nil, message); err != nil {
				t.Error(err)
			}
		})
		var decoder wire.Decoder
		for reader := bytes.NewReader(frames); ; {
			if message, err := decoder.Decode(reader); err != nil || !link.Handle(message) {
				break
			}
		}
		m.takeFromAddressBook(m.prepareSelection(packContent, func(identity.MemberID) bool { return false }), time.Hour)
		if size := len(m.book.entries); size > addressBookCapacity || size != m.book.matcher.Len() || len(m.documents.Snapshot().Documents()) > 0 {
			t.Errorf("the book has %d entries, its matcher %d, and the documents are %v", size, m.book.matcher.Len(), m.documents.Snapshot().Documents())
		}
	})
}
