package trade

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

var (
	packInfo = SwarmInfo{Content: 1, PieceSize: testPieceSize}
	liveInfo = SwarmInfo{Content: 2, PieceSize: testPieceSize, IsUrgent: true}
)

// runPair runs test on a fake clock with two unconnected nodes that hold
// disjoint pieces: 100 and secondPieceCount.
func runPair(t *testing.T, secondPieceCount int, test func(t *testing.T, first, second *testNode)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		test(t, startNode(t, 1, newMemorySwarm(packInfo, 0, 100)), startNode(t, 2, newMemorySwarm(packInfo, 100, secondPieceCount)))
	})
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: actual %v, expected %v", name, actual, expected)
	}
}

func TestTradeStopsWhenOneSideHasNothingToGive(t *testing.T) {
	runPair(t, 30, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "pieces of the first node", len(first.pack.listHeld()), 130)
		expectEqual(t, "pieces of the second node", len(second.pack.listHeld()), 60)
	})
}

func TestSimultaneousConnectionsLeaveOneSession(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		second.connectTo(first, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "sessions", first.countSessions()+second.countSessions(), 2)
		expectEqual(t, "pieces", len(first.pack.listHeld()), 200)
	})
}

func TestRemovingASwarmFinishesItsAgreedSwaps(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		first.RemoveSwarm(t.Context(), packInfo.Content)
		time.Sleep(time.Second)
		totals := first.Totals()
		if totals.SentBytes == 0 || totals.SentBytes >= 100*testPieceSize {
			t.Fatalf("actual %d bytes sent, expected the swarm to be removed mid-transfer", totals.SentBytes)
		}
		expectEqual(t, "bytes received by the second node", second.Totals().ReceivedBytes, totals.ReceivedBytes)
		expectEqual(t, "unacknowledged pieces", len(first.FindOpenSwaps(packInfo.Content).Unacknowledged)+len(second.FindOpenSwaps(packInfo.Content).Unacknowledged), 0)
		expectEqual(t, "reservations", first.pack.countReserved()+second.pack.countReserved(), 0)
	})
}

func TestPairStillTradesAfterFiftyCrashes(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		for crashIndex := range 50 {
			first.connectTo(second, packInfo.Content)
			time.Sleep(time.Duration(crashIndex%17) * testSendDelay / 2)
			first.crash()
			second.crash()
			first.start()
			second.start()
		}
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "pieces", len(first.pack.listHeld())+len(second.pack.listHeld()), 400)
	})
}

func TestFreeRiderGetsOneBlockAndIsRefused(t *testing.T) {
	runPair(t, 100, func(t *testing.T, honest, freeRider *testNode) {
		freeRider.intercept = func(*wire.Block) bool { return false }
		freeRider.connectTo(honest, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "bytes sent to an inbound new peer", honest.Totals().SentBytes, 0)
		honest.connectTo(freeRider, packInfo.Content)
		time.Sleep(2 * testStallTimeout)
		freeRider.connectTo(honest, packInfo.Content)
		time.Sleep(time.Second)
		expectEqual(t, "bytes sent", honest.Totals().SentBytes, wire.BlockSize)
		expectEqual(t, "sessions", honest.countSessions(), 0)
		expectEqual(t, "reservations", honest.pack.countReserved(), 0)
	})
}

func TestCorruptBlockBansItsSenderDurably(t *testing.T) {
	runPair(t, 100, func(t *testing.T, honest, corrupter *testNode) {
		corrupter.intercept = func(block *wire.Block) bool { block.Data[0]++; return true }
		corrupter.connectTo(honest, packInfo.Content)
		time.Sleep(time.Hour)
		honest.restartAfter(func() {})
		corrupter.intercept = nil
		corrupter.connectTo(honest, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "bytes credited", honest.Totals().ReceivedBytes, 0)
		expectEqual(t, "sessions", honest.countSessions(), 0)
	})
}

func TestNothingIsSentWhileTheLedgerCannotSync(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.ledger.fileSystem.SetFull(true)
		first.crash()
		first.start() // A running ledger would still write into its preallocated space.
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "bytes sent", first.Totals().SentBytes+second.Totals().SentBytes, 0)
	})
}

func TestOwnDelayIsNotAPartnersStall(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.ledger.firstSyncDelay, second.ledger.firstSyncDelay = 2*testStallTimeout, 2*testStallTimeout
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Hour)
		expectEqual(t, "pieces", len(first.pack.listHeld())+len(second.pack.listHeld()), 400)
	})
}

func TestUrgentSwarmTakesOverAPairAndSettlesItsSwaps(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		stream := newMemorySwarm(liveInfo, 0, 10)
		first.AddSwarm(stream)
		second.AddSwarm(newMemorySwarm(liveInfo, 10, 10))
		first.connectTo(second, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		second.connectTo(first, liveInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "live pieces", len(stream.listHeld()), 20)
		expectEqual(t, "pack pieces of the second node", len(second.pack.listHeld()), len(first.pack.listHeld()))
		expectEqual(t, "sessions", first.countSessions(), 1)
	})
}

func TestPartnerIsRedialedAtOnceOnlyAfterANetworkChange(t *testing.T) {
	for cause, expected := range map[error]bool{transport.ErrNetworkChanged: false, errFinished: true} {
		runPair(t, 100, func(t *testing.T, first, second *testNode) {
			first.connectTo(second, packInfo.Content)
			synctest.Wait()
			first.sessions[second.member].stop(cause)
			expectEqual(t, "skipped after "+cause.Error(), first.shouldSkip(second.member, first.swarms[packInfo.Content]), expected)
		})
	}
}
