package roster

import (
	"slices"
	"testing"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

func TestRangesCannotGrowIntoEachOtherUntilNoneIsLeft(t *testing.T) {
	var next catalog.Catalog
	for StartRange(&next, false) == nil {
	}
	var starts []identity.MemberID
	for _, numbers := range next.ListMemberRanges() {
		starts = append(starts, numbers.First)
	}
	slices.Sort(starts)
	for index, start := range starts[1:] {
		if start-starts[index] < state.MaxMemberCount {
			t.Errorf("actual starts %d and %d, expected %d between them", starts[index], start, state.MaxMemberCount)
		}
	}
	if t.Log(len(starts), "ranges"); len(starts) < 680 {
		t.Errorf("actual %d ranges, expected about 740", len(starts))
	}
}
