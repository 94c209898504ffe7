package systemsim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/simnet"
)

// Member 5 arrives after the table has gone to another. It has pieces of the first copy when it goes offline, but has made no swap.
func TestMemberWithoutTheFormerTableTradesDuringAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("trades 12 MB")
	}
	t.Parallel()
	link := simnet.Link{UplinkBytesPerSecond: 60e3, QueueDuration: 300 * time.Millisecond}
	plan := Plan{
		Seed: cmp.Or(*selectedSeed, 1), PackSize: 12 << 20, PieceSize: 1 << 14, FileCount: 24, Budget: 1e6, PackLifetime: 24 * time.Hour,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
		Members: append(slices.Repeat([]MachinePlan{{Link: link}}, 4), MachinePlan{Link: link, Arrival: 2 * time.Second}),
		Faults: []Fault{
			{Kind: Offline, Machine: "member5", Start: 2400 * time.Millisecond, Duration: 23 * time.Second},
			{Kind: Crash, Machine: "origin0", Start: 20 * time.Second, Duration: 5 * time.Minute},
			{Kind: Correction, Start: 21 * time.Second, Seed: 1},
		},
	}
	const outageEnd, minPieceCount = 5 * time.Minute, 16
	if offsets := listEventOffsets(t, runWithTraces(t, plan), 5, trace.PieceReceived); offsets[minPieceCount-1] >= outageEnd {
		t.Errorf("member 5 had swapped %d pieces after %v, expected that before the origin returned", minPieceCount, offsets[minPieceCount-1])
	}
}
