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
	"pollen/internal/protocol/uneven"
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

func TestRecipientMeetsTheDonorOfAnotherCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const donorID, settleTime = 1, 10 * time.Second
		cluster, network := coordinatortest.StartSimulatedCluster(t, 2)
		header := &manifest.Header{Version: 1, PieceSize: 1024, TableSize: 1, TotalSize: 1 << 20, Published: time.Now(), Deadline: time.Now().Add(3 * time.Minute)}
		content := wire.ContentID(header.ContentID())
		for index := range cluster.Addresses {
			cluster.PublishCatalog(index, catalog.Catalog{Sequence: 2, MemberCount: 100, DonorPercent: 10, Manifest: header})
		}
		time.Sleep(settleTime)
		register := func(member identity.MemberID, index int, terms *wire.UnevenTerms) client {
			c := dialAsMember(t, cluster, network, index, member)
			c.sendMessages(&wire.Register{Report: tradingReport}, &wire.RouteUpdate{Route: wire.Route{Reachability: wire.Punchable}}, terms)
			return c
		}
		const recipientID = 2
		donor := register(donorID, 0, &wire.UnevenTerms{Content: content, HourlyCount: 3600})
		recipient := register(recipientID, 1, &wire.UnevenTerms{Content: content, Shortfall: 300, HourlyCount: 3600, Priority: 1})
		for range 4 {
			time.Sleep(uneven.ComputeDeliveryInterval(header))
			donor.sendMessages(&wire.DeliveryReport{Content: content, Deliveries: []wire.Delivery{{Partner: recipientID, ByteCount: 16 << 10}}})
		}
		for expected, receiver := range map[identity.MemberID]client{recipientID: donor, donorID: recipient} {
			if err := receiver.conn.SetReadDeadline(time.Now().Add(settleTime)); err != nil {
				t.Fatal(err)
			}
			if actual := receiveNext[*wire.UnevenIntroductions](receiver); len(actual.Contacts) != 1 || actual.Contacts[0].Member != expected || actual.IsDonor != (expected == recipientID) {
				t.Errorf("actual %+v, expected member %d", actual, expected)
			}
		}
	})
}
