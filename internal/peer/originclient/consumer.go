// Package originclient is the peer's client of the origins. It sends the demands
// that package demand schedules, and receives the granted pieces.
//
// Every piece is verified against the signed manifest before the Consumer sees
// it. A peer that needs nothing sends nothing, because even an acknowledgement
// costs the origin budget. The package stores no state.
package originclient

import (
	"pollen/internal/peer/demand"
	"pollen/internal/protocol/bitmap"
)

// Demand is a snapshot of a peer's progress on one pack.
type Demand = demand.Progress

// Consumer is the peer as this package uses it. Its methods are called concurrently.
type Consumer interface {
	// Demand must be cheap: it is called after every signal and every piece.
	Demand() Demand
	// DemandChanged returns a channel, always the same and of capacity one, that
	// receives a value when IsStarved or IsPaused changes and when the pack
	// becomes complete or incomplete. More signals are harmless.
	DemandChanged() <-chan struct{}
	// CloneHeld returns a copy of the held pieces.
	CloneHeld() *bitmap.Bitmap
	// CloneReceived is CloneHeld with the pieces that still wait for a sync.
	CloneReceived() *bitmap.Bitmap
	// RarestMissing returns up to pieceCount missing pieces without reserving them.
	RarestMissing(pieceCount int) []int
	// SetOriginLost states whether every origin is unreachable or lacks the pack.
	SetOriginLost(isLost bool)
	// Reserve reserves piece and reports whether it was missing.
	Reserve(piece int) bool
	// SupersedeSwap reports whether piece is reserved for a swap, and from then on counts it as granted.
	SupersedeSwap(piece int) bool
	// Release undoes Reserve after a failed transfer or a failed WritePiece.
	Release(piece int)
	// WritePiece stores a verified piece that the caller or a swap has reserved.
	// It must not keep proof or data.
	WritePiece(piece int, proof, data []byte) error
}
