package superseed

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestFirstCopyFollowsRanksAndThenIndexes(t *testing.T) {
	f := newSeederFixture(func(config *Config) { config.PieceCount, config.PieceRanks = 6, []uint8{0, 0, 2, 1, 2, 1} })
	f.addMembers(1, Demand{})
	f.now = f.now.Add(time.Minute)
	var actual []int
	for _, grant := range f.deliverAll() {
		actual = append(actual, grant.Piece)
	}
	if expected := []int{0, 1, 3, 5, 2, 4}; !slices.Equal(actual, expected) {
		t.Errorf("granted %v, expected %v", actual, expected)
	}
}

func TestFirstCopyOmitsOnlyWhatEveryMemberSkips(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(2, Demand{})
	f.RecordSkip(1, 500, math.MaxInt)
	if actual := f.UnassignedCount(); actual != fixturePieceCount {
		t.Errorf("%d pieces are unassigned while one member wants all, expected %d", actual, fixturePieceCount)
	}
	f.RecordSkip(2, 400, 300)
	f.now = f.now.Add(time.Minute)
	if actual := len(f.deliverAll()); actual != fixturePieceCount-200 {
		t.Errorf("granted %d pieces, expected all but the 200 that both skip", actual)
	}
	f.addMembers(1, Demand{})
	f.now = f.now.Add(time.Minute)
	for _, member := range f.StartSample(f.now) {
		f.AddSampleReply(member, f.held[member].Clone())
	}
	if actual := f.FinishSample(f.now); actual != 200 {
		t.Errorf("a sample with a new member returned %d pieces, expected 200", actual)
	}
}

func TestFirstCopyBeginsWithWhatAMemberPrefers(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(1, Demand{})
	f.RecordPreference(1, 900, math.MaxInt)
	f.now = f.now.Add(time.Minute)
	grants := f.deliverAll()
	checkOneCopy(t, grants)
	if slices.ContainsFunc(grants[:100], func(grant Grant) bool { return grant.Piece < 900 }) {
		t.Errorf("the first grants are %v, expected pieces 900 and up", grants[:100])
	}
}
