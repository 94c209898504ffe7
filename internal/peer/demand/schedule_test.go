package demand

import (
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

func TestTradeDelayDoublesOnlyForAMemberWithPartners(t *testing.T) {
	// A swap takes 2 s, and the origin ends each batch of 2 pieces after the first.
	starved := &wire.PackDemand{IsStarved: true, UploadRate: 1000, MissingCount: 100, Candidates: make([]int, 8)}
	for hasPartners, expectedSeconds := range map[bool][]int{true: {2, 4, 8}, false: {2, 2, 2}} {
		schedule, now := NewSchedule(1000, 1000), time.Unix(1, 0)
		for batchIndex, seconds := range expectedSeconds {
			schedule.RecordDemand(now, starved)
			schedule.RecordGrant(now, true, time.Unix(0, 0))
			now = now.Add(time.Duration(seconds) * time.Second)
			if schedule.IsDue(now.Add(-1), starved, hasPartners) || !schedule.IsDue(now, starved, hasPartners) {
				t.Errorf("hasPartners = %t: expected the next demand exactly %d s after batch %d", hasPartners, seconds, batchIndex)
			}
		}
	}
}

func TestTradeDelayDoesNotDoubleForTheLastPieces(t *testing.T) {
	for _, test := range []struct {
		pieceCount, missingCount int
		expected                 time.Duration
	}{{1000, 16, 2 * time.Second}, {1000, 17, 8 * time.Second}, {64, 4, 2 * time.Second}, {64, 5, 8 * time.Second}} {
		schedule := NewSchedule(1000, test.pieceCount)
		for range 3 {
			schedule.RecordDemand(time.Unix(1, 0), &wire.PackDemand{IsStarved: true, MissingCount: test.missingCount, Candidates: make([]int, test.missingCount)})
			schedule.RecordGrant(time.Unix(1, 0), true, time.Unix(0, 0))
		}
		if actual := schedule.ComputeTradeDelay(1000, true); actual != test.expected {
			t.Errorf("%d of %d pieces missing: actual delay %v, expected %v", test.missingCount, test.pieceCount, actual, test.expected)
		}
	}
}

func TestOnlyAClaimOfStarvationExpiresWithInitialSeeding(t *testing.T) {
	for _, sent := range []wire.PackDemand{{IsStarved: true}, {IsEmpty: true}} {
		schedule := NewSchedule(1000, 1000)
		schedule.RecordStatus(wire.PackStatus{IsSeeding: true})
		schedule.RecordDemand(time.Unix(1, 0), &sent)
		schedule.RecordStatus(wire.PackStatus{})
		if actual := schedule.IsOpen(); actual != sent.IsEmpty {
			t.Errorf("demand %+v: actual IsOpen %t, expected %t", sent, actual, sent.IsEmpty)
		}
	}
}

func TestUnansweredDemandOfAnEmptyMemberIsRepeatedAfterSeeding(t *testing.T) {
	for _, isSeeding := range []bool{false, true} {
		schedule, now, empty := NewSchedule(1000, 1000), time.Unix(1, 0), &wire.PackDemand{IsEmpty: true, MissingCount: 1000}
		schedule.RecordStatus(wire.PackStatus{IsSeeding: isSeeding})
		schedule.RecordDemand(now, empty)
		if schedule.IsDue(now.Add(minEmptyRepeatInterval-1), empty, false) || schedule.IsDue(now.Add(minEmptyRepeatInterval), empty, false) == isSeeding {
			t.Errorf("isSeeding = %t: expected a repetition after exactly %v, and none during seeding", isSeeding, minEmptyRepeatInterval)
		}
	}
}
