package trade

import (
	"testing"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

type deferringSwarm struct {
	*memorySwarm
	deferredCount int
}

func (s *deferringSwarm) DeferPiece(time.Time, wire.PieceID) { s.deferredCount++ }

func TestOwedPiecesAreDeferredAfterASessionAndARestart(t *testing.T) {
	runPair(t, 100, func(t *testing.T, node, partner *testNode) {
		running, restarted := &deferringSwarm{memorySwarm: node.pack}, &deferringSwarm{memorySwarm: node.pack}
		node.AddSwarm(running)
		partner.intercept = func(*wire.Block) bool { return false }
		node.connectTo(partner, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		owedCount := node.pack.countReserved()
		node.restartAfter(func() {})
		node.AddSwarm(restarted)
		if owedCount == 0 || running.deferredCount != owedCount || restarted.deferredCount != owedCount {
			t.Errorf("actual %d and %d deferred pieces, expected %d, above 0", running.deferredCount, restarted.deferredCount, owedCount)
		}
	})
}

// A recipient of uneven swaps has a record for each of its donors, and a viewer calls FindOpenSwaps periodically.
func BenchmarkFindOpenSwapsAmongSettledPairs(b *testing.B) {
	node := startNode(b, 1, newMemorySwarm(packInfo, 0, 1))
	for index := range identity.MemberID(45_000) {
		node.ledger.Put(2+index, new(swap.Account).Encode())
	}
	if err := node.ledger.Sync(); err != nil {
		b.Fatal(err)
	}
	node.restartAfter(func() {})
	for b.Loop() {
		node.FindOpenSwaps(packInfo.Content)
	}
}
