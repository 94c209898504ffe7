package swap

import (
	"errors"
	"testing"
)

// A refused session cannot exceed the pair bound, so checkPairBound alone would
// pass if Open refused every pair after a loss.
func TestLossesOnOneSideRefuseOnlyAnExhaustedPair(t *testing.T) {
	t.Parallel()
	for seed := range 2 * uint64(*modelSeedCount) {
		pair := newModelPair(t, seed)
		peer, isDetected := pair.peers[0], seed%2 == 0
		for sessionIndex := range 10 {
			if _, refusal := pair.runSession(t); refusal != nil && !errors.Is(refusal, ErrExhausted) {
				t.Fatalf("seed %d, session %d: refusal %v, expected none or ErrExhausted", seed, sessionIndex, refusal)
			}
			switch fault := pair.random.IntN(10); {
			case fault < 2:
				pair.peers[fault].lostUpTo = pair.lastPiece
			case fault > 6:
				peer.restartWith(pair.drawLostLedger(peer), isDetected)
			}
		}
	}
}
