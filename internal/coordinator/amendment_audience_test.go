package coordinator_test

import (
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// deferGroupChange gives the coordinator two amendments, of which the second waits for the budget, and adds
// member 3 to the group of a pack and removes member 4. It returns that amendment's sequence and a connected member.
func deferGroupChange(t *testing.T, cluster *coordinatortest.Cluster) (uint64, client) {
	t.Helper()
	issuer, stamp := cluster.Authority.NewIssuer(1), changelog.Stamp{Position: changelog.Position{Epoch: 1}}
	header := manifest.Header{Version: 1, PieceSize: 1024, TableSize: 1, TotalSize: 1 << 20, Published: time.Now(), Deadline: time.Now().Add(time.Hour)}
	current, err := catalog.Sign(cluster.Authority, catalog.Catalog{
		Sequence: stamp.Position.Sequence(), Entry: stamp, Budget: 1, MemberCount: 10, Coordinators: cluster.Addresses, ShopKey: catalog.ShopKey{PublicKey: issuer.PublicKey()},
		Packs: []catalog.Pack{{Name: "jury", Group: "jury", Manifest: header}}, Groups: map[string]catalog.MemberSet{"jury": {4}},
	})
	if err != nil {
		t.Fatal(err)
	}
	sender := registerMember(t, cluster, 0, 9, tradingReport)
	sender.sendMessages(catalogsync.NewDocument(current))
	sender.requestCandidates(packContent) // The next registration then offers the base, apart from the first amendment.
	for index, change := range []catalog.SetChange{{}, {Added: catalog.MemberSet{3}, Removed: catalog.MemberSet{4}}} {
		member := identity.MemberID(index + 1)
		revoked := registerMember(t, cluster, 0, member, tradingReport)
		stamp.Position.Index++
		membership := catalog.Membership{Revoked: catalog.MemberSet{member}, Sets: map[string]catalog.SetChange{"jury": change}}
		envelope, _ := catalog.SignAmendment(issuer.PrivateKey(), current, *membership.ApplyTo(current), stamp)
		if current, err = current.Amend(envelope); err != nil {
			t.Fatal(err)
		}
		sender.sendMessages(catalogsync.NewDocument(current))
		revoked.waitForCatalog(current.Sequence)
	}
	return current.Sequence, sender
}

// getConfirmedSequence returns the sequence of the catalog that a registering member has when it gets its CatalogStatus.
func getConfirmedSequence(t *testing.T, cluster *coordinatortest.Cluster, member identity.MemberID) uint64 {
	t.Helper()
	c := dialCoordinator(t, cluster, 0, member)
	c.sendMessages(&wire.Register{})
	receiveNext[*wire.CatalogStatus](c)
	return c.documents.Snapshot().Versions[wire.CatalogDocument]
}

func TestDeferredAmendmentPrecedesTheConfirmationOfAMemberWhosePacksItChanges(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	sequence, _ := deferGroupChange(t, cluster)
	for member, expected := range map[identity.MemberID]uint64{3: sequence, 4: sequence, 5: sequence - 1} {
		if actual := getConfirmedSequence(t, cluster, member); actual != expected {
			t.Errorf("member %d: actual confirmed sequence %d, expected %d", member, actual, expected)
		}
	}
}

func TestAmendmentDelayFollowsTheLocalTime(t *testing.T) {
	t.Parallel()
	cluster, clock := coordinatortest.NewCluster(t, 1), new(hosttest.SteppedClock)
	cluster.Clock = clock
	cluster.Start(0, nil)
	sequence, _ := deferGroupChange(t, cluster)
	clock.StepWallTime(-time.Hour)
	clock.StepLocalTime(time.Minute)
	if actual := getConfirmedSequence(t, cluster, 5); actual != sequence {
		t.Errorf("actual sequence %d a minute after the amendment, expected %d", actual, sequence)
	}
}
