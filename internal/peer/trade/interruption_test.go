package trade

import (
	"sync/atomic"
	"testing"
	"time"
)

// answerQueries gives the node a coordinator whose answer has the effect of answer, which may record an interruption.
func (n *testNode) answerQueries(answer func(interruptionCount *atomic.Uint64)) {
	var count atomic.Uint64
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.config.IsLedgerVerified, n.config.CountInterruptions = func() bool { return count.Load() == 0 }, count.Load
	n.config.ConfirmLedger = func() { answer(&count) }
}

func TestStalePartnerGetsNothingBeforeTheCoordinatorAnswers(t *testing.T) {
	for _, isInitiator := range []bool{false, true} {
		runPair(t, 50, func(t *testing.T, woken, stale *testNode) {
			stale.ledger.recordLoss()
			woken.answerQueries(func(*atomic.Uint64) {
				time.Sleep(time.Second)
				woken.ledger.recordLoss()
			})
			if isInitiator {
				woken.connectTo(stale, packInfo.Content)
			} else {
				stale.connectTo(woken, packInfo.Content)
			}
			time.Sleep(time.Minute)
			expectEqual(t, "bytes sent", woken.Totals().SentBytes+stale.Totals().SentBytes, 0)
		})
	}
}

func TestEachInterruptionBeginsTheWaitAgain(t *testing.T) {
	runPair(t, 50, func(t *testing.T, interrupted, stale *testNode) {
		stale.ledger.recordLoss()
		interrupted.connectTo(startNode(t, 3, newMemorySwarm(packInfo, 0, 0)), packInfo.Content)
		time.Sleep(time.Hour)
		interrupted.answerQueries(func(count *atomic.Uint64) { count.CompareAndSwap(0, 1) })
		expectEqual(t, "refusal", measureRefusal(interrupted, stale).Truncate(5*time.Second), time.Minute)
	})
}

func TestInterruptionDuringAHandshakeRefusesAStalePartner(t *testing.T) {
	runPair(t, 50, func(t *testing.T, interrupted, stale *testNode) {
		stale.ledger.recordLoss()
		interrupted.answerQueries(func(*atomic.Uint64) {})
		var readCount atomic.Int64
		interrupted.config.IsLedgerVerified = func() bool { return readCount.Add(1) == 1 } // only for its own Handshake
		interrupted.connectTo(stale, packInfo.Content)
		time.Sleep(time.Second)
		expectEqual(t, "bytes sent", interrupted.Totals().SentBytes, 0)
	})
}
