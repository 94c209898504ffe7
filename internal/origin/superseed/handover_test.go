package superseed

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const finishingMemberCount = 6

// sampleTwoClasses answers a sample in which the first members hold every piece that has been
// delivered, and the others their own and 40% of the rest, except exclusivePieces.
func (f *seederFixture) sampleTwoClasses(exclusivePieces []int, silentMembers ...identity.MemberID) {
	f.now = f.now.Add(time.Second)
	for _, member := range f.StartSample(f.now) {
		held := f.held[member].Clone()
		for piece := range f.seedQueue.delivered.All() {
			if member <= finishingMemberCount || f.random.Float64() < 0.4 && !slices.Contains(exclusivePieces, piece) {
				held.Set(piece)
			}
		}
		if !slices.Contains(silentMembers, member) {
			f.AddSampleReply(member, held)
		}
	}
	f.FinishSample(f.now)
}

func TestPiecesThatOnlyFinishingMembersHoldGoOnceToRemainingOnes(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(40, Demand{})
	f.deliverAll()
	exclusivePieces := slices.Collect(f.held[1].All())
	f.sampleTwoClasses(exclusivePieces)
	granted, recipients := bitmap.New(fixturePieceCount), map[identity.MemberID]bool{}
	for _, grant := range f.deliverAll() {
		if !granted.Set(grant.Piece) || grant.Member <= finishingMemberCount || recipients[grant.Member] {
			t.Errorf("grant %+v repeats a piece or a recipient, or is for a finishing member", grant)
		}
		recipients[grant.Member] = true
	}
	if actual := slices.Collect(granted.All()); !slices.Equal(actual, exclusivePieces) {
		t.Errorf("granted pieces: actual %v, expected %v", actual, exclusivePieces)
	}
	f.sampleTwoClasses(exclusivePieces, slices.Collect(maps.Keys(recipients))[:4]...)
	if grants := f.deliverAll(); len(grants) > 0 {
		t.Errorf("actual grants %v after the handover, expected none", grants)
	}
}

func TestDiscardedPieceIsHandedOverAgain(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(40, Demand{})
	f.deliverAll()
	exclusivePieces := []int{f.held[1].FindNext(fixturePieceCount / 2)}
	f.sampleTwoClasses(exclusivePieces)
	grant, _ := f.Next(f.now)
	f.RecordOutcome(f.now, grant.Member, grant.Piece, GrantDuplicate)
	f.sampleTwoClasses(exclusivePieces)
	if grants := f.deliverAll(); len(grants) != 1 || grants[0].Piece != exclusivePieces[0] {
		t.Errorf("actual grants %v, expected piece %d", grants, exclusivePieces[0])
	}
}

func TestFalseRepliesCostAtMostTheLimitOfHandovers(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(finishingMemberCount, Demand{})
	f.deliverGrants(fixturePieceCount * 4 / 5)
	f.addMembers(34, Demand{})
	f.deliverAll()
	var exclusivePieces []int
	for member := identity.MemberID(1); member <= finishingMemberCount; member++ {
		exclusivePieces = slices.AppendSeq(exclusivePieces, f.held[member].All())
	}
	f.sampleTwoClasses(exclusivePieces)
	if actual, limit := len(f.deliverAll()), int(maxHandoverShare*fixturePieceCount); len(exclusivePieces) <= limit || actual > limit {
		t.Errorf("actual %d grants for %d pieces, expected at most %d", actual, len(exclusivePieces), limit)
	}
}

func TestFreeRidersGetAtMostATenthFromAHandover(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(finishingMemberCount, Demand{})
	f.deliverAll()
	f.addMembers(2, Demand{})
	f.now = f.now.Add(ReconnectPeriod)
	f.sampleTwoClasses(slices.Collect(f.seedQueue.delivered.All()))
	f.deliverAll()
	if actual, limit := f.held[finishingMemberCount+1].Count(), fixturePieceCount/unmatchedDivisor; actual == 0 || actual > limit {
		t.Errorf("actual %d pieces, expected 1 to %d", actual, limit)
	}
}

func TestOneSlowMemberDoesNotAttractTheEndOfTheFirstCopy(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(finishingMemberCount+1, Demand{})
	f.deliverGrants(fixturePieceCount * 9 / 10)
	f.sampleTwoClasses(nil)
	heldCount := f.held[finishingMemberCount+1].Count()
	f.deliverAll()
	if actual := f.held[finishingMemberCount+1].Count() - heldCount; actual > fixturePieceCount/50 {
		t.Errorf("actual %d of the last %d pieces, expected an equal share", actual, fixturePieceCount/10)
	}
}

func TestEndOfTheFirstCopyAvoidsMembersThatKeepUpWithIt(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(20, Demand{})
	f.deliverGrants(fixturePieceCount * 9 / 10)
	f.sampleTwoClasses(nil)
	grants := f.deliverAll()
	if len(grants) < fixturePieceCount/10 || slices.ContainsFunc(grants, func(grant Grant) bool { return grant.Member <= finishingMemberCount }) {
		t.Errorf("actual grants %v, expected the last tenth of the pack for members above %d", grants, finishingMemberCount)
	}
}

func TestSamplesWithoutALossBecomeRarer(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(sampleSize, Demand{})
	f.deliverAll()
	sampleCount := 0
	for end := f.now.Add(time.Hour); f.now.Before(end); f.now = f.now.Add(time.Second) {
		if askedCount, _ := f.sendHoldingsNow(0, 0.6); askedCount > 0 {
			sampleCount++
		}
	}
	if sampleCount < 50 || sampleCount > 110 {
		t.Errorf("actual %d samples in an hour, expected 50 to 110", sampleCount)
	}
}

// The slow members hold too few copies to trade for every piece, and the fast ones lack over half of the pack.
func TestHandoverToFewSlowMembersStartsBeforeHalfOfThePack(t *testing.T) {
	const fastCount, memberCount = 3, 18
	for _, test := range []struct {
		fastPercent     int
		expectsHandover bool
	}{{35, false}, {45, true}} {
		f := newSeederFixture()
		f.addMembers(memberCount, Demand{})
		f.deliverAll()
		f.now = f.now.Add(time.Second)
		for _, member := range f.StartSample(f.now) {
			held := f.held[member].Clone()
			if member <= fastCount {
				held = bitmap.New(fixturePieceCount)
				held.SetRange(0, fixturePieceCount*test.fastPercent/100)
			}
			f.AddSampleReply(member, held)
		}
		f.FinishSample(f.now)
		if pieceCount := f.CountHandoverPieces(); (pieceCount > 0) != test.expectsHandover {
			t.Errorf("fastPercent %d: actual %d pieces in the handover, expected a handover: %t", test.fastPercent, pieceCount, test.expectsHandover)
		}
	}
}
