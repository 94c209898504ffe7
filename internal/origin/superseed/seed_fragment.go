package superseed

import (
	"time"

	"pollen/internal/protocol/identity"
)

// maxSeedCount is the number of fragments with which one member may start entry swaps. Together they are at most half a piece.
const maxSeedCount = 8

const returnBudgetShare = 0.1

// GrantSeed reports whether member may have another fragment for entry swaps, and counts it. The fragments replace its
// first piece: one that has had that gets none, and a later claim to be empty counts as rescue.
func (s *Seeder) GrantSeed(member identity.MemberID) bool {
	r := s.recipients[member]
	hasWholePiece := s.seedCounts[member] == 0 && r != nil && r.hasBootstrapPiece
	if !s.config.UsesEntrySwaps || hasWholePiece || s.seedCounts[member] == maxSeedCount {
		return false
	}
	s.seedCounts[member]++
	if r != nil {
		r.hasBootstrapPiece = true
		s.updateQueues(r)
	}
	return true
}

// CountOwnMembers returns the expected number of members that rank this origin first.
func (s *Seeder) CountOwnMembers() int {
	return int(s.config.computeShare() * float64(s.config.MemberCount))
}

// ComputeReturnDelay returns the least time until the first copy is assigned if members barter, and otherwise zero.
// No rescue is granted before then, and the handshakes of a large audience that asks for it would take the whole budget.
// So the delay is also long enough for memberCount members to return within returnBudgetShare.
func (s *Seeder) ComputeReturnDelay(memberCount int) time.Duration {
	if !s.config.UsesEntrySwaps || !s.IsSeeding() {
		return 0
	}
	handshakeBytes := float64(memberCount) * ReconnectBytes
	return s.computeEmissionTime(max(s.UnassignedCount(), int(handshakeBytes/returnBudgetShare)/s.config.PieceSize))
}
