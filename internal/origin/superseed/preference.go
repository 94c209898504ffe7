package superseed

import (
	"slices"

	"pollen/internal/protocol/identity"
)

// pieceRange is the pieces first <= index < end.
type pieceRange struct{ first, end int }

// RecordSkip records that member, which has just received firstPiece, skips the pieceCount
// pieces from there on. Those that every active member skips are left out of the first copy
// until another member arrives. pieceCount may come from the network.
func (s *Seeder) RecordSkip(member identity.MemberID, firstPiece, pieceCount int) {
	r := s.recipients[member]
	if r == nil || pieceCount <= 0 {
		return
	}
	r.skipped = pieceRange{firstPiece, firstPiece + min(pieceCount, s.config.PieceCount-firstPiece)}
	if r.hasFullSampleRescue { // Its Candidates are all missing pieces, skipped ones included.
		r.credit, r.demand.IsStarved, r.demand.Candidates = 0, false, nil
		s.updateQueues(r)
	}
	commonSkippedRange := r.skipped
	for _, other := range s.present {
		commonSkippedRange = pieceRange{max(commonSkippedRange.first, other.skipped.first), min(commonSkippedRange.end, other.skipped.end)}
		if commonSkippedRange.first >= commonSkippedRange.end || s.countActive() > len(s.present) {
			return
		}
	}
	for piece := commonSkippedRange.first; piece < commonSkippedRange.end; piece++ {
		s.seedQueue.omitPiece(piece)
	}
}

func (r *recipient) skipsPieces() bool { return r.skipped != pieceRange{} }

// RecordPreference makes member's part of the first copy begin with the pieces in [first, end),
// which may come from the network. The other members' parts follow, so that it can trade for the rest.
func (s *Seeder) RecordPreference(member identity.MemberID, first, end int) {
	r := s.recipients[member]
	if r == nil {
		return
	}
	r.preferred = pieceRange{max(first, 1), min(end, s.config.PieceCount)} // Piece 0 is the file table's.
	if _, ok := s.findUnassigned(r.preferred); ok && !r.isPreferring {
		r.isPreferring, s.preferring = true, append(s.preferring, r)
	}
}

func (s *Seeder) findUnassigned(pieces pieceRange) (piece int, ok bool) {
	if pieces.first >= pieces.end {
		return 0, false
	}
	piece = s.seedQueue.unassigned.FindNext(pieces.first - 1)
	return piece, pieces.first <= piece && piece < pieces.end
}

// tableResendDivisor limits the results of findTablePiece to that fraction of what is left of the first copy.
const tableResendDivisor = 8

// findTablePiece returns a piece of the file table that r cannot trade for. Members that have the table may have found
// all of its pieces on their disks, and so lack none of those that r would get.
func (s *Seeder) findTablePiece(r *recipient) (piece int, ok bool) {
	candidates := r.demand.Candidates
	if !r.demand.IsStarved || len(candidates) == 0 || tableResendDivisor*s.tableResendCount >= s.UnassignedCount() {
		return 0, false
	}
	piece = candidates[0]
	return piece, piece < s.config.TablePieceCount && s.seedQueue.isAssignable(piece) && s.seedQueue.delivered.Has(piece) && !slices.Contains(r.outstanding, piece)
}

// findOwedPiece returns a piece without which a pair of r cannot trade. A preference would not do, since other members' parts follow it.
func (s *Seeder) findOwedPiece(r *recipient) (piece int, ok bool) {
	mayResend := tableResendDivisor*s.tableResendCount < s.UnassignedCount()
	for _, piece := range r.demand.Candidates {
		if r.demand.IsOwing && s.seedQueue.isAssignable(piece) && (mayResend || s.seedQueue.unassigned.Has(piece)) && !slices.Contains(r.outstanding, piece) {
			return piece, true
		}
	}
	return 0, false
}

// selectSeedingPiece returns a piece that the swarm lacks, or that of findOwedPiece or findTablePiece. hasPending must be true. Another member's
// preference overtakes no piece of the file table, no lost one, and none that the operator's order puts earlier.
func (s *Seeder) selectSeedingPiece(r *recipient) int {
	if piece, ok := s.findOwedPiece(r); ok {
		if !s.seedQueue.unassigned.Has(piece) {
			s.tableResendCount++
		}
		r.demand.Candidates = slices.DeleteFunc(r.demand.Candidates, func(candidate int) bool { return candidate == piece })
		return piece
	}
	if piece, ok := s.findTablePiece(r); ok {
		s.tableResendCount++
		return piece
	}
	if piece, ok := s.findUnassigned(r.preferred); ok {
		return piece
	}
	pending, ranks := s.seedQueue.selectPending(), s.config.PieceRanks
	for ; len(s.preferring) > 0 && pending >= s.config.TablePieceCount && !s.seedQueue.lost.Has(pending); s.preferring = s.preferring[1:] {
		oldest := s.preferring[0]
		if piece, ok := s.findUnassigned(oldest.preferred); ok && oldest.presentIndex >= 0 {
			if ranks != nil && ranks[pending] < ranks[piece] {
				break
			}
			return piece
		}
		oldest.isPreferring = false
	}
	return pending
}
