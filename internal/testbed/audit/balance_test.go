package audit

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/trace"
)

// startUnpaidSwaps makes member 1 start count transfers that are never paid, before its
// other swaps. It returns a time between the two groups.
func (e *evidence) startUnpaidSwaps(count uint64) time.Time {
	for index := range count {
		sequence := 9 + index
		e.insertAfter(trace.PieceHeld, 2,
			trace.Event{Kind: trace.SwapRequested, Partner: 2, Sequence: sequence, Piece: 3},
			trace.Event{Kind: trace.SwapAgreed, Partner: 2, Sequence: sequence, OtherPiece: 3},
			trace.Event{Kind: trace.BlockSent, Partner: 2, Sequence: sequence})
		e.events[1] = slices.Insert(e.events[1], 3, trace.Event{Kind: trace.SwapRequested, Partner: 1, Sequence: sequence})
	}
	isFirstPaidSwap := func(event trace.Event) bool { return event.Kind == trace.SwapRequested && event.Sequence == 1 }
	return time.Unix(int64(slices.IndexFunc(e.events[0], isFirstPaidSwap)), 1)
}

func TestResidualExcessIsLimitedInSizeAndTime(t *testing.T) {
	for name, test := range map[string]struct {
		unpaidCount                          uint64
		rollbackDelay                        time.Duration
		expectedResidual, expectedViolations int
	}{
		"balance of 4":              {3, 0, 3, 1},
		"balance of 5":              {4, 0, 0, 5},
		"balance of 3":              {2, 0, 3, 0},
		"rollback after the excess": {2, time.Minute, 0, 3},
	} {
		e := newEvidence()
		faultTime := e.startUnpaidSwaps(test.unpaidCount) // Each unpaid transfer beyond 2 is a violation before any fault.
		e.run.Members[0].DiskFaults = []DiskFault{{Time: faultTime.Add(test.rollbackDelay), Kind: DiskRolledBack, DetectionDeadline: time.Unix(100, 0)}}
		e.run.Members[1].DiskFaults = []DiskFault{{Time: faultTime, Kind: DiskWiped}}
		if actual := e.runAudit(t); actual.ResidualExcessCount != test.expectedResidual || actual.ViolationCount() != test.expectedViolations {
			t.Errorf("%s: result = %+v, expected %d residual excesses and %d violations", name, actual, test.expectedResidual, test.expectedViolations)
		}
	}
}

func TestRollbackDoesNotExcuseATransferSentWithoutAnAgreement(t *testing.T) {
	e := newEvidence()
	e.insertAfter(trace.PieceHeld, 2, trace.Event{Kind: trace.BlockSent, Partner: 2, Sequence: 9})
	e.events[1] = slices.Insert(e.events[1], 3, trace.Event{Kind: trace.SwapRequested, Partner: 1, Sequence: 9})
	faultTime := time.Unix(int64(e.findEvent(trace.BlockSent, 0)+1), 1)
	e.run.Members[0].DiskFaults = []DiskFault{{Time: faultTime, Kind: DiskRolledBack, DetectionDeadline: time.Unix(100, 0)}}
	if actual := e.runAudit(t); actual.ViolationCount() != 1 {
		t.Errorf("result = %+v, expected one violation", actual)
	}
}

func TestRollbackOfTheTakerExcusesNoEarlierExcess(t *testing.T) {
	e := newEvidence()
	rollbackTime := e.startUnpaidSwaps(3)
	e.run.Members[0].DiskFaults = []DiskFault{{Time: time.Unix(int64(e.findEvent(trace.BlockSent, 0)+4), 1), Kind: DiskWiped}} // at a balance of 2
	e.run.Members[1].DiskFaults = []DiskFault{{Time: rollbackTime, Kind: DiskRolledBack, DetectionDeadline: time.Unix(100, 0)}}
	if actual := e.runAudit(t); actual.ViolationCount() != 1 {
		t.Errorf("result = %+v, expected one violation", actual)
	}
}

func TestResidualExcessIsAtMostTheBalanceThatWasLost(t *testing.T) {
	for lostCount, expectedViolations := range map[int]int{1: 3, 2: 0} {
		e := newEvidence()
		e.startUnpaidSwaps(3)
		faultTime := time.Unix(int64(e.findEvent(trace.BlockSent, 0)+3*(lostCount-1)+1), 1)
		e.run.Members[0].DiskFaults = []DiskFault{{Time: faultTime, Kind: DiskRolledBack, DetectionDeadline: time.Unix(100, 0)}}
		e.run.Members[1].DiskFaults = []DiskFault{{Time: faultTime, Kind: DiskWiped}}
		if actual := e.runAudit(t); actual.ViolationCount() != expectedViolations {
			t.Errorf("a lost balance of %d and a later one of 4: result = %+v, expected %d violations", lostCount, actual, expectedViolations)
		}
	}
}

// A member detects a wipe only if the disk had a swap.
func TestOnlyAWipeThatDiscardsASwapEndsAnUndetectedRollback(t *testing.T) {
	for name, hasRestoredSwap := range map[string]bool{"empty disk": false, "disk with a swap": true} {
		e := newEvidence()
		faultTime := e.startUnpaidSwaps(2)
		rollback := DiskFault{Time: faultTime, Kind: DiskRolledBack, DetectionDeadline: time.Unix(100, 0)}
		expectedViolations := 0
		if hasRestoredSwap {
			rollback.SnapshotTime, expectedViolations = time.Unix(int64(e.findEvent(trace.BlockSent, 0)+1), 1), 3
		}
		e.run.Members[0].DiskFaults = []DiskFault{rollback, {Time: faultTime.Add(time.Millisecond), Kind: DiskWiped}}
		e.run.Members[1].DiskFaults = []DiskFault{{Time: faultTime, Kind: DiskWiped}}
		if actual := e.runAudit(t); actual.Violations[PairBound].Count != expectedViolations || actual.ResidualExcessCount != 3-expectedViolations {
			t.Errorf("%s: result = %+v, expected %d of 3 excesses to be violations", name, actual, expectedViolations)
		}
	}
}
