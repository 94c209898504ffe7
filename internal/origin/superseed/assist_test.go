package superseed

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

func TestAssistCoversWholeShortfallsCheapestFirst(t *testing.T) {
	shortfalls := []int{60, 10, 101, 30}
	for name, test := range map[string]struct {
		limitPieces int64
		remaining   time.Duration // the budget is 100 pieces a second
		expected    []int
	}{
		"only narrow misses": {1000, time.Hour, []int{60, 10, 0, 30}},
		"operator's limit":   {99, time.Hour, []int{0, 10, 0, 30}},
		"budget to deadline": {1000, 200 * time.Millisecond, []int{0, 10, 0, 0}},
		"disabled":           {0, time.Hour, []int{0, 0, 0, 0}},
		"deadline passed":    {1000, 0, []int{0, 0, 0, 0}},
	} {
		f := newSeederFixture(skipSeeding, func(config *Config) {
			config.Deadline, config.AssistLimit = config.StartTime.Add(test.remaining), test.limitPieces*int64(config.PieceSize)
		})
		f.addMembers(len(shortfalls), Demand{})
		for index, shortfall := range shortfalls {
			f.requestMissing(identity.MemberID(index+1), Demand{Shortfall: shortfall, ConfirmedShortfall: shortfall})
		}
		actual := make([]int, len(shortfalls))
		for _, grant := range f.deliverAll() {
			actual[grant.Member-1]++
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: pieces for shortfalls %v: actual %v, expected %v", name, shortfalls, actual, test.expected)
		}
	}
}

// newAssistFixture returns an origin at elapsed of 10 hours, with an assist limit in pieces.
func newAssistFixture(elapsed time.Duration, limitPieces int64, priorityMembers ...identity.MemberID) *seederFixture {
	f := newSeederFixture(skipSeeding, func(config *Config) {
		config.Published, config.Deadline = config.StartTime.Add(-elapsed), config.StartTime.Add(10*time.Hour-elapsed)
		config.AssistLimit, config.PriorityMembers = limitPieces*int64(config.PieceSize), priorityMembers
	})
	f.addMembers(3, Demand{})
	return f
}

// expectAssist sends the shortfalls that are not zero, and compares the pieces that each member then gets.
func (f *seederFixture) expectAssist(t *testing.T, shortfalls, expected [3]int) {
	t.Helper()
	for index, shortfall := range shortfalls {
		if shortfall > 0 {
			f.requestMissing(identity.MemberID(index+1), Demand{Shortfall: shortfall, ConfirmedShortfall: shortfall})
		}
	}
	var actual [3]int
	for _, grant := range f.deliverAll() {
		actual[grant.Member-1]++
	}
	if actual != expected {
		t.Errorf("pieces for shortfalls %v: actual %v, expected %v", shortfalls, actual, expected)
	}
}

func TestAssistKeepsItsLimitForLaterAndSmallerShortfalls(t *testing.T) {
	f := newAssistFixture(4*time.Hour, 100)
	f.expectAssist(t, [3]int{90, 5, 0}, [3]int{0, 5, 0})
	f.expectAssist(t, [3]int{0, 0, 40}, [3]int{})
	if !f.HasDemand() {
		t.Error("HasDemand is false although time alone creates a grant")
	}
	f.now = f.now.Add(5 * time.Hour)
	f.expectAssist(t, [3]int{}, [3]int{0, 0, 40})
}

func TestAssistStartsAtOnceIfTheBudgetCannotSendItLater(t *testing.T) {
	newAssistFixture(0, 10*3600*100).expectAssist(t, [3]int{90, 5, 101}, [3]int{90, 5, 0})
}

func TestAssistServesNamedMembersFirst(t *testing.T) {
	newAssistFixture(0, 120, 2).expectAssist(t, [3]int{20, 110, 0}, [3]int{0, 110, 0})
	newAssistFixture(9*time.Hour, 120, 2).expectAssist(t, [3]int{20, 110, 0}, [3]int{0, 110, 0})
	// One that cannot be completed blocks nobody.
	newAssistFixture(9*time.Hour, 120, 2).expectAssist(t, [3]int{20, 121, 0}, [3]int{20, 0, 0})
}

func TestSmallClaimsEarnNoMoreThanOneLargeClaim(t *testing.T) {
	f := newAssistFixture(9*time.Hour, 1000)
	for range 99 {
		f.expectAssist(t, [3]int{1, 0, 0}, [3]int{1, 0, 0})
	}
	f.requestMissing(1, Demand{Shortfall: 1})
	f.requestMissing(2, Demand{Shortfall: 5})
	if actual := f.deliverAll(); len(actual) != 6 || actual[5].Member != 1 {
		t.Errorf("actual grants %v, expected 5 to member 2 and then 1 to member 1", actual)
	}
	f.expectAssist(t, [3]int{1, 0, 0}, [3]int{})
}

func TestAssistLeavesPartOfTheTotalForRescue(t *testing.T) {
	f := newAssistFixture(10*time.Hour-time.Minute, 1000)
	f.SetRemainingEgress(int64(float64((fixturePieceCount+50)*f.config.PieceSize) / assistPayloadShare))
	f.expectAssist(t, [3]int{20, 60, 0}, [3]int{20, 0, 0})
}

func TestAssistServesConfirmedClaimsFirst(t *testing.T) {
	f := newAssistFixture(10*time.Hour-time.Minute, 1000)
	f.requestMissing(1, Demand{Shortfall: 1})
	f.requestMissing(2, Demand{Shortfall: 1, ConfirmedShortfall: fixturePieceCount / 4})
	f.requestMissing(3, Demand{Shortfall: 2, ConfirmedShortfall: 2})
	expectOrder := func(expected ...identity.MemberID) {
		t.Helper()
		if actual := f.deliverAll(); !slices.EqualFunc(actual, expected, func(grant Grant, member identity.MemberID) bool { return grant.Member == member }) {
			t.Errorf("actual grants %v, expected them for members %v", actual, expected)
		}
	}
	expectOrder(3, 3, 2, 1)
	// Member 3 has used up its ticket.
	f.requestMissing(3, Demand{Shortfall: 1, ConfirmedShortfall: 2})
	f.requestMissing(2, Demand{Shortfall: 2, ConfirmedShortfall: fixturePieceCount / 4})
	expectOrder(2, 2, 3)
	// A restarted coordinator knows nothing of the members' earlier progress.
	f.requestMissing(2, Demand{Shortfall: 2, ConfirmedShortfall: fixturePieceCount / 4})
	f.requestMissing(3, Demand{Shortfall: 1, ConfirmedShortfall: fixturePieceCount / 2})
	expectOrder(3, 2, 2)
}

func TestUnconfirmedClaimsGetAnEighthOfAssist(t *testing.T) {
	f := newAssistFixture(10*time.Hour-time.Minute, 80)
	for range 10 {
		f.requestMissing(1, Demand{Shortfall: 2})
		f.requestMissing(2, Demand{Shortfall: 2})
		f.deliverAll()
	}
	f.expectAssist(t, [3]int{0, 0, 71}, [3]int{})
	f.expectAssist(t, [3]int{0, 0, 70}, [3]int{0, 0, 70})
}
