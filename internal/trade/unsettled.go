package trade

import (
	"pollen/internal/swap"
	"pollen/internal/wire"
)

// OwedPieces returns the pieces of content that some partner, connected or not,
// may still claim. It reads the whole ledger.
func (e *Engine) OwedPieces(content wire.ContentID) (pieces []wire.PieceID) {
	for _, owed := range e.listSwaps(content, (*swap.Account).Owed) {
		pieces = append(pieces, owed.Give)
	}
	return pieces
}

// UnansweredRequests returns the pieces of content that were requested without a known
// answer. A later session may reveal one, and so a piece that OwedPieces did not list.
// It reads the whole ledger.
func (e *Engine) UnansweredRequests(content wire.ContentID) (pieces []wire.PieceID) {
	for _, request := range e.listSwaps(content, (*swap.Account).Unanswered) {
		pieces = append(pieces, request.Take)
	}
	return pieces
}

// HasOpenSwaps reports whether any pair has yet to settle a swap of content. It
// reads the whole ledger.
func (e *Engine) HasOpenSwaps(content wire.ContentID) bool {
	return len(e.listSwaps(content, (*swap.Account).Unsettled)) > 0
}

// listSwaps returns the swaps of content that selectSwaps finds in any account.
func (e *Engine) listSwaps(content wire.ContentID, selectSwaps func(*swap.Account) []swap.Swap) (swaps []swap.Swap) {
	for _, member := range e.config.Ledger.Members() {
		account, err := swap.DecodeAccount(e.config.Ledger.Get(member))
		if err != nil {
			continue // No session can open on this record, so nothing can be claimed.
		}
		for _, entry := range selectSwaps(&account) {
			if entry.Content == content {
				swaps = append(swaps, entry)
			}
		}
	}
	return swaps
}
