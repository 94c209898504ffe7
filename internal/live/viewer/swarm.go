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

var _ trade.VolatileStorage = (*swarm)(nil)

func (*swarm) Info() trade.SwarmInfo {
	return trade.SwarmInfo{Content: wire.LiveContent, PieceSize: live.MaxPieceSize, IsUrgent: true}
}

func (m *swarm) ReadPiece(id wire.PieceID, _ []byte) (proof, data []byte, err error) {
	piece, err := m.spool.ReadPiece(id)
	if errors.Is(err, live.ErrNotHeld) {
		err = fmt.Errorf("%w: %w", trade.ErrPieceLost, err)
	}
	if err != nil {
		return nil, nil, err
	}
	return piece.Proof, piece.Data, nil
}

func (m *swarm) SyncPieces() error { return m.spool.Sync() }

func (m *swarm) VerifyProof(id wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	_, verifier, err := m.verifier.VerifyProof(id, proof)
	return verifier, err
}

func (m *swarm) WritePiece(id wire.PieceID, proof, data []byte) error {
	header, _, err := m.verifier.VerifyProof(id, proof)
	if err != nil {
		return err
	}
	return m.storePiece(header, &wire.LivePiece{Piece: id, Proof: proof, Data: data})
}

// storePiece spools a verified piece, unless its chunk has expired, and passes it to
// the playout and the next round.
func (v *Viewer) storePiece(header *live.Header, piece *wire.LivePiece) error {
	position := live.DecodePieceID(piece.Piece)
	v.mutex.Lock()
	current := v.session
	isNeeded := current.hasJoined() && header.Sequence >= current.trading.oldestSequence
	if !isNeeded && current != nil {
		current.submitLocked(func(picker *policy.Picker) { picker.Release(position) })
	}
	v.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	chunk, err := v.spool.WritePiece(header, piece)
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
	s.arrivals = append(s.arrivals, arrival)
	s.viewer.config.Engine.Wake()
}

func (m *swarm) PlanRound(time.Time) trade.RoundConfig {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.session
	m.current = s
	if s != nil {
		s.applyPickerEventsLocked()
	}
	if s.hasJoined() {
		s.runRoundLocked(m.config.Now())
	}
	if !s.hasJoined() || s.isFinished() && !s.picker.IsActive() && s.picker.PartnerCount() == 0 {
		return trade.NewSettlementConfig()
	}
	parameters := s.follower.Stream.Parameters()
	return trade.RoundConfig{
		FreeSlots:      s.picker.CountFreeSlots(),
		RoundInterval:  parameters.RoundInterval,
		PollInterval:   parameters.RoundInterval,
		RetryInterval:  parameters.RetryInterval,
		RedialInterval: parameters.OverdueTimeout,
		StallTimeout:   s.picker.ComputeStallTimeout(),
	}
}

func (m *swarm) AddPartner(_ time.Time, stats *trade.PartnerStats) trade.Partner {
	if m.current == nil {
		return nil
	}
	state := m.current.picker.AddPartner(stats.IsInbound)
	if state == nil {
		return nil
	}
	return partner{m.current, m, stats, state}
}

func (m *swarm) Holds(id wire.PieceID) bool {
	return m.current != nil && m.current.picker.Holds(live.DecodePieceID(id))
}

func (m *swarm) Reserve(id wire.PieceID) bool {
	return m.current != nil && m.current.picker.Reserve(live.DecodePieceID(id))
}

func (m *swarm) Release(id wire.PieceID) {
	if m.current != nil {
		m.current.picker.Release(live.DecodePieceID(id))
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
