package superseed

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

func TestTableOnlyDemandIsServedBesideTheFirstCopy(t *testing.T) {
	f := newSeederFixture()
	for member := range identity.MemberID(2) {
		f.now = f.now.Add(time.Hour)
		f.Update(f.now, 100+member, Demand{NeedsOnlyTable: true, IsStarved: true, MissingCount: 1, Candidates: []int{0, fixturePieceCount - 1}})
		grant, isGranted := f.Next(f.now)
		if _, hasMore := f.Next(f.now.Add(time.Minute)); !isGranted || grant.Piece != 0 || hasMore {
			t.Fatalf("member %d: actual %+v, %t and more %t, expected only piece 0", member, grant, isGranted, hasMore)
		}
		f.RecordOutcome(f.now, grant.Member, grant.Piece, GrantDelivered)
		f.Remove(grant.Member)
	}
	f.addMembers(1, Demand{})
	checkOneCopy(t, f.deliverAll())
}

func TestTableOnlyDemandsShareAReducedRate(t *testing.T) {
	f := newSeederFixture()
	for member := range identity.MemberID(100) {
		f.Update(f.now, 100+member, Demand{NeedsOnlyTable: true, IsStarved: true, MissingCount: 1, Candidates: []int{0}})
	}
	f.now = f.now.Add(time.Hour)
	maxCount, grantCount := 1+f.countPiecesIn(excessRescueBurst)/maxExcessSlowdown, 0
	for _, isGranted := f.Next(f.now); isGranted; _, isGranted = f.Next(f.now) {
		grantCount++
	}
	if grantCount == 0 || grantCount > maxCount {
		t.Errorf("actual %d grants at once, expected 1 to %d", grantCount, maxCount)
	}
}
