package coordinator_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

func TestOversizedSignalDisconnectsOnlyItsSender(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	sender, target := registerMember(t, cluster, 0, 1, tradingReport), registerMember(t, cluster, 0, 2, tradingReport)
	address := netip.MustParseAddrPort("[2001:db8::1]:7410")
	sender.sendMessages(
		&wire.RouteUpdate{Route: wire.Route{Public: address, UDP: address, Local: address, IPv6: address}},
		&wire.Signal{Target: 2, Search: &wire.PortSearch{Proof: make([]byte, 350)}}, // It fits until the source is filled in.
	)
	target.waitForCandidates(packContent)
}

// repeatSessions passes each of 15 connections a second of member 1 to run, for duration.
func repeatSessions(t *testing.T, cluster *coordinatortest.Cluster, network *simnet.Network, duration time.Duration, run func(*transport.Conn)) {
	endpoint, err := transport.Listen(transport.Config{
		Identity: identitytest.NewMember(t, cluster.Authority, 1), Host: host.Host{Network: network.AddHost(simnet.HostConfig{}).NewProcess()},
		Limits: transport.Limits{DialsPerSecond: 100}, EntryRateScale: 100,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	for end := time.Now().Add(duration); time.Now().Before(end); {
		next := time.Now().Add(time.Second / 15)
		if conn, err := endpoint.DialServer(t.Context(), cluster.Addresses[0], identity.RoleCoordinator); err == nil {
			_ = conn.SetReadDeadline(next)
			run(conn)
			conn.Close()
		}
		time.Sleep(time.Until(next))
	}
}

func TestRegisteringAgainDoesNotRenewTheMessageBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		answerCount := 0
		repeatSessions(t, cluster, network, 10*time.Second, func(conn *transport.Conn) {
			err := conn.Send(&wire.Register{})
			for err == nil {
				if err = conn.Send(&wire.CandidateRequest{}); err != nil {
					return
				}
				var message wire.Message
				message, err = conn.Receive()
				if _, isAnswer := message.(*wire.Candidates); isAnswer {
					answerCount++
				}
			}
		})
		if limit := 64 + 16*10; answerCount == 0 || answerCount > limit {
			t.Errorf("got %d answers in 10 s, expected 1 to %d", answerCount, limit)
		}
	})
}

func TestRevokedMemberGetsFewCopiesOfALargeCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		large := catalog.Catalog{Sequence: 2, MemberCount: 250_000, Revoked: []identity.MemberID{1}}
		for random := (host.Host{}).NewRandom(); len(large.Revoked) < 100_000; {
			large.Revoked = append(large.Revoked, large.Revoked[len(large.Revoked)-1]+1+identity.MemberID(random.IntN(3)))
		}
		cluster.PublishCatalog(0, large)
		receivedBytes := 0
		repeatSessions(t, cluster, network, time.Minute, func(conn *transport.Conn) {
			_ = conn.Send(&wire.Register{}) // Receive reports a failure.
			if message, err := conn.Receive(); err == nil {
				receivedBytes += len(message.(*wire.Document).Data)
			}
		})
		if limit := 400_000; receivedBytes < 10_000 || receivedBytes > limit {
			t.Errorf("the revoked member got %d bytes in a minute, expected the catalog and at most %d", receivedBytes, limit)
		}
	})
}
