package systemsim

import (
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

func TestEntryHistories(t *testing.T) {
	runSeeds(t, 5, 1, func(t *testing.T, seed uint64) {
		t.Logf("assembled_pieces=%d", checkHistory(t, DrawEntryPlan(seed)).AssembledCount)
	})
}

func TestLateMembersBarterForTheirFirstPieces(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	plan := DrawEntryPlan(1)
	plan.Faults = nil
	for index := range plan.Members { // A fast partner would complete before a barter over a distant link has ended.
		plan.Members[index].Link = simnet.Link{UplinkBytesPerSecond: 70e3, QueueDuration: 100 * time.Millisecond, Delay: 5 * time.Millisecond}
	}
	// Each newcomer assembles two pieces, and each of its two partners one.
	actual, expected := checkHistory(t, plan).AssembledCount, 4*(len(plan.Members)/2)
	if t.Logf("assembled_pieces=%d", actual); actual < expected*3/4 {
		t.Errorf("%d pieces were assembled from fragments, expected about %d", actual, expected)
	}
}
