package coordinator_test

import (
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/catalogsync"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestAmendmentsWaitForTheBudgetButRevokeAtOnce(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	issuer, stamp := cluster.Authority.NewIssuer(1), changelog.Stamp{Position: changelog.Position{Epoch: 1}}
	current, err := catalog.Sign(cluster.Authority, catalog.Catalog{
		Sequence: stamp.Position.Sequence(), Entry: stamp, Budget: 1, Coordinators: cluster.Addresses, ShopKey: catalog.ShopKey{PublicKey: issuer.PublicKey()},
	})
	if err != nil {
		t.Fatal(err)
	}
	sender := registerMember(t, cluster, 0, 9, tradingReport)
	sender.sendMessages(catalogsync.NewDocument(current))
	sender.requestCandidates(packContent) // The next registration then offers the base, apart from the first amendment.
	for _, member := range []identity.MemberID{1, 2} {
		revoked := registerMember(t, cluster, 0, member, tradingReport)
		stamp.Position.Index++
		envelope, _ := catalog.SignAmendment(issuer.PrivateKey(), current, *catalog.Membership{Revoked: catalog.MemberSet{member}}.ApplyTo(current), stamp)
		if current, err = current.Amend(envelope); err != nil {
			t.Fatal(err)
		}
		sender.sendMessages(catalogsync.NewDocument(current))
		revoked.waitForCatalog(current.Sequence)
		revoked.expectDisconnection()
	}
	other := dialCoordinator(t, cluster, 0, 3)
	other.sendMessages(&wire.Register{})
	if actual := receiveNext[*wire.RegisterResponse](other).Versions[wire.CatalogDocument]; actual != current.Sequence-1 {
		t.Errorf("actual sequence %d for other members, expected that of the first amendment, %d", actual, current.Sequence-1)
	}
}
