package swap

import (
	"slices"

	"pollen/internal/protocol/wire"
)

// An entry swap is an ordinary log entry whose two pieces are fragments. A fragment is swapped only for a fragment, and
// can be verified only after the earlier ones of its session, so an interrupted entry swap is written off, not resumed.

// IsUnused reports whether the pair has never agreed a swap, and this side has requested none.
func (a *Account) IsUnused() bool { return a.lastRequested() == 0 }

func (a *Account) awaitsFragment() bool {
	return slices.ContainsFunc(a.Outstanding(), func(entry Swap) bool { return entry.DownloadPiece.IsFragment() })
}

// hasSameUnit reports whether answer and this side's oldest unanswered request are both fragments, or both pieces.
func (a *Account) hasSameUnit(answer wire.PieceID) bool {
	return answer.IsFragment() == a.Unanswered()[0].DownloadPiece.IsFragment()
}
