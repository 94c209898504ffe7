package superseed

import "pollen/internal/protocol/identity"

// pieceRange is the pieces first <= index < end.
type pieceRange struct{ first, end int }

// RecordSkip records that member, which has just received firstPiece, does not want the pieceCount
// pieces from there on. Those that no active member wants are left out of the first copy; an
// availability sample returns them if another member arrives. pieceCount may come from the network.
func (s *Seeder) RecordSkip(member identity.MemberID, firstPiece, pieceCount int) {
	r := s.recipients[member]
	if r == nil || pieceCount <= 0 {
		return
	}
	r.skipped = pieceRange{firstPiece, firstPiece + min(pieceCount, s.config.PieceCount-firstPiece)}
	if r.hasFullSampleRescue { // It took the pieces that the member lacks for those that it needs.
		r.credit, r.demand.IsStarved, r.demand.Candidates = 0, false, nil
		s.updateQueues(r)
	}
	unwanted := r.skipped
	for _, other := range s.present {
		unwanted = pieceRange{max(unwanted.first, other.skipped.first), min(unwanted.end, other.skipped.end)}
		if unwanted.first >= unwanted.end || s.absentCount > 0 {
			return
		}
	}
	for piece := unwanted.first; piece < unwanted.end; piece++ {
		s.seedQueue.skipPiece(piece)
		s.seedQueue.lost.Clear(piece)
	}
}

func (r *recipient) skipsPieces() bool { return r.skipped != pieceRange{} }
