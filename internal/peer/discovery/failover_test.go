package discovery

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// startLargeAudience returns coordinators whose members ask for keys only every few minutes.
func startLargeAudience(t *testing.T) (*coordinatortest.Cluster, *simnet.Network) {
	t.Helper()
	cluster, network := coordinatortest.StartSimulatedCluster(t, 3)
	for index := range cluster.Addresses {
		cluster.PublishCatalog(index, catalog.Catalog{Sequence: 2, MemberCount: 3000, Budget: 1e6, Coordinators: cluster.Addresses})
	}
	return cluster, network
}

// startConfiguredMember sets the endpoint, identity, host and logger of config.
func startConfiguredMember(t *testing.T, cluster *coordinatortest.Cluster, machine *simnet.Host, config Config) *Service {
	t.Helper()
	var err error
	config.Identity, config.Logger = identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...), slog.New(slog.DiscardHandler)
	config.Host = host.Host{Network: machine.NewProcess(), Clock: new(hosttest.SteppedClock)}
	if config.Endpoint, err = transport.Listen(transport.Config{Identity: config.Identity, Host: config.Host, Address: ":7410"}); err != nil {
		t.Fatal(err)
	}
	member := New(config)
	coordinatortest.RunService(t, config.Endpoint, member.Run)
	return member
}

func buildCompleteReport() wire.Report {
	return wire.Report{Content: packContent, State: wire.StateComplete}
}

func suspendCoordinatorOf(t *testing.T, cluster *coordinatortest.Cluster, registered *session) {
	machine := cluster.Machines[slices.Index(cluster.Addresses, registered.conn.RemoteAddress().String())]
	machine.SetSuspended(true)
	t.Cleanup(func() { machine.SetSuspended(false) })
}

// The round trip fits FirstRegistrationTimeout once, but not twice.
func TestMemberWithALongRoundTripAbandonsNoHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := startLargeAudience(t)
		const roundTrip = FirstRegistrationTimeout * 2 / 3
		var hasAnswer atomic.Bool
		startConfiguredMember(t, cluster, network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: roundTrip / 2}}), Config{
			Report: buildCompleteReport, OnReceipts: func(*wire.Receipts) { hasAnswer.Store(true) },
		})
		if time.Sleep(4 * roundTrip); !hasAnswer.Load() {
			t.Error("the member's Register has no answer after four round trips, expected one after three")
		}
	})
}

func TestMemberDialsTheCoordinatorThatStoppedAnsweringLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := startLargeAudience(t)
		machine := network.AddHost(simnet.HostConfig{})
		member := startConfiguredMember(t, cluster, machine, Config{Report: buildCompleteReport})
		coordinatortest.WaitUntil(t, "the member is registered", member.IsRegistered)
		first := member.getSession()
		suspendCoordinatorOf(t, cluster, first)
		first.sendRequest(&wire.Document{Kind: wire.KeysDocument})
		<-first.closed
		if time.Sleep(FirstRegistrationTimeout - time.Millisecond); !member.IsRegistered() {
			t.Error("the member is not registered before one dial can have timed out")
		}
	})
}

func TestMemberLeavesACoordinatorThatSendsNoReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := startLargeAudience(t)
		var period atomic.Pointer[wire.Period]
		member := startConfiguredMember(t, cluster, network.AddHost(simnet.HostConfig{}), Config{
			Report: func() wire.Report {
				report := buildCompleteReport()
				if current := period.Load(); current != nil {
					report.Periods = []wire.Period{*current}
				}
				return report
			},
			OnReceipts: func(receipts *wire.Receipts) {
				for id, receipt := range receipts.ByPeriod {
					period.Store(&wire.Period{ID: id, Content: packContent, Receipt: receipt})
				}
			},
		})
		coordinatortest.WaitUntil(t, "the member is registered", member.IsRegistered)
		completePack := func(id uint32) {
			period.Store(&wire.Period{ID: id, Content: packContent})
			member.reportChanged.Notify()
			if time.Sleep(30 * time.Second); period.Load().LacksReceipt() {
				t.Errorf("period %d has no receipt", id)
			}
		}
		first := member.getSession()
		if completePack(1); member.getSession() != first {
			t.Fatal("the member has left a coordinator that answers")
		}
		member.setSentinel(false) // A sentinel asks every 30 s.
		suspendCoordinatorOf(t, cluster, first)
		completePack(2)
	})
}
