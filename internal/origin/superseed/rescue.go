package superseed

import (
	"slices"
	"time"
)

const (
	// MaxCandidateCount is the most Candidates that a Demand has.
	MaxCandidateCount = 512
	// candidatesPerGrant leaves the origin a choice, so that members who lack the
	// same pieces get distinct ones and can trade them.
	candidatesPerGrant = 4
	// smallBatchSize is the first batch that a member asks for.
	smallBatchSize = 2
	// rescueAllowance is the number of pieces that any member gets without delay,
	// on top of its share of one copy.
	rescueAllowance = 8
	// Members beyond their share get, together, at least 1/maxExcessSlowdown of the budget.
	maxExcessSlowdown = 32
	// excessRescueBurst is how much unused time for such members is carried over.
	excessRescueBurst = time.Second
)

// ChooseCandidateCount returns how many Candidates a member names after it has
// been granted grantedCount of them. The batch doubles with each round, so a
// brief starvation costs little and a lone member soon gets the full rate.
func ChooseCandidateCount(grantedCount int) int {
	return min(max(grantedCount, smallBatchSize)*candidatesPerGrant, MaxCandidateCount)
}

// computeBatchSize returns the most grants that a demand can earn.
func computeBatchSize(candidateCount, missingCount int) int {
	if candidateCount < missingCount {
		return candidateCount / candidatesPerGrant
	}
	return candidateCount
}

// IsSwarmActive reports whether grantedCount grants for a whole demand show that
// many other members are active. The member should then look for partners rather
// than ask again at once.
func IsSwarmActive(grantedCount, candidateCount, missingCount int) bool {
	return grantedCount <= smallBatchSize && grantedCount < computeBatchSize(candidateCount, missingCount)
}

// computeCredit returns the number of grants that demand is worth. The members
// that are still active can trade among themselves, so each gets only its part.
func (d *Seeder) computeCredit(demand Demand) int {
	if len(demand.Candidates) == 0 {
		return 0
	}
	batchSize := computeBatchSize(len(demand.Candidates), demand.MissingCount)
	partCount := (demand.MissingCount + d.countActive() - 1) / d.countActive()
	return max(min(max(partCount, demand.Shortfall), batchSize), 1)
}

// rescueUntradablePieces starts a rescue that a census shows to be unavoidable. Each
// swap also gives the partner a piece, so a member that lacks more than all others
// together cannot trade for the difference. It gets that while it still trades,
// instead of after they have left. The replies must be sorted, fullest first.
func (d *Seeder) rescueUntradablePieces(now time.Time) {
	replies := d.sample.replies
	if len(replies) < 2 || !d.isFullSample(now) {
		return
	}
	r, held := replies[len(replies)-1].respondent, replies[len(replies)-1].held
	untradableCount := d.config.PieceCount - held.Count() - len(r.unsettled)
	for _, reply := range replies[:len(replies)-1] {
		untradableCount -= d.config.PieceCount - reply.held.Count()
	}
	// A smaller difference may consist of swaps of which one half has arrived.
	if untradableCount <= rescueAllowance || r.presentIndex < 0 {
		return
	}
	missing := slices.Collect(held.Missing())
	// Without its file table a member cannot tell which data it already has on disk.
	if missingTableCount, _ := slices.BinarySearch(missing, d.config.TablePieceCount); missingTableCount > 0 {
		missing = missing[:missingTableCount]
	}
	r.demand.IsStarved, r.demand.Candidates = true, missing[:min(len(missing), MaxCandidateCount)]
	r.credit, r.hasFullSampleRescue = min(untradableCount, len(r.demand.Candidates)), true
	d.updateQueues(r)
}

// replaceDemand adopts demand. The member does not know of a rescue that a census
// started, so only its own claim of starvation replaces that.
func (d *Seeder) replaceDemand(r *recipient, demand Demand) {
	r.hasFullSampleRescue = r.hasFullSampleRescue && r.credit > 0 && !demand.IsStarved
	switch {
	case r.hasFullSampleRescue:
		demand.IsStarved, demand.Candidates = true, r.demand.Candidates
	case d.IsSeeding():
		r.credit = 0
	default:
		r.credit = d.computeCredit(demand)
	}
	r.demand = demand
}

func (d *Seeder) countActive() int { return len(d.present) + d.absentCount }

// isWithinRescueShare bounds what false claims of starvation can cost: all active
// members share one copy. The last member, or a lone one, gets all of it.
func (d *Seeder) isWithinRescueShare(r *recipient) bool {
	return r.rescuedCount < rescueAllowance+d.config.PieceCount/d.countActive()
}

// chargeRescue counts a grant. A member beyond its share may be honest and
// unable to reach the others, so it is slowed down and never refused.
func (d *Seeder) chargeRescue(now time.Time, r *recipient) {
	if !d.isWithinRescueShare(r) {
		if earliest := now.Add(-excessRescueBurst); d.nextExcessRescue.Before(earliest) {
			d.nextExcessRescue = earliest
		}
		d.nextExcessRescue = d.nextExcessRescue.Add(d.computeExcessDelay(1))
	}
	r.rescuedCount++
}

// computeExcessDelay returns the time that pieceCount pieces take at the reduced rate.
func (d *Seeder) computeExcessDelay(pieceCount int) time.Duration {
	return d.computeEmissionTime(pieceCount * min(d.countActive(), maxExcessSlowdown))
}

// drawCandidate returns the candidate of r that was assigned least recently to
// anybody. That order is one swarm-wide permutation, so a cohort receives
// distinct pieces and, in total, one copy.
func (d *Seeder) drawCandidate(r *recipient) (piece int, ok bool) {
	candidates, bestIndex := r.demand.Candidates, -1
	for index, candidate := range candidates {
		isOlder := d.seedQueue.isAssignable(candidate) &&
			(bestIndex < 0 || d.seedQueue.lastAssignments[candidate].number < d.seedQueue.lastAssignments[piece].number)
		if isOlder && !slices.Contains(r.unsettled, candidate) {
			bestIndex, piece = index, candidate
		}
	}
	if bestIndex >= 0 {
		r.demand.Candidates = slices.Delete(candidates, bestIndex, bestIndex+1)
	}
	if r.credit--; r.credit <= 0 || bestIndex < 0 {
		r.credit, r.demand.IsStarved, r.demand.Candidates = 0, false, nil
	}
	return piece, bestIndex >= 0
}
