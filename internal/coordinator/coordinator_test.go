package coordinator_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/metadata"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	packContent   = 11
	streamContent = 12
)

var tradingReport = wire.Report{Content: packContent, State: wire.StateDownloading, TradesPack: true}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// client speaks the protocol without the policy of package discovery.
type client struct {
	t    *testing.T
	conn *transport.Conn
	// documents has those that receiveNext has seen.
	documents *metadata.Cache
}

func dialCoordinator(t *testing.T, cluster *coordinatortest.Cluster, index int, member identity.MemberID) client {
	t.Helper()
	if cluster.Network != nil {
		return dialAsMember(t, cluster, cluster.Network, index, member)
	}
	endpoint := coordinatortest.Listen(t, identitytest.NewMember(t, cluster.Authority, member), "127.0.0.1:0")
	conn, err := endpoint.Dial(t.Context(), cluster.Addresses[index])
	if err == nil {
		err = conn.SetReadDeadline(time.Now().Add(coordinatortest.Timeout))
	}
	if err != nil {
		t.Fatal(err)
	}
	return client{t, conn, metadata.NewCache(cluster.Authority.PublicKey())}
}

func registerMember(t *testing.T, cluster *coordinatortest.Cluster, index int, member identity.MemberID, report wire.Report) client {
	t.Helper()
	c := dialCoordinator(t, cluster, index, member)
	c.sendMessages(&wire.Register{Report: report}, &wire.RouteUpdate{})
	c.requestCandidates(packContent)
	return c
}

func (c client) sendMessages(messages ...wire.Message) {
	c.t.Helper()
	if err := c.conn.Send(messages...); err != nil {
		c.t.Fatal(err)
	}
}

func receiveNext[M wire.Message](c client) M {
	c.t.Helper()
	for {
		message, err := c.conn.Receive()
		switch message := message.(type) {
		case *wire.Document:
			err = c.documents.Accept(message)
		case *wire.DocumentUpdate:
			_, err = c.documents.ResolveUpdate(message, c.documents.Accept)
		}
		if err != nil {
			c.t.Fatal(err)
		}
		if expected, matches := message.(M); matches {
			return expected
		}
	}
}

// waitForCatalog returns once the client has the catalog with sequence.
func (c client) waitForCatalog(sequence uint64) *catalog.Catalog {
	for c.t.Helper(); c.documents.Snapshot().Versions[wire.CatalogDocument] != sequence; {
		receiveNext[wire.Message](c)
	}
	return c.documents.Snapshot().Catalog
}

func (c client) requestCandidates(content wire.ContentID, excluded ...identity.MemberID) []identity.MemberID {
	c.t.Helper()
	c.sendMessages(&wire.CandidateRequest{Content: content, Count: 255, Excluded: excluded})
	var members []identity.MemberID
	for _, contact := range receiveNext[*wire.Candidates](c).Contacts {
		members = append(members, contact.Member)
	}
	slices.Sort(members)
	return members
}

func (c client) waitForCandidates(content wire.ContentID, expected ...identity.MemberID) {
	c.t.Helper()
	coordinatortest.WaitUntil(c.t, "the candidates are as expected", func() bool { return slices.Equal(c.requestCandidates(content), expected) })
}

func (c client) expectDisconnection() {
	c.t.Helper()
	defer c.conn.Close()
	for {
		if _, err := c.conn.Receive(); errors.Is(err, os.ErrDeadlineExceeded) {
			c.t.Fatal("the coordinator kept the connection open")
		} else if err != nil {
			return
		}
	}
}

func TestOnlyMembersThatTradeTheContentAreIntroduced(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	requester := registerMember(t, cluster, 0, 1, wire.Report{Content: packContent, TradesPack: true, Stream: streamContent})
	completing, leaving := registerMember(t, cluster, 0, 2, tradingReport), registerMember(t, cluster, 0, 3, tradingReport)
	registerMember(t, cluster, 0, 4, tradingReport)
	registerMember(t, cluster, 0, 5, wire.Report{Content: packContent, State: wire.StateComplete, Stream: streamContent})
	registerMember(t, cluster, 0, 6, wire.Report{Content: 99, TradesPack: true})
	requester.waitForCandidates(packContent, 2, 3, 4)
	requester.waitForCandidates(streamContent, 5)
	if actual := requester.requestCandidates(packContent, 4, 2); !slices.Equal(actual, []identity.MemberID{3}) {
		t.Errorf("candidates without 2 and 4 = %v, expected [3]", actual)
	}
	completing.sendMessages(&wire.Report{Content: packContent, State: wire.StateComplete})
	leaving.conn.Close()
	requester.waitForCandidates(packContent, 4)
}

