package systemsim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// Member 5 arrives after the table has gone to another. It has pieces of the first copy when it goes offline, but has made no swap.
// The origin may have sent them to another member too. Once everybody has them, no program could swap for it.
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
	// In about one run of 100, its first piece is still on its way when it goes offline.
	err := checkTradingOfLateMember(t, runWithTraces(t, plan))
	if errors.Is(err, errNoKeptPiece) {
		err = checkTradingOfLateMember(t, runWithTraces(t, plan))
	}
	if err != nil {
		t.Error(err)
	}
}

var errNoKeptPiece = errors.New("member 5 had no data piece of the correction before the origin returned, expected those that it got at the start")

// checkTradingOfLateMember returns an error unless member 5 kept its pieces, and swapped during the outage if anybody lacked one of them.
func checkTradingOfLateMember(t *testing.T, directory string) error {
	const outageEnd, minSwapCount, maxSwapDelay = 5 * time.Minute, 16, 10 * time.Second
	heldTimes, swapCount := readCorrectionProgress(t, directory, 5, outageEnd)
	if len(heldTimes) == 0 {
		return errNoKeptPiece
	}
	for other := identity.MemberID(1); other < 5 && swapCount < minSwapCount; other++ {
		otherTimes, _ := readCorrectionProgress(t, directory, other, outageEnd)
		for piece, heldTime := range heldTimes {
			if otherTime, isHeld := otherTimes[piece]; !isHeld || otherTime-heldTime > int64(maxSwapDelay) {
				return fmt.Errorf("member 5 swapped %d pieces before the origin returned, expected %d: member %d lacked its piece %d for over %v", swapCount, minSwapCount, other, piece, maxSwapDelay)
			}
		}
	}
	return nil
}

// readCorrectionProgress returns the Unix nanoseconds at which member first held each data piece of the second
// version, and the number of pieces that it received in swaps. Both end at the given time after its start.
func readCorrectionProgress(t *testing.T, directory string, member identity.MemberID, end time.Duration) (heldTimes map[uint64]int64, swapCount int) {
	const tablePieceCount = 2
	var start int64
	var formerContent uint64
	heldTimes = map[uint64]int64{}
	err := trace.ReadDirectory(audit.MemberDirectory(directory, member), func(event trace.Event) {
		switch start = cmp.Or(start, event.Time); {
		case time.Duration(event.Time-start) >= end:
		case event.Kind == trace.StoreOpened:
			formerContent = cmp.Or(formerContent, event.Content)
		case event.Kind == trace.PieceReceived:
			swapCount++
		case (event.Kind == trace.PieceRestored || event.Kind == trace.PieceHeld) && event.Content != formerContent:
			for piece := max(event.Piece, tablePieceCount); piece < event.Piece+max(uint64(event.Length), 1); piece++ {
				heldTimes[piece] = cmp.Or(heldTimes[piece], event.Time)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return heldTimes, swapCount
}
