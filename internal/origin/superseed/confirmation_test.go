package superseed

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

func TestPieceThatAMemberOutsideTheSampleHoldsIsNotSentAgain(t *testing.T) {
	for name, test := range map[string]struct {
		// The members up to finishingCount hold every piece, and the others density of those that are not rare.
		finishingCount identity.MemberID
		density        float64
		hasLeft        bool
		// isRescued is set if the members outside the sample have been rescued, so that their replies do not count.
		isRescued bool
	}{
		"handover":        {finishingCount: finishingMemberCount, density: 0.25},
		"loss":            {density: 0.5, hasLeft: true},
		"rescued holders": {finishingCount: finishingMemberCount, density: 0.25, isRescued: true},
	} {
		f := newSeederFixture()
		f.addMembers(sampleSize, Demand{UploadRate: 2e6})
		f.deliverAll()
		f.addMembers(sampleSize, Demand{UploadRate: 1e6})
		rarePieces := slices.Collect(f.held[1].All())[2:]
		heldPieces, expected := rarePieces[:len(rarePieces)/2], rarePieces[len(rarePieces)/2:]
		if test.isRescued {
			expected = rarePieces
			for member := identity.MemberID(sampleSize + 1); member <= 2*sampleSize; member++ {
				f.Update(f.now, member, Demand{UploadRate: 1e6, IsStarved: true, MissingCount: 1, Candidates: []int{0}})
				f.deliverGrants(1)
				f.Update(f.now, member, Demand{UploadRate: 1e6})
			}
		}
		if test.hasLeft {
			f.Remove(1)
		}
		f.now = f.now.Add(time.Minute)
		for round := range 2 {
			for _, member := range f.StartSample(f.now) {
				held := f.held[member].Clone()
				for piece := range fixturePieceCount {
					isShared := !slices.Contains(rarePieces, piece) && (f.random.Float64() < test.density || int(member)%4 == piece%4)
					if member <= test.finishingCount || isShared || round == 1 && slices.Contains(heldPieces, piece) {
						held.Set(piece)
					}
				}
				f.AddSampleReply(member, held)
			}
			f.FinishSample(f.now)
		}
		var actual []int
		for _, grant := range f.deliverAll() {
			actual = append(actual, grant.Piece)
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Errorf("%s: actual pieces %v, expected %v", name, actual, expected)
		}
	}
}

func TestConfirmationOmitsMembersThatHaveLeft(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(sampleSize, Demand{UploadRate: 2e6})
	f.deliverAll()
	f.addMembers(2, Demand{UploadRate: 1e6})
	f.sampleTwoClasses(slices.Collect(f.held[1].All()))
	f.Remove(sampleSize + 1)
	if actual, expected := f.StartSample(f.now), []identity.MemberID{sampleSize + 2}; !slices.Equal(actual, expected) {
		t.Errorf("actual members %v, expected %v", actual, expected)
	}
}
