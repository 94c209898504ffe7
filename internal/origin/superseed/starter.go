package superseed

import (
	"slices"
	"time"
)

// A member that joins a trading swarm with one piece needs seconds to fill its uplink, because partners that are
// far ahead hold most of what it swaps for. Where that matters, its first piece is followed by starter pieces (journal/late-members.md).
const (
	// A member gets as many as its uplink sends in starterDuration, and at most maxStarterCount.
	starterDuration = 500 * time.Millisecond
	maxStarterCount = 32
	// The starter pieces of the whole roster are at most maxStarterShare of the pack.
	maxStarterShare = 0.5
	// A member gets none if its uplink needs longer than maxStarterBound for the pack.
	maxStarterBound = time.Minute
)

// scheduleStarterPieces follows the first piece of r. The operator's total must leave a copy beyond all needs.
func (s *Seeder) scheduleStarterPieces(now time.Time, r *recipient) {
	hasSpareCopy := s.computeSpareEgress(now)-s.config.OtherPackBytes >= int64(s.config.PieceCount)*int64(s.config.PieceSize)
	if s.IsSeeding() || s.config.IsCorrection || !hasSpareCopy || s.computeBoundSeconds(r) > maxStarterBound.Seconds() {
		return
	}
	uplinkCount := int(starterDuration.Seconds() * s.fairQueue.computeCreditedRate(r) / float64(s.config.PieceSize))
	rosterLimit := int(maxStarterShare * float64(s.config.PieceCount) / float64(max(s.config.MemberCount, len(s.recipients))))
	if r.starterCount = min(uplinkCount, maxStarterCount, rosterLimit); r.starterCount > 0 {
		s.starting = append(s.starting, r)
	}
}

// grantStarterPiece is called when no other grant is possible. Starter pieces count towards those that a member gets without an upload.
func (s *Seeder) grantStarterPiece(now time.Time) (Grant, bool) {
	s.starting = slices.DeleteFunc(s.starting, func(r *recipient) bool {
		return r.presentIndex < 0 || r.starterCount == 0 || s.countUnmatchedRoom(r) == 0
	})
	for _, r := range s.starting {
		piece, ok := s.selectRarestPiece()
		if !ok {
			piece, ok = s.selectBootstrapPiece()
		}
		if ok && !slices.Contains(r.outstanding, piece) {
			r.starterCount--
			return s.grantUnrequestedPiece(now, r, piece), true
		}
	}
	return Grant{}, false
}

// selectRarestPiece returns the piece outside the file table that had the fewest holders in the last sample, and counts
// it as held by more. A member can swap it with the most partners.
func (s *Seeder) selectRarestPiece() (piece int, ok bool) {
	counts := s.sample.holderCounts
	if len(counts) == 0 {
		return 0, false
	}
	for offset, start := 0, s.random.IntN(len(counts)); offset < len(counts); offset++ {
		candidate := (start + offset) % len(counts)
		if (!ok || counts[candidate] < counts[piece]) && candidate >= s.config.TablePieceCount && s.seedQueue.isAssignable(candidate) {
			piece, ok = candidate, true
		}
	}
	if ok {
		counts[piece] = sampleSize
	}
	return piece, ok
}
