package systemsim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// Member 5 arrives after the table has gone to another. It has pieces of the first copy when it goes offline, but has made no swap.
// Whether it can then trade depends on who still lacks those pieces.
func TestMemberWithoutTheFormerTableKeepsItsPiecesDuringAnOutage(t *testing.T) {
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
	const outageEnd, tablePieceCount = 5 * time.Minute, 2
	var start int64
	var formerContent uint64
	keptCount := 0
	err := trace.ReadDirectory(audit.MemberDirectory(runWithTraces(t, plan), 5), func(event trace.Event) {
		start = cmp.Or(start, event.Time)
		if event.Kind == trace.StoreOpened {
			formerContent = cmp.Or(formerContent, event.Content)
		} else if event.Kind == trace.PieceRestored && event.Content != formerContent && event.Piece >= tablePieceCount && time.Duration(event.Time-start) < outageEnd {
			keptCount += int(event.Length)
		}
	})
	if err != nil || keptCount == 0 {
		t.Errorf("member 5 had %d data pieces of the correction before the origin returned (error %v), expected those that it got at the start", keptCount, err)
	}
}
