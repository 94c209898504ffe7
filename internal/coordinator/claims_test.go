package coordinator_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// A coordinator signs a ticket only for a member of which it has had a delivery.
func TestDeliveriesReachAMemberThatHasFailedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partner, reporter, settleTime = 1, 2, 10 * time.Second
		cluster, network := coordinatortest.StartSimulatedCluster(t, 3)
		header := &manifest.Header{Version: 1, PieceSize: 1024, TableSize: 1, TotalSize: 1 << 20, Published: time.Now(), Deadline: time.Now().Add(time.Minute)}
		content, ranking := wire.ContentID(header.ContentID()), catalog.RankCoordinators(partner, cluster.Addresses)
		for index := range cluster.Addresses {
			cluster.PublishCatalog(index, catalog.Catalog{Sequence: 2, MemberCount: 10, AssistLimit: 1 << 20, Manifest: header})
		}
		time.Sleep(settleTime)
		register := func(member identity.MemberID, rank int) client {
			c := dialAsMember(t, cluster, network, slices.Index(cluster.Addresses, ranking[rank]), member)
			c.sendMessages(&wire.Register{Report: tradingReport}, &wire.RouteUpdate{})
			c.requestCandidates(packContent)
			return c
		}
		failedOver := register(partner, 2)
		register(reporter, 1).sendMessages(&wire.DeliveryReport{Content: content, Deliveries: []wire.Delivery{{Partner: partner, ByteCount: 5000}}})
		time.Sleep(settleTime)
		failedOver.sendMessages(&wire.DeliveryReport{Content: content})
		if err := failedOver.conn.SetReadDeadline(time.Now().Add(settleTime)); err != nil {
			t.Fatal(err)
		}
		if actual := receiveNext[*wire.ShortfallTicket](failedOver); actual.PieceCount == 0 {
			t.Errorf("actual ticket %+v, expected a shortfall", actual)
		}
	})
}
