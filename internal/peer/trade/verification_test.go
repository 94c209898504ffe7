package trade

import (
	"testing"
	"time"
)

// measureRefusal connects once a second and returns the time until the nodes trade.
func measureRefusal(first, second *testNode) time.Duration {
	start := time.Now()
	for second.Totals().SentBytes == 0 && time.Since(start) < time.Hour {
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Second)
	}
	return time.Since(start)
}

func TestUnverifiedMemberTradesWithOthersForAMinuteFirst(t *testing.T) {
	for _, hasPartnerLostHistory := range []bool{false, true} {
		runPair(t, 50, func(t *testing.T, unverified, partner *testNode) {
			unverified.isUnverified, partner.isUnverified = true, !hasPartnerLostHistory
			if hasPartnerLostHistory {
				partner.ledger.recordLoss()
			}
			intact := startNode(t, 3, newMemorySwarm(packInfo, 0, 0))
			unverified.connectTo(intact, packInfo.Content)
			partner.connectTo(intact, packInfo.Content)
			expectEqual(t, "refusal", measureRefusal(unverified, partner).Truncate(5*time.Second), time.Minute)
		})
	}
}

func TestUnverifiedMembersWithNobodyElseTradeAfterFiveSeconds(t *testing.T) {
	runPair(t, 50, func(t *testing.T, first, second *testNode) {
		first.isUnverified, second.isUnverified = true, true
		expectEqual(t, "refusal", measureRefusal(first, second).Truncate(5*time.Second), 5*time.Second)
	})
}

// copiedLedger is a ledger that no coordinator has confirmed.
type copiedLedger struct{ Ledger }

func (copiedLedger) IsUnconfirmedCopy() bool { return true }

func TestUnconfirmedCopyStaysUnverifiedAfterTheTimeout(t *testing.T) {
	engine := &Engine{config: Config{Ledger: copiedLedger{}}, verification: verification{deadline: time.Now()}}
	expectEqual(t, "unverified", engine.isLedgerUnverifiedLocked(time.Now().Add(time.Hour)), true)
}
