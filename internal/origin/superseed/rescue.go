package superseed

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
)

const (
	// rescueAllowance is the number of pieces that any member gets without delay,
	// on top of its share of one copy.
	rescueAllowance = 8
	// Members beyond their share get, together, at least 1/maxExcessSlowdown of the budget.
	maxExcessSlowdown = 32
	// excessRescueBurst is how much unused time for such members is carried over.
	excessRescueBurst = time.Second
)

// computeCredit returns the number of grants that demand is worth. The members
// that are still active can trade among themselves, so each gets only its part.
func (s *Seeder) computeCredit(demand Demand) int {
	if len(demand.Candidates) == 0 {
		return 0
	}
	batchSize := grants.ComputeBatchSize(len(demand.Candidates), demand.MissingCount)
	partCount := (demand.MissingCount + s.countActive() - 1) / s.countActive()
	return max(min(max(partCount, demand.Shortfall, demand.Lag), batchSize), 1)
}

// rescueUntradablePieces starts a rescue that a full sample shows to be unavoidable. Each
// swap also gives the partner a piece, so a member that lacks more than all others
// together cannot trade for the difference. It gets that while it still trades,
// instead of after they have left. The replies must be sorted, fullest first.
func (s *Seeder) rescueUntradablePieces(now time.Time) {
	replies := s.sample.replies
	if len(replies) < 2 || !s.isFullSample(now) {
		return
	}
	r, held := replies[len(replies)-1].respondent, replies[len(replies)-1].held
	untradableCount := s.config.PieceCount - held.Count() - len(r.outstanding)
	for _, reply := range replies[:len(replies)-1] {
		untradableCount -= s.config.PieceCount - reply.held.Count()
	}
	// A smaller difference may consist of swaps of which one transfer has arrived.
	if untradableCount <= rescueAllowance || r.presentIndex < 0 || r.skipsPieces() || r.demand.NeedsOnlyTable {
		return
	}
	r.demand.IsStarved, r.demand.Candidates = true, manifest.ListMissingPieces(held, s.config.TablePieceCount, grants.MaxCandidateCount)
	r.credit, r.hasFullSampleRescue = min(untradableCount, len(r.demand.Candidates)), true
	s.updateQueues(r)
}

// replaceDemand adopts demand. The member does not know of a rescue that a full sample
// started, so only its own claim of starvation replaces that.
func (s *Seeder) replaceDemand(r *recipient, demand Demand) {
	r.hasFullSampleRescue = r.hasFullSampleRescue && r.credit > 0 && !demand.IsStarved
	switch {
	case demand.NeedsOnlyTable:
		demand.Candidates = slices.DeleteFunc(demand.Candidates, func(piece int) bool { return piece >= s.config.TablePieceCount })
		r.credit, r.hasFullSampleRescue = s.computeCredit(demand), false
	case r.hasFullSampleRescue:
		demand.IsStarved, demand.Candidates = true, r.demand.Candidates
	case s.IsSeeding():
		r.credit = 0
	default:
		r.credit = s.computeCredit(demand)
	}
	r.demand = demand
}

// countActive includes the members of a large swarm that another origin serves.
func (s *Seeder) countActive() int {
	if s.isSwarmLargeElsewhere && !s.HasLargeSwarm() {
		return samplePoolSize + 1
	}
	return len(s.present) + s.absentCount
}

// isWithinRescueShare bounds what false claims of starvation can cost: all active
// members share one copy. The last member, or a lone one, gets all of it.
func (s *Seeder) isWithinRescueShare(r *recipient) bool {
	return !r.demand.NeedsOnlyTable && s.countRescueShareRoom(r) > 0
}

func (s *Seeder) countRescueShareRoom(r *recipient) int {
	return rescueAllowance + s.config.PieceCount/max(s.countActive(), 1) - r.rescuedCount
}

// needsRescue is also true for a member that claims to be empty a second time.
func (s *Seeder) needsRescue(r *recipient) bool {
	return r.demand.IsEmpty && r.hasBootstrapPiece || r.demand.IsStarved && r.credit > 0
}

func (r *recipient) endDemand() { r.credit, r.demand.IsStarved, r.demand.Candidates = 0, false, nil }

// chargeRescue counts a grant. A member beyond its share may be honest and
// unable to reach the others, so it is slowed down and never refused. After the deadline, which ends
// GrantMatched, one that uploads gets that share of the rate: a lower one would only postpone the same bytes.
func (s *Seeder) chargeRescue(now time.Time, r *recipient, isMatched bool) {
	if !s.isWithinRescueShare(r) {
		interval := max(s.computeExcessDelay(1), 1)
		if isMatched && s.config.MatchedShare > 0 && !now.Before(s.config.Deadline) {
			interval = min(interval, max(time.Duration(float64(s.computeEmissionTime(1))/s.config.MatchedShare), 1))
		}
		s.excessRescue.SetLimitAt(now, rate.Every(interval))
		s.excessRescue.SetBurstAt(now, 1+int(excessRescueBurst/interval))
		s.excessRescue.ReserveN(now, 1)
	}
	r.rescuedCount++
}

// computeExcessDelay returns the time that pieceCount pieces take at the reduced rate.
func (s *Seeder) computeExcessDelay(pieceCount int) time.Duration {
	return s.computeEmissionTime(pieceCount * min(s.countActive(), maxExcessSlowdown))
}

// selectCandidate returns the candidate of r that was assigned least recently to
// anybody. That order is one swarm-wide permutation, so a cohort receives
// distinct pieces and, in total, one copy.
func (s *Seeder) selectCandidate(r *recipient) (piece int, ok bool) {
	candidates, bestIndex := r.demand.Candidates, -1
	for index, candidate := range candidates {
		isOlder := s.seedQueue.isAssignable(candidate) &&
			(bestIndex < 0 || s.seedQueue.lastAssignments[candidate].number < s.seedQueue.lastAssignments[piece].number)
		if isOlder && !slices.Contains(r.outstanding, candidate) {
			bestIndex, piece = index, candidate
		}
	}
	if bestIndex >= 0 {
		r.demand.Candidates = slices.Delete(candidates, bestIndex, bestIndex+1)
	}
	r.credit--
	if r.credit <= 0 || bestIndex < 0 {
		r.endDemand()
	}
	return piece, bestIndex >= 0
}
