package superseed

import (
	"time"

	"pollen/internal/protocol/grants"
)

const (
	// earnedRescueFactor is the number of pieces of earned rescue for each piece that a member has delivered.
	earnedRescueFactor = 8
	// Earned rescue starts when its claims need 1/earnedClaimMargin of the budget up to the deadline, and
	// at the latest for the last 1/earnedStartDivisor of the release. Starting late keeps trading the faster way to finish.
	earnedClaimMargin  = 2
	earnedStartDivisor = 8
)

// earnedRescueAccount tracks the rescue of members that have given to their partners. A free rider
// makes the same claim as a member that cannot reach the others, but has no contribution.
type earnedRescueAccount struct {
	claimedCount int // the sum of recipient.earnedClaim
	hasStarted   bool
	// departedCount is the number of members that have had earned rescue and are not present.
	departedCount int
}

// updateEarnedClaim accepts the demand of r only if its contribution covers all that it lacks.
func (s *Seeder) updateEarnedClaim(r *recipient) {
	claim := r.demand.MissingCount
	if !r.demand.IsStarved || claim > s.config.PieceCount || int64(r.earnedCount+claim) > earnedRescueFactor*r.contributedBytes/int64(s.config.PieceSize) {
		claim = 0
	}
	s.earned.setClaim(r, max(claim, 0))
}

func (a *earnedRescueAccount) setClaim(r *recipient, pieceCount int) {
	a.claimedCount += pieceCount - r.earnedClaim
	r.earnedClaim = pieceCount
}

// isEarnedRescueDue also requires that the operator's total leaves more than assist may still take.
func (s *Seeder) isEarnedRescueDue(now time.Time) bool {
	config, remainingTime := &s.config, s.config.Deadline.Sub(now)
	s.earned.hasStarted = grants.IsDeadlineNear(now, config.Published, config.Deadline) && (s.earned.hasStarted ||
		remainingTime <= max(s.computeEmissionTime(earnedClaimMargin*s.earned.claimedCount), config.Deadline.Sub(config.Published)/earnedStartDivisor))
	assistBytes := max(config.AssistLimit-s.assist.otherBytes-int64(s.assist.spentCount)*int64(config.PieceSize), 0)
	return s.earned.hasStarted && s.computeSpareBytes(now) > assistBytes
}

// countRescueSharers returns the number of members among which rescue is divided. Up to the deadline it includes
// those that earned rescue has let leave, so that their part does not pass to free riders. A lone member shares with nobody.
func (s *Seeder) countRescueSharers(now time.Time) int {
	if s.countActive() > 1 && now.Before(s.config.Deadline) {
		return s.countActive() + s.earned.departedCount
	}
	return s.countActive()
}
