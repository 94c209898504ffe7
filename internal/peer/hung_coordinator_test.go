package peer

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
)

// startIdleMembers starts members without a pack, of which every other one is public. Each knows all.
func startIdleMembers(t *testing.T, cluster *coordinatortest.Cluster, network *simnet.Network, count int) (members []*Peer, machines []*simnet.Host) {
	var contacts []wire.Contact
	for index := range count {
		member, kind := identity.MemberID(index+1), []simnet.NAT{simnet.NoNAT, simnet.PortPreserving}[index%2]
		machine := network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: 10 * time.Millisecond}, NAT: kind})
		p, err := New(Config{
			Invitation: cluster.Authority.Invite(member, cluster.Addresses), OutputDirectory: t.TempDir(),
			Host: host.Host{Network: machine.NewProcess()}, ListenAddress: ":7410",
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(wait.StartTask(t.Context(), func(ctx context.Context) {
			if err := p.Run(ctx); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		}))
		machines = append(machines, machine)
		route := wire.Route{Reachability: []wire.Reachability{wire.Public, wire.Punchable}[index%2], Public: netip.AddrPortFrom(machine.Address(), 7410)}
		members, contacts = append(members, p), append(contacts, wire.Contact{Member: member, Route: route})
	}
	for index, p := range members {
		for _, contact := range slices.Delete(slices.Clone(contacts), index, index+1) {
			p.discovery.RecordContact(contact.Member, contact)
		}
	}
	return members, machines
}

func TestIdleMembersOfAHungCoordinatorLearnOfACorrectionFromOthers(t *testing.T) {
	const memberCount, timeout = 24, 3 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 2)
		content := catalog.Catalog{Sequence: 2, MemberCount: 120_000, Budget: 20e6}
		for index := range cluster.Addresses {
			cluster.PublishCatalog(index, content)
		}
		members, _ := startIdleMembers(t, cluster, network, memberCount)
		time.Sleep(10 * time.Minute)
		cluster.Machines[0].SetSuspended(true)
		defer cluster.Machines[0].SetSuspended(false)
		content.Sequence++
		cluster.PublishCatalog(1, content)
		start := time.Now()
		for slices.ContainsFunc(members, func(p *Peer) bool { return p.discovery.Catalog().Sequence != content.Sequence }) {
			time.Sleep(time.Second)
		}
		if t.Logf("the last member had the catalog after %v", time.Since(start)); time.Since(start) > timeout {
			t.Errorf("expected at most %v", timeout)
		}
	})
}

func TestIdleMemberWithoutAServerLearnsOfACorrectionFromOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		content := catalog.Catalog{Sequence: 2, MemberCount: 2, Budget: 20e6}
		cluster.PublishCatalog(0, content)
		members, machines := startIdleMembers(t, cluster, network, 2)
		time.Sleep(time.Minute)
		network.Partition(machines[1])
		content.Sequence++
		cluster.PublishCatalog(0, content)
		time.Sleep(time.Second)
		cluster.Machines[0].SetOffline(true)
		network.Heal()
		if time.Sleep(3 * time.Minute); members[1].discovery.Catalog().Sequence != content.Sequence {
			t.Errorf("the member has catalog %d, expected %d", members[1].discovery.Catalog().Sequence, content.Sequence)
		}
	})
}
