package peer

import (
	"errors"
	"fmt"
	"time"

	"pollen/internal/manifest"
	"pollen/internal/store"
	"pollen/internal/trade"
	"pollen/internal/wire"
)

// archiveMarket is the trade.Market of a superseded version of the pack. It agrees
// no swap and only settles the open ones.
type archiveMarket struct{ store.Archive }

func (m archiveMarket) Terms() trade.Terms {
	return trade.Terms{Content: wire.ContentID(m.Header().ContentID()), PieceSize: m.Header().PieceSize}
}

func (m archiveMarket) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	if proof, data, err = m.Archive.ReadPiece(piece.PackIndex(), buffer); errors.Is(err, store.ErrNotHeld) {
		err = fmt.Errorf("%w: %w", trade.ErrPieceLost, err)
	}
	return proof, data, err
}

func (m archiveMarket) VerifyProof(piece wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	return m.Header().VerifyProof(piece.PackIndex(), proof)
}

// WritePiece discards the piece: receiving it has already lowered the pair balance.
func (archiveMarket) WritePiece(_ wire.PieceID, _, _ []byte) error { return nil }

func (archiveMarket) Plan(time.Time) trade.Plan { return trade.SettlementPlan() }

func (archiveMarket) AddPartner(time.Time, trade.Candidate) (trade.Partner, bool) { return nil, false }
func (archiveMarket) Holds(wire.PieceID) bool                                     { return false }
func (archiveMarket) Reserve(wire.PieceID) bool                                   { return false }
func (archiveMarket) Release(wire.PieceID)                                        {}

// listOpenSwaps implements store.OpenSwaps.
func (p *Peer) listOpenSwaps(header manifest.Header) (owedPieces []int, hasOpenSwaps bool) {
	content := wire.ContentID(header.ContentID())
	for _, piece := range p.engine.OwedPieces(content) {
		owedPieces = append(owedPieces, piece.PackIndex())
	}
	return owedPieces, p.engine.HasOpenSwaps(content)
}
