package discovery

import (
	"context"
	"sync"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// recordingTrader has fixed terms, and records its recipients.
type recordingTrader struct {
	terms      wire.UnevenTerms
	recipients sync.Map
}

func (r *recordingTrader) ComputeTerms() wire.UnevenTerms   { return r.terms }
func (r *recordingTrader) CanDonate(identity.MemberID) bool { return true }

func (r *recordingTrader) Donate(_ context.Context, conn *transport.Conn) error {
	r.recipients.Store(conn.Remote().Member, nil)
	return conn.Close()
}

func TestDonorConnectsOnlyToTheRecipientWithATicket(t *testing.T) {
	header := *testHeader
	header.Published = time.Now().Truncate(time.Second)
	header.Deadline = header.Published.Add(5 * time.Minute)
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, Manifest: &header, MemberCount: 3, DonorPercent: 10})
	traders := make([]recordingTrader, 3)
	// Both recipients make the same claim, but the third member delivers enough to finish.
	deliveries := []wire.Delivery{{Partner: 2, ByteCount: header.TotalSize / 60}, {Partner: 3, ByteCount: header.TotalSize / 8}}
	for index, member := range startMembers(t, cluster, len(traders)) {
		traders[index].terms = wire.UnevenTerms{Shortfall: []uint32{0, 500, 500}[index], HourlyCount: 3600}
		t.Cleanup(wait.StartTask(t.Context(), func(ctx context.Context) { member.ArrangeUnevenSwaps(ctx, &header, &traders[index]) }))
		if index == 0 {
			t.Cleanup(wait.StartTask(t.Context(), func(ctx context.Context) {
				member.ReportDeliveries(ctx, &header, func(wire.ContentID) []wire.Delivery { return deliveries })
			}))
		}
	}
	coordinatortest.WaitUntil(t, "member 1 has donated to member 2", func() bool {
		_, found := traders[0].recipients.LoadAndDelete(identity.MemberID(2))
		return found
	})
	for index := range traders {
		for recipient := range traders[index].recipients.Range {
			t.Errorf("member %d also donated to member %d", index+1, recipient)
		}
	}
}

func TestSlowMembersGetTicketsAtEveryCoordinator(t *testing.T) {
	const memberCount = 8
	header := *testHeader
	header.Published = time.Now().Truncate(time.Second)
	header.Deadline = header.Published.Add(time.Minute)
	cluster := coordinatortest.StartCluster(t, 2)
	for index := range cluster.Addresses {
		cluster.PublishCatalog(index, catalog.Catalog{Sequence: 2, Manifest: &header, MemberCount: memberCount, AssistLimit: 1})
	}
	members := startMembers(t, cluster, memberCount)
	// Member 1 is the only partner of the others.
	deliveries := make([][]wire.Delivery, memberCount)
	for index := identity.MemberID(1); index < memberCount; index++ {
		deliveries[0], deliveries[index] = append(deliveries[0], wire.Delivery{Partner: index + 1, ByteCount: 1}), []wire.Delivery{{Partner: 1, ByteCount: 1}}
	}
	for index, member := range members {
		t.Cleanup(wait.StartTask(t.Context(), func(ctx context.Context) {
			member.ReportDeliveries(ctx, &header, func(wire.ContentID) []wire.Delivery { return deliveries[index] })
		}))
	}
	for _, member := range members {
		coordinatortest.WaitUntil(t, "the member has a valid ticket", func() bool {
			ticket, self := member.ShortfallTicket(), member.config.Identity
			return ticket.Verify(self, self.Member(), wire.ContentID(header.ContentID())) == nil
		})
	}
}
