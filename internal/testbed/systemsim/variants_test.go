package systemsim

import (
	"sync/atomic"
	"testing"
)

const natSeedCount, liveSeedCount, unevenSeedCount, choiceSeedCount = 16, 12, 6, 32

// slowShortSeedCount is for the plans that take about a minute each under the race detector.
const slowShortSeedCount = 2

func TestNATHistories(t *testing.T) {
	runSeeds(t, natSeedCount, shortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawNATPlan(seed)) })
}

func TestLiveHistories(t *testing.T) {
	runSeeds(t, liveSeedCount, shortSeedCount, func(t *testing.T, seed uint64) {
		playback := checkHistory(t, DrawLivePlan(seed)).Playback
		t.Logf("on_time=%d missed=%d resume_seconds=%.0f", playback.OnTimeCount, playback.MissedCount, playback.ResumeTime.Seconds())
	}, 807505, 5200078, 9400065, 9400384, 8300147, 8400077, 8400165, 9200130, 11000001)
}

func TestEncoderHistories(t *testing.T) {
	runSeeds(t, liveSeedCount, slowShortSeedCount, func(t *testing.T, seed uint64) {
		playback := checkHistory(t, DrawEncoderPlan(seed)).Playback
		t.Logf("on_time=%d missed=%d interruptions=%d", playback.OnTimeCount, playback.MissedCount, playback.InterruptionCount)
	}, 9100079, 10001012)
}

func TestUnevenHistories(t *testing.T) {
	var recipientCount atomic.Int64
	t.Cleanup(func() {
		if recipientCount.Load() == 0 && *selectedSeed == 0 && runsAllSeeds() {
			t.Error("no history had an uneven swap, expected some")
		}
	})
	runSeeds(t, unevenSeedCount, slowShortSeedCount, func(t *testing.T, seed uint64) {
		recipientCount.Add(int64(len(checkHistory(t, DrawUnevenPlan(seed)).ExtraPieceCounts)))
	})
}

func TestStorageHistories(t *testing.T) {
	runSeeds(t, choiceSeedCount, shortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawStoragePlan(seed)) }, 8100602, 8100642, 8101099)
}

func TestChoiceHistories(t *testing.T) {
	runSeeds(t, choiceSeedCount, shortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawChoicePlan(seed)) }, 800401, 805627)
}
