package trade

import (
	"testing"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
)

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
