package systemsim

import (
	"testing"
)

func TestEntryHistories(t *testing.T) {
	runSeeds(t, 5, 1, func(t *testing.T, seed uint64) {
		t.Logf("assembled_pieces=%d", checkHistory(t, DrawEntryPlan(seed)).AssembledCount)
	})
}

func TestLateMembersBarterForTheirFirstPieces(t *testing.T) {
	t.Parallel()
	plan := DrawEntryPlan(1)
	plan.Faults = nil
	// Each newcomer assembles two pieces, and each of its two partners one.
	if actual, expected := checkHistory(t, plan).AssembledCount, 4*(len(plan.Members)/2); actual < expected*3/4 {
		t.Errorf("%d pieces were assembled from fragments, expected about %d", actual, expected)
	}
}
