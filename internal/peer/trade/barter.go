package trade

import (
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
)

// BarteringPartner is a Partner whose session can make entry swaps, of one fragment for one.
type BarteringPartner interface {
	// IsBartering reports whether PickFragment replaces Pick.
	IsBartering() bool
	// PickFragment returns the fragment to download in the next swap, and the Storage of that swap's fragments. It is
	// called only while no swap is open. offer is the partner's request, or swap.NoPiece. Nothing is reserved.
	PickFragment(now time.Time, offer wire.PieceID) (fragment wire.PieceID, storage Storage, ok bool)
}

// fragmentSwarm is a Swarm with the Storage of one session's fragments.
type fragmentSwarm struct {
	Storage
	Policy
	info SwarmInfo
}

// Info implements Swarm.
func (f fragmentSwarm) Info() SwarmInfo { return f.info }

// requestFragmentLocked requests or answers one entry swap. The next depends on the fragment that this one brings.
func (s *session) requestFragmentLocked(now time.Time, partner BarteringPartner) {
	offer, isAnswer := s.swaps.Offer()
	if !isAnswer {
		offer = swap.NoPiece
	}
	if !s.swaps.CanRequest() || len(s.swaps.Outstanding()) > 0 || isAnswer && !offer.IsFragment() {
		return
	}
	fragment, storage, ok := partner.PickFragment(now, offer)
	if !ok {
		return
	}
	info := SwarmInfo{Content: s.swarm.info.Content, PieceSize: merkle.FragmentSize}
	s.fragments = &swarmState{Swarm: fragmentSwarm{storage, s.swarm.Swarm, info}, info: info}
	requested, isAgreed := s.swaps.RequestPiece(swap.Swap{Content: info.Content, PieceSize: info.PieceSize, DownloadPiece: fragment})
	s.traceRequestLocked(requested, isAgreed)
}

// findSourceLocked returns the swarm that stores piece of content.
func (s *session) findSourceLocked(content wire.ContentID, piece wire.PieceID) (*swarmState, error) {
	if piece.IsFragment() && s.fragments != nil {
		return s.fragments, nil
	}
	return s.engine.findSwarmLocked(content)
}
