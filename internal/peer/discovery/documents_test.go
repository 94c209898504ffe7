package discovery

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/simnet"
)

// newLargeCatalog returns one of about 15 kB in epoch, which revokes no member below 100.
func newLargeCatalog(epoch, index uint32) catalog.Catalog {
	entry := changelog.Stamp{Position: changelog.Position{Epoch: epoch, Index: index}}
	content, random := catalog.Catalog{Sequence: entry.Position.Sequence(), Entry: entry, MemberCount: 120_000, Budget: 20e6}, rand.New(rand.NewPCG(1, 1))
	for member := identity.MemberID(100); member < 120_000; member += 1 + identity.MemberID(random.IntN(3)) {
		content.Revoked = append(content.Revoked, member)
	}
	return content
}

func signCatalog(t *testing.T, authority *identity.Authority, content catalog.Catalog) *catalog.Catalog {
	signed, err := catalog.Sign(authority, content)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

// Two branches have one sequence number, so the coordinator's delta does not fit the member's catalog.
func TestMemberOnAnotherBranchGetsTheWholeCatalog(t *testing.T) {
	for name, isConnected := range map[string]bool{"in a session": true, "at a registration": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
				machine, lost := network.AddHost(simnet.HostConfig{}), newLargeCatalog(1, 1)
				member := startIdleMember(t, cluster, machine)
				lost.Name, lost.Coordinators = "the lost branch", cluster.Addresses
				member.documents.AddCatalog(signCatalog(t, cluster.Authority, lost))
				time.Sleep(time.Minute)
				cluster.PublishCatalog(0, newLargeCatalog(1, 1))
				if time.Sleep(time.Minute); !isConnected {
					machine.SetOffline(true)
					time.Sleep(15 * time.Minute)
				}
				merged := newLargeCatalog(2, 2)
				cluster.PublishCatalog(0, merged)
				machine.SetOffline(false)
				if time.Sleep(2 * time.Minute); member.Catalog().Sequence != merged.Sequence || !member.IsRegistered() {
					t.Errorf("the member has %s, expected sequence %d and a session", member.Catalog().Describe(), merged.Sequence)
				}
			})
		})
	}
}

func TestPartnerOnAnotherBranchGetsTheWholeCatalog(t *testing.T) {
	t.Parallel()
	authority, lost, merged := identitytest.NewAuthority(t), newLargeCatalog(1, 1), newLargeCatalog(2, 2)
	informed, behind := newMember(t, identitytest.NewMember(t, authority, 1), ""), newMember(t, identitytest.NewMember(t, authority, 2), "")
	lost.Name = "the lost branch"
	behind.documents.AddCatalog(signCatalog(t, authority, lost))
	informed.documents.AddCatalog(signCatalog(t, authority, newLargeCatalog(1, 1)))
	informed.documents.AddCatalog(signCatalog(t, authority, merged))
	conn, err := behind.startServices().config.Endpoint.Dial(t.Context(), informed.startServices().config.Endpoint.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	behind.attachPartner(conn)
	coordinatortest.WaitUntil(t, "the partner has the merged catalog", func() bool { return behind.sequence.Load() == merged.Sequence })
}

func TestRegisteringAgainCostsNoCatalog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		machine := network.AddHost(simnet.HostConfig{})
		member := startIdleMember(t, cluster, machine)
		for epoch := range uint32(3) {
			cluster.PublishCatalog(0, newLargeCatalog(1+epoch, 1+epoch))
			time.Sleep(time.Minute)
		}
		countBytes := func() int64 { return machine.SentBytes() + cluster.Machines[0].SentBytes() }
		first, startBytes := member.getSession(), countBytes()
		first.conn.Close()
		if time.Sleep(2 * time.Minute); !member.IsRegistered() || member.getSession() == first {
			t.Fatal("the member has not registered again")
		}
		snapshot := member.documents.Snapshot()
		if actual := countBytes() - startBytes; len(snapshot.FormerCatalogs) != 3 || actual > int64(len(snapshot.Catalog.Signed())) {
			t.Errorf("both sides sent %d bytes with %d former catalogs, expected less than one catalog with 3", actual, len(snapshot.FormerCatalogs))
		}
	})
}
