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
type swarm struct{ *Viewer }

var _ trade.VolatileStorage = swarm{}

func (swarm) Terms() trade.Terms {
	return trade.Terms{Content: wire.LiveContent, PieceSize: live.MaxPieceSize, Urgent: true}
}

func (m swarm) ReadPiece(id wire.PieceID, _ []byte) (proof, data []byte, err error) {
	piece, err := m.spool.ReadPiece(id)
	if errors.Is(err, live.ErrNotHeld) {
		err = fmt.Errorf("%w: %w", trade.ErrPieceLost, err)
	}
	if err != nil {
		return nil, nil, err
	}
	return piece.Proof, piece.Data, nil
}

func (m swarm) SyncPieces() error { return m.spool.Sync() }

func (m swarm) VerifyProof(id wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	_, verifier, err := m.verifier.VerifyProof(id, proof)
	return verifier, err
}

func (m swarm) WritePiece(id wire.PieceID, proof, data []byte) error {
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
	isNeeded := current.hasJoined() && header.Sequence >= current.picker.OldestSequence()
	v.mutex.Unlock()
	if !isNeeded {
		swarm{v}.Release(piece.Piece)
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

func (m swarm) Plan(time.Time) trade.Plan {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.session
	if s.hasJoined() {
		s.runRound(m.config.Now())
	}
	if !s.hasJoined() || s.isFinished() && !s.picker.IsActive() && s.picker.PartnerCount() == 0 {
		return trade.SettlementPlan()
	}
	parameters := s.follower.Stream.Parameters()
	return trade.Plan{
		FreeSlots:      s.picker.CountFreeSlots(),
		RoundInterval:  parameters.RoundInterval,
		PollInterval:   parameters.RoundInterval,
		RetryInterval:  parameters.RetryInterval,
		RedialInterval: parameters.OverdueTimeout,
		StallTimeout:   s.picker.ComputeStallTimeout(),
	}
}

func (m swarm) AddPartner(_ time.Time, candidate trade.Candidate) (trade.Partner, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.session == nil {
		return nil, false
	}
	state := m.session.picker.AddPartner(candidate.Inbound)
	return partner{m.session, state}, state != nil
}

func (m swarm) Holds(id wire.PieceID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.session != nil && m.session.picker.Holds(live.DecodePieceID(id))
}

func (m swarm) Reserve(id wire.PieceID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.session != nil && m.session.picker.Reserve(live.DecodePieceID(id))
}

func (m swarm) Release(id wire.PieceID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.session != nil {
		m.session.picker.Release(live.DecodePieceID(id))
	}
}

// partner implements trade.Partner.
type partner struct {
	*session
	state *policy.Partner
}

func (p partner) Announce(time.Time) []byte {
	p.viewer.mutex.Lock()
	defer p.viewer.mutex.Unlock()
	announcement := p.state.Announce()
	if announcement == nil {
		return nil
	}
	if announcement != p.announcement {
		p.announcement, p.encodedAnnouncement = announcement, encodeHoldings(announcement)
	}
	return p.encodedAnnouncement
}

func (p partner) ApplyAnnouncement(_ time.Time, data []byte) error {
	announcement, err := decodeHoldings(data)
	if err != nil {
		return err
	}
	p.viewer.mutex.Lock()
	defer p.viewer.mutex.Unlock()
	p.state.ApplyAnnouncement(announcement)
	return nil
}

func (p partner) Pick(_ time.Time, load trade.Load) (wire.PieceID, bool) {
	p.viewer.mutex.Lock()
	defer p.viewer.mutex.Unlock()
	piece, ok := p.state.Pick(load.Answering, load.OpenCount)
	return live.EncodePieceID(piece), ok
}

func (p partner) ShouldRetire(time.Time, trade.Load) bool {
	p.viewer.mutex.Lock()
	defer p.viewer.mutex.Unlock()
	return p.viewer.session != p.session || p.state.ShouldRetire()
}

func (p partner) Remove(time.Time) {
	p.viewer.mutex.Lock()
	defer p.viewer.mutex.Unlock()
	p.state.Remove()
}
