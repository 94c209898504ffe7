package superseed

import "time"

// A miss is narrow if assist covers it with at most 1/narrowMissDivisor of
// the pack. That also bounds what a false claim earns.
const narrowMissDivisor = 10

// ComputeMaxAssist returns the most pieces that assist gives to one member.
func ComputeMaxAssist(pieceCount int) int { return pieceCount / narrowMissDivisor }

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

func (d *Seeder) isNarrowMiss(r *recipient) bool {
	return r.demand.Shortfall > 0 && r.demand.Shortfall <= ComputeMaxAssist(d.config.PieceCount)-r.assistedCount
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
func (d *Seeder) commitAssist(now time.Time, r *recipient) bool {
	if !now.Before(d.config.Deadline) {
		return false
	}
	affordableCount := min(
		int(d.config.AssistLimit/int64(d.config.PieceSize))-d.assist.spentCount,
		d.countPiecesIn(d.config.Deadline.Sub(now)),
	)
	if r.assistCommitment == 0 && d.assist.committedCount+r.demand.Shortfall <= affordableCount {
		d.assist.setCommitment(r, r.demand.Shortfall)
	}
	return r.assistCommitment > 0 && affordableCount > 0
}
