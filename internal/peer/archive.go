package peer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// archiveSwarm is the trade.Swarm of a superseded version of the pack. It agrees
// no swap and only settles the open ones.
type archiveSwarm struct {
	header manifest.Header
	// readPiece is like store.Store.ReadSupersededPiece.
	readPiece func(header manifest.Header, pieceIndex int, buffer []byte) (proof, data []byte, err error)
}

func (a archiveSwarm) Info() trade.SwarmInfo {
	return trade.SwarmInfo{Content: wire.ContentID(a.header.ContentID()), PieceSize: a.header.PieceSize}
}

func (a archiveSwarm) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	proof, data, err = a.readPiece(a.header, piece.PackIndex(), buffer)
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

// addArchives adds a swarm for each of headers that has open swaps. source is nil for packs without a store.
// The result removes them.
func (p *Peer) addArchives(source *store.Store, headers []manifest.Header) (removeArchives func(context.Context)) {
	readPiece := p.readClosedEditionPiece
	if source != nil {
		readPiece = source.ReadSupersededPiece
	}
	var contents []wire.ContentID
	for _, header := range headers {
		swarm := archiveSwarm{header, readPiece}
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

// readClosedEditionPiece reads from the edition of one of the member's packs. It returns store.ErrNotHeld
// for a pack that the member no longer gets, because it may not send that.
func (p *Peer) readClosedEditionPiece(header manifest.Header, pieceIndex int, buffer []byte) (proof, data []byte, err error) {
	if !p.moveMutex.TryLock() {
		return nil, nil, errors.New("the files are being moved or purged")
	}
	defer p.moveMutex.Unlock()
	current, data := p.getCatalog(), buffer[:header.PieceLength(pieceIndex)]
	for _, full := range current.ListPacksOf(p.identity.Member()) {
		pack, exists := current.FindEdition(full.Name)
		if !exists || !layout.HasVersion(p.config.Host.FS(), p.config.StateDirectory, pack.Name, header) {
			continue
		}
		proof, err = correction.ReadClosedPiece(p.config.Host.FS(), p.config.StateDirectory, pack.Name, header, pieceIndex, data)
		if err == nil {
			p.trace.Record(trace.Event{Kind: trace.PieceRestored, Content: header.ContentID(), Piece: uint64(pieceIndex), Length: 1})
		}
		if !errors.Is(err, correction.ErrNotStored) {
			return proof, data, err
		}
	}
	return nil, nil, store.ErrNotHeld
}
