package roster

import (
	"slices"
	"testing"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

func TestRangesKeepTheirDistanceAndDoNotRunOut(t *testing.T) {
	t.Parallel()
	var next catalog.Catalog
	for _, test := range []struct {
		rangeCount  int
		minDistance identity.MemberID
	}{{100, state.MaxMemberCount}, {5000, 10 * maxGapSize}} {
		var starts []identity.MemberID
		for len(next.LaterRanges) < test.rangeCount {
			_, err := StartRange(&next, false)
			requireNoError(t, err)
		}
		for _, numbers := range next.ListMemberRanges() {
			starts = append(starts, numbers.First)
		}
		slices.Sort(starts)
		for index, start := range starts[1:] {
			if start-starts[index] < test.minDistance {
				t.Errorf("actual starts %d and %d of %d, expected %d between them", starts[index], start, len(starts), test.minDistance)
			}
		}
	}
}

func TestRangeThatReachesAnotherContinuesElsewhere(t *testing.T) {
	transaction := (&state.State{Catalog: &catalog.Catalog{MemberCount: 2, LaterRanges: []catalog.MemberRange{{First: 3, Count: 1, IsDelegated: true}}}}).Begin()
	members, err := NewEditor(transaction, newAuthority(t)).AddMembers(2)
	if requireNoError(t, err); members[0] != 2 || members[1] < state.MaxMemberCount {
		t.Errorf("actual members %v, expected 2 and the start of a new range", members)
	}
}

func TestMailedMembersOfNearbyRangesInventNoMembers(t *testing.T) {
	next := &catalog.Catalog{}
	if includeMembers(next, []identity.MemberID{5_000_000, 5_000_003, 5_100_000}); next.MemberCount != 5 {
		t.Errorf("actual ranges %v, expected 4 and 1 members", next.ListMemberRanges())
	}
}
