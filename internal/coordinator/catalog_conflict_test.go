package coordinator_test

import (
	"errors"
	"os"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/catalogsync"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestConflictingCatalogRevokesAConnectedMember(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 3})
	member := registerMember(t, cluster, 0, 1, tradingReport)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, Revoked: []identity.MemberID{1}})
	var err error
	for err == nil {
		_, err = member.conn.Receive()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the revoked member is still connected")
	}
}

func TestNewMemberGetsTheLastSignedOfConflictingCatalogs(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, Revoked: []identity.MemberID{7}})
	registerMember(t, cluster, 0, 1, tradingReport)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 3})
	member := dialCoordinator(t, cluster, 0, 2)
	member.sendMessages(&wire.Register{})
	if actual := receiveNext[*wire.RegisterResponse](member).Versions[wire.CatalogDocument]; actual != 3 {
		t.Errorf("actual sequence %d, expected 3", actual)
	}
}

func TestMemberCanSendItsCatalogWithoutRegistering(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	signed, err := catalog.Sign(cluster.Authority, catalog.Catalog{Sequence: 2, Coordinators: cluster.Addresses})
	if err != nil {
		t.Fatal(err)
	}
	sender := dialCoordinator(t, cluster, 0, 1)
	sender.sendMessages(catalogsync.NewDocument(signed))
	if message, err := sender.conn.Receive(); err == nil {
		t.Fatalf("actual %T, expected the end of the connection", message)
	}
	member := dialCoordinator(t, cluster, 0, 2)
	member.sendMessages(&wire.Register{})
	if actual := receiveNext[*wire.RegisterResponse](member).Versions[wire.CatalogDocument]; actual != 2 {
		t.Errorf("actual sequence %d, expected 2", actual)
	}
}
