package audit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// listDonorEvents returns an uneven swap in which member 1 gives pieces 0 to 2 of 16 KiB.
func listDonorEvents(recipient identity.MemberID, takenPiece uint64) []trace.Event {
	events := []trace.Event{
		{Kind: trace.SwapRequested, Sequence: 1, Piece: takenPiece},
		{Kind: trace.SwapAgreed, Sequence: 1, Piece: 0, OtherPiece: takenPiece},
		{Kind: trace.SwapAgreed, Sequence: 2, Piece: 1, OtherPiece: noPiece},
		{Kind: trace.SwapAgreed, Sequence: 3, Piece: 2, OtherPiece: noPiece},
		{Kind: trace.BlockSent, Sequence: 1, Piece: 0},
		{Kind: trace.BlockReceived, Sequence: 1, Piece: takenPiece},
		{Kind: trace.PieceReceived, Sequence: 1, Piece: takenPiece},
		{Kind: trace.BlockSent, Sequence: 2, Piece: 1},
		{Kind: trace.BlockSent, Sequence: 3, Piece: 2},
	}
	for index := range events {
		events[index].Partner, events[index].Length = recipient, 16<<10
	}
	return events
}

func TestUnevenSwapsAreChecked(t *testing.T) {
	first, second := listDonorEvents(2, 3), listDonorEvents(3, 4)
	restarted := slices.Concat(first, listStartEvents(3), second)
	rollback := DiskFault{Kind: DiskRolledBack, IsAtomic: true, SnapshotTime: time.Unix(3, 1), Time: time.Unix(12, 1), DetectionDeadline: time.Unix(100, 0)}
	overdue := rollback
	overdue.DetectionDeadline = time.Unix(15, 0)
	for name, test := range map[string]struct {
		percent  int
		events   []trace.Event
		faults   []DiskFault
		expected []Rule
	}{
		"within the cap":           {34, first, nil, nil},
		"the setting is off":       {0, first, nil, []Rule{DonorCap}},
		"above the cap":            {33, first, nil, []Rule{DonorCap}},
		"a restart renews the cap": {34, restarted, nil, []Rule{DonorCap}},
		"undetectable rollback":    {34, restarted, []DiskFault{rollback}, nil},
		"ignored rollback":         {34, restarted, []DiskFault{overdue}, []Rule{DonorCap}},
		"the donor needs nothing":  {34, listDonorEvents(2, 0), nil, []Rule{TradeRule}},
		"a piece for nothing":      {34, first[2:3], nil, []Rule{TradeRule}},
		"four pieces for one": {34, append(first[:4:4],
			trace.Event{Kind: trace.SwapAgreed, Partner: 2, Sequence: 4, OtherPiece: noPiece}), nil, []Rule{TradeRule}},
		"sent before the receipt": {34, slices.Concat(first[:5], first[7:]), nil, []Rule{Exposure, PairBound}},
	} {
		h := newHistory(&Run{UnevenSwapsPercent: test.percent}, Member{ID: 1, DiskFaults: test.faults})
		for index, event := range slices.Concat(listStartEvents(3), test.events) {
			event.Time, event.Content = int64(index+1)*int64(time.Second), testContent
			if index == 0 {
				for piece := range uint64(3) {
					h.applyEvent(trace.Event{Kind: trace.PieceGranted, Content: testContent, Piece: piece})
				}
			}
			h.applyEvent(event)
		}
		h.checkDonorCap()
		h.checkExcesses(nil)
		if actual := slices.Sorted(maps.Keys(h.result.Violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: actual violations %v, expected %v", name, h.result.Violations, test.expected)
		}
	}
}
