package coordinator_test

import (
	"slices"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// waitForContribution asks for a ticket until the coordinator has one.
func (c client) waitForContribution(content wire.ContentID) (byteCount int64) {
	c.t.Helper()
	coordinatortest.WaitUntil(c.t, "the member has a ticket", func() bool {
		c.sendMessages(&wire.DeliveryReport{Content: content}, &wire.CandidateRequest{Content: content, Count: 1})
		for {
			message, err := c.conn.Receive()
			switch message := message.(type) {
			case nil:
				c.t.Fatalf("receive a ticket: %v", err)
			case *wire.ContributionTicket:
				byteCount = message.ByteCount
				return true
			case *wire.Candidates:
				return false
			}
		}
	})
	return byteCount
}

func TestDeliveriesReachAMemberThatHasFailedOverAndSurviveARestart(t *testing.T) {
	const partner, expected = 1, 5000
	cluster := coordinatortest.StartCluster(t, 3)
	pack := catalog.Catalog{Sequence: 1, MemberCount: 10, Manifest: &manifest.Header{Version: 1, PieceSize: 1024, TableSize: 1, TotalSize: 1 << 20}}
	content := wire.ContentID(pack.Manifest.ContentID())
	var indexes []int
	for _, address := range catalog.RankCoordinators(partner, cluster.Addresses) {
		indexes = append(indexes, slices.Index(cluster.Addresses, address))
		cluster.PublishCatalog(indexes[len(indexes)-1], pack)
	}
	var clients []client // The partner is at its last choice.
	for rank, index := range indexes {
		clients = append(clients, registerMember(t, cluster, index, identity.MemberID(len(indexes)-rank), tradingReport))
	}
	clients[0].waitForCandidates(packContent, 1, 2) // The coordinators are linked.
	clients[1].waitForCandidates(packContent, 1, 3)
	clients[1].sendMessages(&wire.DeliveryReport{Content: content, Deliveries: []wire.Delivery{{Partner: partner, ByteCount: expected}}})
	if actual := clients[2].waitForContribution(content); actual != expected {
		t.Errorf("actual contribution %d, expected %d", actual, expected)
	}
	cluster.Stop(indexes[2])
	cluster.Start(indexes[2], nil)
	if actual := registerMember(t, cluster, indexes[2], partner, tradingReport).waitForContribution(content); actual != expected {
		t.Errorf("after a restart: actual contribution %d, expected %d", actual, expected)
	}
}
