package trade

import (
	"testing"
	"time"
)

func TestLateRoundsPostponeAStallByFewRounds(t *testing.T) {
	for _, roundTime := range []time.Duration{testStallTimeout / 20, testStallTimeout / 4, 10 * testStallTimeout} {
		start := time.Now()
		s := &session{swarm: &swarmState{config: RoundConfig{StallTimeout: testStallTimeout}}, lastProgress: start}
		limit := max(testStallTimeout, 8*roundTime)
		for elapsed := time.Duration(0); elapsed < limit; elapsed += roundTime {
			s.discountLocalDelayLocked(start.Add(elapsed+roundTime), start.Add(elapsed))
		}
		if actual := start.Add(limit).Sub(s.lastProgress); actual < testStallTimeout {
			t.Errorf("rounds of %v: %v counted after %v, expected at least %v", roundTime, actual, limit, testStallTimeout)
		}
	}
}
