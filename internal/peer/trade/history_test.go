package trade

import (
	"errors"
	"testing"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// tradeBriefly runs a short session, restarts both nodes and returns the bytes that they sent.
func tradeBriefly(first, second *testNode) int64 {
	first.connectTo(second, packInfo.Content)
	time.Sleep(20 * testSendDelay)
	for _, node := range []*testNode{first, second} {
		node.RemoveSwarm(node.ctx, packInfo.Content)
	}
	time.Sleep(time.Second)
	sentBytes := first.Totals().SentBytes + second.Totals().SentBytes
	first.restartAfter(func() {})
	second.restartAfter(func() {})
	return sentBytes
}

func (n *testNode) restartAfter(changeDisk func()) {
	n.crash()
	changeDisk()
	n.start()
}

func TestMembersThatLostTheSameSwapsTradeOnlyWithOthers(t *testing.T) {
	runPair(t, 50, func(t *testing.T, first, second *testNode) {
		third := startNode(t, 3, newMemorySwarm(packInfo, 150, 100))
		restoreFirst, restoreSecond := first.ledger.saveBackup(), second.ledger.saveBackup()
		tradeBriefly(first, second)
		tradeBriefly(first, third)
		tradeBriefly(second, third)
		first.restartAfter(restoreFirst)
		second.restartAfter(restoreSecond)

		// No coordinator takes part: the third node's records prove both rollbacks.
		expectEqual(t, "the first node trades with an intact one", tradeBriefly(first, third) > 0, true)
		expectEqual(t, "an intact node trades with the second one", tradeBriefly(third, second) > 0, true)
		expectEqual(t, "bytes sent between the restored nodes", tradeBriefly(first, second), 0)
	})
}

func TestOpenSessionEndsWhenBothMembersLearnOfALoss(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		first.ledger.recordLoss()
		second.ledger.recordLoss()
		time.Sleep(20 * testSendDelay)
		sentBytes := first.Totals().SentBytes
		time.Sleep(time.Minute)
		expectEqual(t, "the pair traded before the losses", sentBytes > 0, true)
		expectEqual(t, "bytes sent", first.Totals().SentBytes, sentBytes)
	})
}

func TestInitiatorBacksOffFromAPairWithoutHistory(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.ledger.recordLoss()
		second.ledger.recordLoss()
		first.connectTo(second, packInfo.Content)
		time.Sleep(10 * testStallTimeout)
		expectEqual(t, "sessions", first.countSessions(), 0)
		expectEqual(t, "skipped", first.shouldSkip(second.member, first.swarms[packInfo.Content]), true)
	})
}

func TestBackoffOfAPackSessionDoesNotDelayAStream(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		second.crash()
		time.Sleep(20 * testSendDelay)
		first.AddSwarm(newMemorySwarm(liveInfo, 0, 1))
		expectEqual(t, "skipped for the pack", first.shouldSkip(second.member, first.swarms[packInfo.Content]), true)
		expectEqual(t, "skipped for the stream", first.shouldSkip(second.member, first.swarms[liveInfo.Content]), false)
	})
}

func TestSessionAfterALossKeepsThePairThroughThePartnersLoss(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.ledger.recordLoss()
		restoreSecond := second.ledger.saveBackup()
		tradeBriefly(first, second)
		tradeBriefly(first, second) // Its Handshake states a position that the backup lacks.
		second.restartAfter(restoreSecond)
		expectEqual(t, "the pair trades", tradeBriefly(second, first) > 0, true)
		expectEqual(t, "losses", first.ledger.History().LossCount+second.ledger.History().LossCount, 2)
	})
}

func TestSecondDeviceWaitsUntilTheFirstHasFinishedItsSwaps(t *testing.T) {
	runPair(t, 50, func(t *testing.T, partner, firstDevice *testNode) {
		secondDevice := startNode(t, firstDevice.member, newMemorySwarm(packInfo, 150, 50))
		firstDevice.connectTo(partner, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		secondDevice.connectTo(partner, packInfo.Content)
		time.Sleep(5 * testSendDelay)
		firstDevice.RemoveSwarm(t.Context(), packInfo.Content)
		time.Sleep(time.Minute)
		secondDevice.connectTo(partner, packInfo.Content)
		time.Sleep(time.Minute)
		account, _ := swap.DecodeAccount(partner.ledger.Get(firstDevice.member))
		expectEqual(t, "write-off", account.HasWriteOff(), false)
		expectEqual(t, "pieces of the second device", len(secondDevice.pack.listHeld()), 100)
	})
}

func TestForgedPositionRecordsNoLoss(t *testing.T) {
	runPair(t, 100, func(t *testing.T, honest, liar *testNode) {
		forged := honest.ledger.History()
		forged.Runs = []wire.LedgerPosition{{Run: 1, Sequence: 1000}}
		swaps, err := swap.Open(swap.Statement{}, swap.Statement{History: forged})
		if err != nil {
			t.Fatal(err)
		}
		liar.ledger.Put(honest.member, swaps.Encode())
		expectEqual(t, "the pair trades", tradeBriefly(liar, honest) > 0, true)
		expectEqual(t, "losses", honest.ledger.History().LossCount, 0)
	})
}

func TestHandshakeOfAnAbandonedConnectionChangesNoRecord(t *testing.T) {
	runPair(t, 100, func(t *testing.T, initiator, responder *testNode) {
		initiator.connectTo(responder, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		delayed := &wire.Handshake{Content: packInfo.Content, Account: initiator.ledger.Get(responder.member), History: initiator.ledger.History()}
		time.Sleep(200 * testSendDelay)
		initiator.RemoveSwarm(t.Context(), packInfo.Content)
		time.Sleep(time.Minute)
		expected := responder.ledger.Get(initiator.member)
		conn := responder.acceptConn(initiator.member)
		expectEqual(t, "error", errors.Join(conn.Send(delayed), conn.Close()), nil)
		time.Sleep(time.Minute)
		expectEqual(t, "record", string(responder.ledger.Get(initiator.member)), string(expected))
	})
}

// recordLoss gives the ledger the evidence of a process that it lacks.
func (l *testLedger) recordLoss() { l.CheckPosition(wire.LedgerPosition{Run: 1, Sequence: 1}) }
