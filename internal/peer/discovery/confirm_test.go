package discovery

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/testbed/simnet"
)

func TestConfirmationExpiresOnlyWithoutAServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 100, Budget: 1e6})
		machine := network.AddHost(simnet.HostConfig{})
		member := startIdleMember(t, cluster, machine)
		for _, step := range []struct {
			isOffline bool
			duration  time.Duration
			expected  bool
		}{{false, 2 * confirmationLifetime, true}, {true, confirmationLifetime / 2, true}, {true, confirmationLifetime, false}, {false, time.Minute, true}} {
			machine.SetOffline(step.isOffline)
			if time.Sleep(step.duration); member.IsConfirmed(member.Catalog()) != step.expected {
				t.Errorf("step %+v: IsConfirmed is %t", step, !step.expected)
			}
		}
	})
}

func TestMemberReturnsToTheInvitationsCoordinatorWhenTheCatalogsAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 2)
		for index := range cluster.Addresses {
			cluster.PublishCatalog(index, catalog.Catalog{Sequence: 2, MemberCount: 100, Budget: 1e6})
		}
		member := startIdleMember(t, cluster, network.AddHost(simnet.HostConfig{}))
		listedIndex := slices.Index(cluster.Addresses, member.getSession().conn.RemoteAddress().String())
		cluster.PublishCatalog(listedIndex, catalog.Catalog{Sequence: 3, MemberCount: 100, Budget: 1e6, Coordinators: cluster.Addresses[listedIndex:][:1]})
		time.Sleep(time.Minute)
		cluster.Stop(listedIndex)
		cluster.PublishCatalog(1-listedIndex, catalog.Catalog{Sequence: 4, MemberCount: 100, Budget: 1e6, Coordinators: cluster.Addresses[1-listedIndex:][:1]})
		if time.Sleep(time.Minute); member.Catalog().Sequence != 4 {
			t.Errorf("the member has catalog %d, expected 4 from the coordinator that only its invitation lists", member.Catalog().Sequence)
		}
	})
}