func TestNewSessionReplacesTheOldOne(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	replaced := registerMember(t, cluster, 0, 1, tradingReport)
	registerMember(t, cluster, 0, 1, tradingReport)
	replaced.expectDisconnection()
	registerMember(t, cluster, 0, 2, tradingReport).waitForCandidates(packContent, 1)
}

func TestShardsFormOneSwarm(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 3)
	first, second := registerMember(t, cluster, 0, 1, tradingReport), registerMember(t, cluster, 1, 2, tradingReport)
	third := registerMember(t, cluster, 2, 3, tradingReport)
	first.waitForCandidates(packContent, 2, 3)
	third.waitForCandidates(packContent, 1, 2)

	first.sendMessages(&wire.Signal{Target: 2, Source: wire.Contact{Member: 3}})
	if source := receiveNext[*wire.Signal](second).Source.Member; source != 1 {
		t.Errorf("the signal names member %d as its source, expected the authenticated member 1", source)
	}
	second.conn.Close()
	cluster.Stop(2)
	first.waitForCandidates(packContent)
	cluster.Start(2, nil)
	registerMember(t, cluster, 2, 4, tradingReport).waitForCandidates(packContent, 1)
}

func TestRevokedMemberGetsTheCatalogAndNoSession(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 2)
	other, connected := registerMember(t, cluster, 1, 1, tradingReport), registerMember(t, cluster, 1, 2, tradingReport)
	expectRevocation := func(revoked client) {
		if received := revoked.waitForCatalog(2); !received.IsRevoked(2) {
			t.Errorf("catalog = %+v, expected the revocation of member 2", received)
		}
		revoked.expectDisconnection()
	}
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 2, Revoked: []identity.MemberID{2}})
	expectRevocation(connected)
	returning := dialCoordinator(t, cluster, 1, 2)
	returning.sendMessages(&wire.Register{Report: tradingReport}, &wire.RouteUpdate{})
	expectRevocation(returning)
	other.waitForCandidates(packContent)
}

func TestInvalidMessageEndsOnlyItsSession(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	other := registerMember(t, cluster, 0, 1, tradingReport)
	for _, message := range []wire.Message{
		&wire.Report{Progress: wire.FullProgress + 1},
		&wire.Probe{Padding: []byte("not offered")},
		&wire.Document{Data: []byte("not signed")},
		&wire.ShardSubscription{IncludeStatuses: true},
		&wire.Register{},
	} {
		sender := registerMember(t, cluster, 0, 2, tradingReport)
		sender.sendMessages(message)
		sender.expectDisconnection()
		other.waitForCandidates(packContent)
	}
}

// recordingObserver keeps the source of every member that reported completion.
type recordingObserver struct {
	mutex   sync.Mutex
	sources map[identity.MemberID]string
}

func (o *recordingObserver) ApplyPage(source string, page *wire.StatusBatch) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, row := range page.Rows {
		if row.Report.State == wire.StateComplete {
			o.sources[row.Member] = source
		}
	}
}

func (o *recordingObserver) DropSource(dropped string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.sources, func(_ identity.MemberID, source string) bool { return source == dropped })
}

func (o *recordingObserver) countMembers() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.sources)
}

func TestObserverLearnsOfCompletionsFromBeforeItStarted(t *testing.T) {
	cluster := coordinatortest.NewCluster(t, 2)
	cluster.Start(1, nil)
	registerMember(t, cluster, 1, 1, wire.Report{State: wire.StateComplete}).conn.Close()
	observer := &recordingObserver{sources: map[identity.MemberID]string{}}
	cluster.Start(0, observer)
	registerMember(t, cluster, 0, 2, wire.Report{State: wire.StateComplete})
	coordinatortest.WaitUntil(t, "both completions are observed", func() bool { return observer.countMembers() == 2 })
	cluster.Stop(1)
	coordinatortest.WaitUntil(t, "the second coordinator is dropped", func() bool { return observer.countMembers() == 1 })
}

func TestPublicMemberLearnsItsQuotaWithoutRequestingCandidates(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	public, restricted := registerMember(t, cluster, 0, 1, tradingReport), registerMember(t, cluster, 0, 2, tradingReport)
	restricted.sendMessages(&wire.RouteUpdate{Route: wire.Route{Reachability: wire.Restricted}})
	for _, test := range []struct {
		restrictedProgress uint16
		hasQuota           bool
	}{{0, true}, {wire.FullProgress - 1, false}} {
		report := tradingReport
		report.Progress = test.restrictedProgress
		restricted.sendMessages(&report)
		restricted.requestCandidates(packContent) // The answer shows that the report has been applied.
		public.sendMessages(&tradingReport)
		if actual := receiveNext[*wire.UploadQuota](public); actual.Content != packContent || (actual.Percent > 0) != test.hasQuota {
			t.Errorf("%+v: actual quota %+v", test, actual)
		}
	}
}
