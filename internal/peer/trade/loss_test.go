package trade

import (
	"testing"
	"time"
)

func TestPairStillTradesAfterRepeatedPowerLossInMidSwap(t *testing.T) {
	const powerLossCount, batchSize = 5, 20
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Minute)
		firstStream := newMemorySwarm(liveInfo, 0, 0)
		secondStream := newMemorySwarm(liveInfo, 0, 0)
		for batch := range powerLossCount + 1 {
			first.crash()
			second.crash()
			firstStream.addPieces(2*batch*batchSize, batchSize)
			secondStream.addPieces((2*batch+1)*batchSize, batchSize)
			first.start()
			second.start()
			if batch > 0 && len(first.FindOpenSwaps(liveInfo.Content).Unacknowledged) == 0 {
				t.Fatalf("power loss %d interrupted no swap", batch)
			}
			first.AddSwarm(firstStream)
			second.AddSwarm(secondStream)
			for attempt := 0; first.Totals().SentBytes <= 5*testPieceSize; time.Sleep(testSendDelay / 4) {
				if first.countSessions() == 0 {
					attempt++
					if attempt > 2 {
						t.Fatalf("the pair does not trade after power loss %d", batch)
					}
					first.connectTo(second, liveInfo.Content)
				}
			}
		}
	})
}
