package systemsim

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/simnet"
)

// The nine hold the file table, which the tenth once got as its first piece. Their uplinks are full, so they replace nobody.
func TestTenthMemberTradesWithinTenSeconds(t *testing.T) {
	t.Parallel()
	member := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 80e3, QueueDuration: 300 * time.Millisecond, Delay: 5 * time.Millisecond}}
	plan := Plan{
		Seed: max(*selectedSeed, 1), PackSize: 6 << 20, PieceSize: 64 << 10, FileCount: 4, Budget: 1e6,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: slices.Repeat([]MachinePlan{member}, 10),
	}
	plan.Members[9].Arrival = 25 * time.Second
	if offset := listEventOffsets(t, runWithTraces(t, plan), 10, trace.SwapAgreed)[0]; offset > 10*time.Second {
		t.Errorf("the tenth member agreed its first swap after %v, expected at most 10s", offset)
	}
}
