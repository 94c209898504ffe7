package systemsim

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

// Member 5 arrives after the table has gone to another. It has pieces of the first copy when it goes offline, but has made no swap.
func TestKnownIssueMemberWithoutTheFormerTableWaitsForAnOrigin(t *testing.T) {
	if testing.Short() {
		t.Skip("trades 12 MB")
	}
	t.Parallel()
	const minTradeTime = 18 * time.Second
	link := simnet.Link{UplinkBytesPerSecond: 60e3, QueueDuration: 300 * time.Millisecond}
	plan := Plan{
		Seed: 1, PackSize: 12 << 20, PieceSize: 1 << 14, FileCount: 24, Budget: 1e6, PackLifetime: 24 * time.Hour,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
		Members: append(slices.Repeat([]MachinePlan{{Link: link}}, 4), MachinePlan{Link: link, Arrival: 2 * time.Second}),
		Faults: []Fault{
			{Kind: Offline, Machine: "member5", Start: 2400 * time.Millisecond, Duration: 23 * time.Second},
			{Kind: Crash, Machine: "origin0", Start: 20 * time.Second, Duration: 5 * time.Minute},
			{Kind: Correction, Start: 21 * time.Second, Seed: 1},
		},
	}
	if actual := checkHistory(t, plan).RecoveryTime; actual < minTradeTime {
		t.Errorf("the last member finished %v after the outage, expected the known %v or more; remove this issue from the README", actual, minTradeTime)
	}
}
