package systemsim

import (
	"testing"
	"time"
)

// In most of the sleeps, a segment has been released that the player has yet to fetch.
func TestViewerPlaysNothingStaleAfterASleep(t *testing.T) {
	t.Parallel()
	plan := Plan{
		Seed: 1, PackSize: 1 << 16, PieceSize: 1 << 12, FileCount: 1, Budget: 1e6,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: make([]MachinePlan, 4),
		Stream: &StreamPlan{Rates: []int64{10e3}, ChunkDuration: 2 * time.Second, Deadline: 6 * time.Second},
	}
	for index := range 8 {
		plan.Faults = append(plan.Faults, Fault{
			Kind: Sleep, Machine: formatName(memberRole, 1+index%2), Start: time.Duration(1+index) * 15 * time.Second, Duration: 5 * time.Second, Seed: uint64(index),
		})
	}
	checkHistory(t, plan)
}
