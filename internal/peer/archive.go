package peer

import (
	"context"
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

// openArchives adds a market for each version before current that has open swaps.
func (p *Peer) openArchives(current manifest.Header) ([]store.Archive, error) {
	// Otherwise a crash could reopen a swap for which nothing was archived.
	if err := p.ledger.Sync(); err != nil {
		p.config.Logger.Debug("could not sync the ledger before archiving", "error", err)
	}
	archives, err := store.OpenArchives(store.Config{
		Header: current, StateDirectory: p.config.StateDirectory, OutputDirectory: p.config.OutputDirectory, Trace: p.trace,
	}, p.findOpenSwaps)
	for _, archive := range archives {
		p.engine.AddMarket(archiveMarket{archive})
	}
	return archives, err
}

func (p *Peer) closeArchives(ctx context.Context, archives []store.Archive) (err error) {
	for _, archive := range archives {
		p.engine.RemoveMarket(ctx, archiveMarket{archive}.Terms().Content)
		err = errors.Join(err, archive.Close())
	}
	return err
}

func (p *Peer) findOpenSwaps(header manifest.Header) store.OpenSwaps {
	found := p.engine.FindOpenSwaps(wire.ContentID(header.ContentID()))
	swaps := store.OpenSwaps{Count: found.Count, MayOweAnyPiece: len(found.Unanswered) > 0}
	for _, piece := range found.Owed {
		swaps.OwedPieces = append(swaps.OwedPieces, piece.PackIndex())
	}
	return swaps
}
