package peer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// archiveMarket is the trade.Market of a superseded version of the pack. It agrees
// no swap and only settles the open ones.
type archiveMarket struct {
	store  *store.Store
	header manifest.Header
}

func (m archiveMarket) Terms() trade.Terms {
	return trade.Terms{Content: wire.ContentID(m.header.ContentID()), PieceSize: m.header.PieceSize}
}

func (m archiveMarket) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	proof, data, err = m.store.ReadSupersededPiece(m.header, piece.PackIndex(), buffer)
	if errors.Is(err, store.ErrNotHeld) {
		err = fmt.Errorf("%w: %w", trade.ErrPieceLost, err)
	}
	return proof, data, err
}

func (m archiveMarket) VerifyProof(piece wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	return m.header.VerifyProof(piece.PackIndex(), proof)
}

// WritePiece discards the piece: receiving it has already lowered the pair balance.
func (archiveMarket) WritePiece(_ wire.PieceID, _, _ []byte) error { return nil }

func (archiveMarket) Plan(time.Time) trade.Plan { return trade.SettlementPlan() }

func (archiveMarket) AddPartner(time.Time, trade.Candidate) (trade.Partner, bool) { return nil, false }
func (archiveMarket) Holds(wire.PieceID) bool                                     { return false }
func (archiveMarket) Reserve(wire.PieceID) bool                                   { return false }
func (archiveMarket) Release(wire.PieceID)                                        {}

// addArchives adds a market for each superseded version in source that has open swaps.
// The result removes them.
func (p *Peer) addArchives(source *store.Store) (removeArchives func(context.Context)) {
	var contents []wire.ContentID
	for _, header := range source.ListSuperseded() {
		market := archiveMarket{source, header}
		if content := market.Terms().Content; p.engine.FindOpenSwaps(content).Count > 0 {
			p.engine.AddMarket(market)
			contents = append(contents, content)
		}
	}
	return func(ctx context.Context) {
		for _, content := range contents {
			p.engine.RemoveMarket(ctx, content)
		}
	}
}
