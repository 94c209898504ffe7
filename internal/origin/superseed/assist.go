package superseed

import "time"

// Assist gives one member at most 1/maxAssistDivisor of the pack, which bounds
// what a false Shortfall earns. A member that needs more gets nothing.
const maxAssistDivisor = 10

// ComputeMaxAssist returns the most pieces that assist gives to one member.
func ComputeMaxAssist(pieceCount int) int { return pieceCount / maxAssistDivisor }

// assistAccount tracks deadline assist in pieces. A member's whole shortfall is
// committed before its first grant, so nothing is spent on a member that the
// remaining budget cannot bring to completion.
type assistAccount struct {
	spentCount     int
	committedCount int
}

func (a *assistAccount) limitCommitment(r *recipient, pieceCount int) {
	a.setCommitment(r, max(min(r.assistCommitment, pieceCount), 0))
}

func (a *assistAccount) setCommitment(r *recipient, pieceCount int) {
	a.committedCount += pieceCount - r.assistCommitment
	r.assistCommitment = pieceCount
}

func (a *assistAccount) chargeGrant(r *recipient) {
	a.setCommitment(r, r.assistCommitment-1)
	a.spentCount++
	r.assistedCount++
	r.demand.Shortfall--
}

func (s *Seeder) isWithinAssistLimit(r *recipient) bool {
	return r.demand.Shortfall > 0 && r.demand.Shortfall <= ComputeMaxAssist(s.config.PieceCount)-r.assistedCount
}

// computeAssistOrder puts members with a commitment first, then the cheapest.
func computeAssistOrder(r *recipient) float64 {
	if r.assistCommitment > 0 {
		return -1 / float64(r.assistCommitment)
	}
	return float64(r.demand.Shortfall)
}

// commitAssist reports whether r has a commitment, and makes one if both the
// operator's limit and the budget up to the deadline cover its shortfall.
func (s *Seeder) commitAssist(now time.Time, r *recipient) bool {
	if !now.Before(s.config.Deadline) {
		return false
	}
	affordableCount := min(
		int(s.config.AssistLimit/int64(s.config.PieceSize))-s.assist.spentCount,
		s.countPiecesIn(s.config.Deadline.Sub(now)),
	)
	if r.assistCommitment == 0 && s.assist.committedCount+r.demand.Shortfall <= affordableCount {
		s.assist.setCommitment(r, r.demand.Shortfall)
	}
	return r.assistCommitment > 0 && affordableCount > 0
}
