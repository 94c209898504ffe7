package systemsim

import (
	"sync/atomic"
	"testing"
)

const natSeedCount, liveSeedCount, unevenSeedCount, choiceSeedCount = 16, 8, 6, 32

func TestNATHistories(t *testing.T) {
	runSeeds(t, natSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawNATPlan(seed)) })
}

func TestLiveHistories(t *testing.T) {
	runSeeds(t, liveSeedCount, func(t *testing.T, seed uint64) {
		playback := checkHistory(t, DrawLivePlan(seed)).Playback
		t.Logf("on_time=%d missed=%d resume_seconds=%.0f", playback.OnTimeCount, playback.MissedCount, playback.ResumeTime.Seconds())
	})
}

func TestUnevenHistories(t *testing.T) {
	seedCount := uint64(unevenSeedCount)
	if testing.Short() {
		seedCount = 2
	}
	var recipientCount atomic.Int64
	t.Cleanup(func() {
		if recipientCount.Load() == 0 && *selectedSeed == 0 && !testing.Short() {
			t.Error("no history had an uneven swap, expected some")
		}
	})
	runSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		recipientCount.Add(int64(len(checkHistory(t, DrawUnevenPlan(seed)).ExtraPieceCounts)))
	})
}

func TestChoiceHistories(t *testing.T) {
	runSeeds(t, choiceSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawChoicePlan(seed)) })
}
