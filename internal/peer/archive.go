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

// archiveSwarm is the trade.Swarm of a superseded version of the pack. It agrees
// no swap and only settles the open ones.
type archiveSwarm struct {
	store  *store.Store // nil for a pack that the member no longer gets
	header manifest.Header
}

func (a archiveSwarm) Info() trade.SwarmInfo {
	return trade.SwarmInfo{Content: wire.ContentID(a.header.ContentID()), PieceSize: a.header.PieceSize}
}

func (a archiveSwarm) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	if a.store == nil {
		return nil, nil, trade.ErrPieceLost
	}
	proof, data, err = a.store.ReadSupersededPiece(a.header, piece.PackIndex(), buffer)
	if errors.Is(err, store.ErrNotHeld) {
		err = fmt.Errorf("%w: %w", trade.ErrPieceLost, err)
	}
	return proof, data, err
}

func (a archiveSwarm) VerifyProof(piece wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	return a.header.VerifyProof(piece.PackIndex(), proof)
}

// WritePiece discards the piece: receiving it has already lowered the pair balance.
func (archiveSwarm) WritePiece(_ wire.PieceID, _, _ []byte) error { return nil }

func (archiveSwarm) PlanRound(time.Time) trade.RoundConfig { return trade.NewSettlementConfig() }

func (archiveSwarm) AddPartner(time.Time, *trade.PartnerStats) trade.Partner { return nil }
func (archiveSwarm) Holds(wire.PieceID) bool                                 { return false }
func (archiveSwarm) Reserve(wire.PieceID) bool                               { return false }
func (archiveSwarm) Release(wire.PieceID)                                    {}

// addArchives adds a swarm for each of headers that has open swaps.
// The result removes them.
func (p *Peer) addArchives(source *store.Store, headers []manifest.Header) (removeArchives func(context.Context)) {
	var contents []wire.ContentID
	for _, header := range headers {
		swarm := archiveSwarm{source, header}
		if content := swarm.Info().Content; p.engine.FindOpenSwaps(content).Count > 0 {
			p.engine.AddSwarm(swarm)
			contents = append(contents, content)
		}
	}
	return func(ctx context.Context) {
		for _, content := range contents {
			p.engine.RemoveSwarm(ctx, content)
		}
	}
}
