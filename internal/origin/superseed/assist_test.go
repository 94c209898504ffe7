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
			f.requestMissing(identity.MemberID(index+1), Demand{Shortfall: shortfall})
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
