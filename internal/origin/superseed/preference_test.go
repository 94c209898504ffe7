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
	f.Remove(1)
	f.Update(f.now, 1, Demand{})
	if actual := f.UnassignedCount(); actual != 0 {
		t.Errorf("%d pieces are unassigned after a member that skips them reconnected, expected 0", actual)
	}
	f.addMembers(1, Demand{})
	f.now = f.now.Add(time.Minute)
	if actual := len(f.deliverAll()); actual != 200 {
		t.Errorf("granted %d pieces after a new member arrived, expected 200", actual)
	}
}

func TestOneEarlyMemberCannotCancelTheFirstCopyOfALargeSwarm(t *testing.T) {
	for _, skippedCount := range []int{400, 600, 999} {
		f := newSeederFixture(func(config *Config) { config.MemberCount = 120_000 })
		f.addMembers(1, Demand{})
		f.RecordSkip(1, fixturePieceCount-skippedCount, skippedCount)
		f.addMembers(200, Demand{IsEmpty: true, MissingCount: fixturePieceCount})
		f.now = f.now.Add(time.Minute)
		checkOneCopy(t, f.deliverAll())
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

func TestOtherMembersAreSeededWithAPreferredRangeNext(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(4, Demand{})
	f.RecordPreference(1, 900, math.MaxInt)
	f.now = f.now.Add(time.Minute)
	grants := f.deliverAll()
	checkOneCopy(t, grants)
	if slices.ContainsFunc(grants[:100], func(grant Grant) bool { return grant.Piece >= f.config.TablePieceCount && grant.Piece < 900 }) {
		t.Errorf("the first grants are %v, expected the file table and pieces 900 and up for all members", grants[:100])
	}
}
