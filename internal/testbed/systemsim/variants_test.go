package systemsim

import "testing"

const natSeedCount, liveSeedCount = 16, 12

func TestNATHistories(t *testing.T) {
	runSeeds(t, natSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawNATPlan(seed)) })
}

func TestLiveHistories(t *testing.T) {
	runSeeds(t, liveSeedCount, func(t *testing.T, seed uint64) {
		playback := checkHistory(t, DrawLivePlan(seed)).Playback
		t.Logf("on_time=%d missed=%d resume_seconds=%.0f", playback.OnTimeCount, playback.MissedCount, playback.ResumeTime.Seconds())
	})
}
