package discovery

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// startIdleMember runs a complete member on machine, and returns once it is registered.
func startIdleMember(t *testing.T, cluster *coordinatortest.Cluster, machine *simnet.Host) *Service {
	t.Helper()
	device, system := identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...), host.Host{Network: machine.NewProcess(), Clock: new(hosttest.SteppedClock)}
	endpoint, err := transport.Listen(transport.Config{Identity: device, Host: system, Address: ":7410"})
	if err != nil {
		t.Fatal(err)
	}
	member := New(Config{
		Endpoint: endpoint, Identity: device, Host: system, Logger: slog.New(slog.DiscardHandler),
		Report: func() wire.Report { return wire.Report{Content: packContent, State: wire.StateComplete} },
	})
	coordinatortest.RunService(t, endpoint, member.Run)
	coordinatortest.WaitUntil(t, "the member is registered", member.IsRegistered)
	return member
}

func TestIdleMemberLeavesASilentCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 2)
		for index := range cluster.Addresses {
			cluster.PublishCatalog(index, catalog.Catalog{Sequence: 2, MemberCount: 100, Budget: 1e6})
		}
		member := startIdleMember(t, cluster, network.AddHost(simnet.HostConfig{}))
		first := member.getSession()
		if time.Sleep(10 * time.Minute); member.getSession() != first {
			t.Fatal("the member has left a coordinator that answers")
		}
		index := slices.Index(cluster.Addresses, first.conn.RemoteAddress().String())
		cluster.Machines[index].SetSuspended(true)
		defer cluster.Machines[index].SetSuspended(false)
		cluster.PublishCatalog(1-index, catalog.Catalog{Sequence: 3, MemberCount: 100, Budget: 1e6})
		if time.Sleep(time.Minute + 15*time.Second); member.Catalog().Sequence != 3 {
			t.Errorf("the member has catalog %d, expected the other coordinator's 3", member.Catalog().Sequence)
		}
	})
}

func TestCoordinatorThatIsCutOffConfirmsOnlyIfTheFirstOriginIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		machine := network.AddHost(simnet.HostConfig{})
		origin, err := transport.Listen(transport.Config{
			Identity: identitytest.NewServer(t, cluster.Authority, identity.RoleOrigin), Host: host.Host{Network: machine.NewProcess()}, Address: ":7401",
		})
		if err != nil {
			t.Fatal(err)
		}
		content := catalog.Catalog{
			Sequence: 2, MemberCount: 100, Budget: 1e6, Coordinators: cluster.Addresses,
			Origins: []catalog.Origin{{Address: netip.AddrPortFrom(machine.Address(), 7401).String(), Share: 1}},
		}
		cluster.PublishCatalog(0, content)
		cluster.IsCutOff.Store(true)
		machine.SetSuspended(true)
		member := startIdleMember(t, cluster, network.AddHost(simnet.HostConfig{}))
		if time.Sleep(answerTimeout / 4); member.IsConfirmed(member.Catalog()) {
			t.Error("the pack is confirmed before the first origin could answer")
		}
		if time.Sleep(answerTimeout); !member.IsConfirmed(member.Catalog()) {
			t.Error("the pack is unconfirmed, although only the coordinator answers")
		}

		content.Sequence = 3
		held := catalog.NewHolder(cluster.Authority.PublicKey())
		signed, err := catalog.Sign(cluster.Authority, content)
		if err == nil {
			_, err = held.Accept(signed.Signed())
		}
		if err != nil {
			t.Fatal(err)
		}
		machine.SetSuspended(false)
		coordinatortest.RunService(t, origin, func(ctx context.Context) error {
			for conn, err := origin.Accept(ctx); err == nil; conn, err = origin.Accept(ctx) {
				_ = catalogsync.Answer(conn, held, &wire.Document{}, nil) // The member repeats a failed exchange.
				context.AfterFunc(ctx, func() { conn.Close() })
			}
			return nil
		})
		if time.Sleep(2 * time.Minute); member.Catalog().Sequence != 3 {
			t.Errorf("the member has catalog %d, expected the first origin's 3", member.Catalog().Sequence)
		}
	})
}

func TestOneSenderCannotSpendTheEntriesForAnswers(t *testing.T) {
	member := newMember(t, identitytest.NewMember(t, identitytest.NewAuthority(t), 1), "")
	countQueued := func(sender signalSender, sourceCount, portCount int) (queuedCount int) {
		for index := range sourceCount * portCount {
			route := wire.Route{Public: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+index%portCount))}
			source := wire.Contact{Member: sender.member + identity.MemberID(index/portCount), Route: route}
			member.acceptSignal(receivedSignal{Signal: &wire.Signal{Target: 1, Source: source}, sender: sender})
			if len(member.signals) > 0 {
				<-member.signals
				queuedCount++
			}
		}
		return queuedCount
	}
	if actual := countQueued(signalSender{member: 2}, 1, 240); actual != maxSourceRouteCount {
		t.Errorf("answered %d routes of one member, expected %d", actual, maxSourceRouteCount)
	}
	if actual := countQueued(signalSender{3, true}, 240, 1); actual != maxRelayedRouteCount {
		t.Errorf("answered %d sources of one partner, expected %d", actual, maxRelayedRouteCount)
	}
	for range 20 {
		if countQueued(signalSender{member: 2}, 1, 1)+countQueued(signalSender{member: 4}, 1, 1) != 2 {
			t.Fatal("a repeated route or another member's signal was dropped")
		}
	}
	answerCount := 0
	for range 240 {
		answerCount += countQueued(signalSender{member: 5}, 1, 1)
	}
	if answerCount != maxSourceAnswerCount {
		t.Errorf("answered one route %d times, expected %d", answerCount, maxSourceAnswerCount)
	}
}

func TestOneSenderCannotOccupyEveryAnswerSlot(t *testing.T) {
	slots := &answerSlots{counts: map[signalSender]int{}}
	release := slots.acquireSlot(signalSender{2, true})
	for range signalQueueCapacity {
		slots.acquireSlot(signalSender{2, true})
	}
	if slots.acquireSlot(signalSender{member: 3}) == nil {
		t.Error("another sender gets no slot")
	}
	if release(); slots.acquireSlot(signalSender{2, true}) == nil {
		t.Error("a released slot stays in use")
	}
}
