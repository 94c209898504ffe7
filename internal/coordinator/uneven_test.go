package coordinator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/coordinator/evidence"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestUnevenRoundInformsBothSidesWithinTheAudience(t *testing.T) {
	const donor, public, punchable, departed, liar, outsider = 1, 2, 3, 4, 5, 6
	pack := catalog.Pack{Name: "jury", Group: "jury", Manifest: manifest.Header{
		TotalSize: 48e9, PieceSize: 1 << 20, Published: time.Now(), Deadline: time.Now().Add(36 * time.Hour),
	}}
	current := &catalog.Catalog{MemberCount: 100, Packs: []catalog.Pack{pack}, Groups: map[string]catalog.MemberSet{"jury": {donor, public, punchable, departed, liar}}}
	swaps, content := newUnevenSwaps(0, rand.New(rand.NewPCG(1, 2))), wire.ContentID(pack.Manifest.ContentID())
	for member := identity.MemberID(donor); member <= outsider; member++ {
		registered := &session{member: member, hasRoute: true}
		if member == punchable {
			registered.route.Reachability = wire.Punchable
		}
		swaps.setTerms(registered, wire.UnevenTerms{Content: content, Shortfall: 1000 * uint32(member-donor), HourlyCount: 600, Priority: 10 - uint32(member)})
		if member != liar {
			swaps.claims.useTable(current, content, func(table *evidence.Table) {
				for _, age := range []time.Duration{20 * time.Minute, 10 * time.Minute, 0} {
					table.AddDelivery(time.Now().Add(-age), wire.Delivery{Partner: member, ByteCount: 200 << 20})
				}
			})
		}
		// Neither another pack's withdrawal nor the end of a replaced session withdraws the terms.
		swaps.setTerms(registered, wire.UnevenTerms{Content: 7})
		swaps.removeSession(&session{member: member})
		if member == departed {
			swaps.removeSession(registered)
		}
	}
	actual := map[identity.MemberID][]identity.MemberID{}
	messages, _ := swaps.planRound(current, pack, 1)
	for receiver, message := range messages {
		for _, contact := range message.Contacts {
			actual[receiver.contact.Member] = append(actual[receiver.contact.Member], contact.Member)
		}
	}
	if expected := (map[identity.MemberID][]identity.MemberID{donor: {public, punchable}, punchable: {donor}}); !maps.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("actual contacts %v, expected %v", actual, expected)
	}
}
