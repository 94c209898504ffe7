package superseed

import (
	"testing"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// rescueUntilRefused has members 1 to memberCount claim starvation for as long as it earns them pieces.
func (f *seederFixture) rescueUntilRefused(memberCount identity.MemberID) (grants []Grant) {
	for previousCount := -1; len(grants) > previousCount; {
		previousCount = len(grants)
		for member := range memberCount {
			f.requestMissing(member+1, Demand{IsStarved: true})
		}
		grants = append(grants, f.deliverAll()...)
	}
	return grants
}

func TestLoneMemberIsRescuedWithoutDelay(t *testing.T) {
	f := newSeederFixture(skipSeeding)
	f.addMembers(1, Demand{})
	checkOneCopy(t, f.rescueUntilRefused(1))
}

func TestFullSampleRescuesWhatNoSwapCanSupply(t *testing.T) {
	for name, test := range map[string]struct {
		missingCounts          []int
		firstMissing, expected int
	}{
		"no file table":          {[]int{100, 40}, 0, 2},
		"uneven pair":            {[]int{100, 40}, 2, 60},
		"swaps in flight":        {[]int{46, 40}, 2, 0},
		"enough for all to swap": {[]int{100, 40, 60}, 2, 0},
	} {
		f := newSeederFixture(skipSeeding)
		f.addMembers(len(test.missingCounts), Demand{})
		for index, missingCount := range test.missingCounts {
			held := bitmap.NewFull(fixturePieceCount)
			for offset := range missingCount {
				held.Clear(test.firstMissing + 100*index + offset)
			}
			f.held[identity.MemberID(index+1)] = held
		}
		f.now = f.now.Add(time.Minute)
		for _, member := range f.StartSample(f.now) {
			f.AddSampleReply(member, f.held[member].Clone())
		}
		f.FinishSample(f.now)
		f.Update(f.now, 1, Demand{UploadRate: 1e6})
		grantCount := len(f.deliverAll())
		gainedCount := f.held[1].Count() - (fixturePieceCount - test.missingCounts[0])
		if grantCount != test.expected || gainedCount != test.expected {
			t.Errorf("%s: member 1 gained %d pieces from %d grants, expected %d", name, gainedCount, grantCount, test.expected)
		}
	}
}

func TestMembersThatLackTheSamePiecesGetDistinctOnes(t *testing.T) {
	f := newSeederFixture(skipSeeding)
	f.addMembers(4, Demand{})
	for member := range f.held {
		f.Update(f.now, member, Demand{IsStarved: true, MissingCount: 4, Candidates: []int{5, 6, 7, 8}})
	}
	if grants := f.deliverAll(); len(grants) != 4 || countDistinctPieces(grants) != 4 {
		t.Errorf("actual grants %v, expected one distinct piece each", grants)
	}
}

func TestStarvationLiarsShareOneCopyAndDelayNobody(t *testing.T) {
	const liarCount = 20
	f := newSeederFixture(skipSeeding)
	f.addMembers(liarCount, Demand{})
	if actual, limit := len(f.rescueUntilRefused(liarCount)), fixturePieceCount+liarCount*(rescueAllowance+1); actual > limit {
		t.Errorf("pieces for liars: actual %d, expected at most %d", actual, limit)
	}
	f.Remove(1)
	f.Update(f.now, 1, Demand{IsEmpty: true})
	f.deliverAll()
	f.Update(f.now, 1, Demand{IsEmpty: true})
	if grants := append(f.deliverAll(), f.rescueUntilRefused(liarCount)...); len(grants) > 0 {
		t.Errorf("reconnecting and claiming an empty disk twice earned %v", grants)
	}
	f.addMembers(1, Demand{IsStarved: true, MissingCount: 1, Candidates: []int{9}})
	f.now = f.now.Add(time.Second)
	grants := f.rescueUntilRefused(liarCount)
	if len(grants) < 2 || len(grants) > 2+100/liarCount || grants[0].Member != liarCount+1 {
		t.Errorf("actual grants %v, expected the honest member first and then 1/%d of a second's budget", grants, liarCount)
	}
}

func TestStarvationDuringInitialSeedingCostsNoExtraPiece(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(50, Demand{})
	grants := f.deliverGrants(fixturePieceCount - 1)
	for member := range f.held {
		f.requestMissing(member, Demand{IsStarved: true})
	}
	checkOneCopy(t, append(grants, f.deliverAll()...))
}

func TestMemberThatAwaitsACorrectionsTableDoesNotLookEmpty(t *testing.T) {
	f := newSeederFixture(skipSeeding, func(config *Config) { config.IsCorrection = true })
	f.now = f.now.Add(time.Hour)
	f.addMembers(1, Demand{IsEmpty: true})
	for piece, expected := range []int{0, fixturePieceCount - f.config.TablePieceCount} {
		f.held[1].Set(piece)
		f.now = f.now.Add(time.Minute)
		for _, member := range f.StartSample(f.now) {
			f.AddSampleReply(member, f.held[member].Clone())
		}
		if actual := f.FinishSample(f.now); actual != expected || f.IsSeeding() {
			t.Errorf("with %d of 2 table pieces: actual %d lost pieces, expected %d and no new first copy", piece+1, actual, expected)
		}
	}
}

func TestNewCohortOfACorrectedPackGetsAFirstCopy(t *testing.T) {
	f := newSeederFixture(skipSeeding, func(config *Config) { config.IsCorrection = true })
	f.now = f.now.Add(time.Hour)
	f.addMembers(100, Demand{IsEmpty: true})
	checkOneCopy(t, f.deliverAll())
}
