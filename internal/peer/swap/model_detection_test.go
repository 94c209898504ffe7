package swap

import "testing"

// A member may detect its loss only after a session that had reached any state. Unless that
// session delivered a piece, the pair must not exceed the bound once both have detected theirs.
func TestPairBoundHoldsAfterLateDetectionOnBothSides(t *testing.T) {
	t.Parallel()
	checkedCount := 0
	for seed := range 4 * uint64(*modelSeedCount) {
		pair, hadLateDetection := newModelPair(t, seed), false
		countDeliveries := func() int { return len(pair.peers[0].taken) + len(pair.peers[1].taken) }
		for sessionIndex := range 12 {
			hasUndetectedLoss, deliveryCount := pair.peers[0].hasUndetectedLoss || pair.peers[1].hasUndetectedLoss, countDeliveries()
			maxBalance, refusal := pair.runSession(t)
			if hasUndetectedLoss && countDeliveries() > deliveryCount {
				break // The exception to the pair bound may apply.
			}
			if !hasUndetectedLoss && maxBalance > MaxBalance {
				t.Fatalf("seed %d, session %d: balance %d, expected at most %d", seed, sessionIndex, maxBalance, MaxBalance)
			}
			if hadLateDetection && !hasUndetectedLoss && refusal == nil {
				checkedCount++
			}
			hadLateDetection = hadLateDetection || hasUndetectedLoss
			for _, peer := range pair.peers {
				switch fault := pair.random.IntN(8); {
				case fault < 2:
					peer.restartWith(pair.drawLostLedger(peer), fault == 0)
				case fault < 7:
					peer.detectLoss()
				}
			}
		}
	}
	if checkedCount == 0 {
		t.Error("no session opened after a late detection")
	}
}
