package viewer

import (
	"errors"
	"fmt"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/wire"
)

// swarm implements trade.Swarm.
type swarm struct {
	*Viewer
	// current is Viewer.session as of the last round. The engine owns it.
	current *session
}

func (*swarm) Info() trade.SwarmInfo {
	return trade.SwarmInfo{Content: wire.LiveContent, PieceSize: live.MaxPieceSize, IsUrgent: true}
}

func (v *swarm) ReadPiece(id wire.PieceID, _ []byte) (proof, data []byte, err error) {
	piece, err := v.spool.ReadPiece(id)
	if errors.Is(err, live.ErrNotHeld) {
		err = fmt.Errorf("%w: %w", trade.ErrPieceLost, err)
	}
	if err != nil {
		return nil, nil, err
	}
	return piece.Proof, piece.Data, nil
}

func (v *swarm) VerifyProof(id wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	_, verifier, err := v.verifier.VerifyProof(id, proof)
	return verifier, err
}

func (v *swarm) WritePiece(id wire.PieceID, proof, data []byte) error {
	header, _, err := v.verifier.VerifyProof(id, proof)
	if err != nil {
		return err
	}
	return v.storePiece(header, &wire.LivePiece{Piece: id, Proof: proof, Data: data})
}

// storePiece spools a verified piece, unless its chunk has expired, and passes it to
// the playout and the syncer. A piece signed with a revoked key is discarded too, but is
// no error, because an honest partner may still owe it.
func (v *Viewer) storePiece(header *live.Header, piece *wire.LivePiece) error {
	position := live.DecodePieceID(piece.Piece)
	isRevoked := v.config.Catalog().IsKeyRevoked(header.Signer())
	v.mutex.Lock()
	current := v.session
	isNeeded := !isRevoked && current.hasJoinedLocked() && header.Sequence >= current.trading.oldestSequence
	if !isNeeded && current != nil {
		current.submitLocked(func(picker *policy.Picker) { picker.Release(position) })
	}
	v.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	chunk, err := v.spool.WritePiece(header, piece)
	v.hasSpoolFailed.Store(err != nil)
	if err != nil {
		return err
	}
	current.queueArrival(live.Holding{Header: header, Indexes: []int{position.Index}, Chunk: chunk})
	return nil
}

func (s *session) queueArrival(arrival live.Holding) {
	s.viewer.mutex.Lock()
	defer s.viewer.mutex.Unlock()
	s.queueArrivalLocked(arrival)
}

func (s *session) queueArrivalLocked(arrival live.Holding) {
	s.supplyPlayoutLocked(arrival)
	s.unsyncedArrivals = append(s.unsyncedArrivals, arrival)
	s.pieceStored.Notify()
}

func (v *swarm) PlanRound(time.Time) trade.RoundConfig {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	s := v.session
	v.current = s
	if s != nil {
		s.applyPickerEventsLocked()
	}
	if s.hasJoinedLocked() {
		s.runRoundLocked(v.config.Host.LocalTime())
	}
	if !s.hasJoinedLocked() || s.isFinishedLocked() && !s.picker.IsActive() && s.picker.PartnerCount() == 0 {
		return trade.NewSettlementConfig()
	}
	parameters := &s.parameters
	return trade.RoundConfig{
		FreeSlots:      s.picker.CountFreeSlots(),
		RoundInterval:  parameters.RoundInterval,
		PollInterval:   parameters.RoundInterval,
		RetryInterval:  parameters.RetryInterval,
		RedialInterval: parameters.OverdueTimeout,
		StallTimeout:   s.picker.ComputeStallTimeout(),
		CanSparePairs:  s.picker.CanSparePartners(),
	}
}

func (v *swarm) AddPartner(_ time.Time, stats *trade.PartnerStats) trade.Partner {
	if v.current == nil {
		return nil
	}
	state := v.current.picker.AddPartner(stats.IsInbound)
	if state == nil {
		return nil
	}
	return partner{v.current, v, stats, state}
}

func (v *swarm) Holds(id wire.PieceID) bool {
	return v.current != nil && v.current.picker.Holds(live.DecodePieceID(id))
}

func (v *swarm) Reserve(id wire.PieceID) bool {
	return v.current != nil && v.current.picker.Reserve(live.DecodePieceID(id))
}

func (v *swarm) Release(id wire.PieceID) {
	if v.current != nil {
		v.current.picker.Release(live.DecodePieceID(id))
	}
}

// partner implements trade.Partner.
type partner struct {
	*session
	swarm *swarm
	stats *trade.PartnerStats
	state *policy.Partner
}

func (p partner) Announce() []byte {
	announcement := p.state.Announce()
	if announcement == nil {
		return nil
	}
	if announcement != p.announcement {
		p.announcement, p.encodedAnnouncement = announcement, encodeHoldings(announcement)
	}
	return p.encodedAnnouncement
}

func (p partner) ApplyAnnouncement(data []byte) error {
	announcement, err := decodeHoldings(data)
	if err != nil {
		return err
	}
	p.state.ApplyAnnouncement(announcement)
	return nil
}

func (p partner) Pick(_ time.Time, isAnswer bool) (wire.PieceID, bool) {
	piece, ok := p.state.Pick(isAnswer, p.stats.OpenCount)
	return live.EncodePieceID(piece), ok
}

func (p partner) ShouldDrain(time.Time) bool {
	return p.swarm.current != p.session || p.state.ShouldRetire()
}

func (p partner) Remove() { p.state.Remove() }
