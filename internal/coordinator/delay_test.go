package coordinator

import (
	"math"
	"testing"
	"time"
)

func TestEstimatedDelayNeverExceedsTheActualOne(t *testing.T) {
	for name, uptimes := range map[string][]int64{
		"equal rates": {1, 60_001, 120_001}, "slow sender": {1, 59_971, 119_941}, "unknown": {0, 0, 0}, "out of range": {5, math.MaxInt64, math.MinInt64, 1},
	} {
		var estimator delayEstimator
		for index, uptimeMilli := range uptimes {
			if actual := estimator.estimateDelay(time.Unix(60*int64(index), 0), uptimeMilli); actual != 0 {
				t.Errorf("%s: actual delay %s of message %d, expected 0", name, actual, index)
			}
		}
	}
}

// This is an expected failure. The sender is a virtual machine that was paused for 20 s, and no message has waited.
func TestKnownIssuePauseOfEveryClockCountsAsDelay(t *testing.T) {
	var estimator delayEstimator
	estimator.estimateDelay(time.Unix(0, 0), 1)
	if actual := estimator.estimateDelay(time.Unix(60, 0), 40_001).Round(time.Second); actual != 20*time.Second {
		t.Errorf("actual delay %s, expected the pause of 20s", actual)
	}
}
