package superseed

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const (
	// sampleSize members are asked, the fastest of samplePoolSize random ones:
	// they hold the most, so a piece that they all lack is evidence soonest.
	sampleSize     = 48
	samplePoolSize = 3 * sampleSize
	// An availability sample is conclusive if the median piece has conclusiveHolderCount holders.
	conclusiveHolderCount = 12
	// A piece is lost if it has under 1/lostHolderRatio of the median's holders.
	lostHolderRatio = 12
	// The 1/trimDivisor of the respondents that claim the most are not counted as
	// holders: they are about to leave, or they lie.
	trimDivisor = 8
	// A loss is large above 1/largeLossDivisor of the pack.
	largeLossDivisor = 4
	// The interval is a part of the first copy's duration, and grows while
	// availability samples are inconclusive.
	samplesPerCopy    = 16
	minSampleInterval = time.Second
	// A piece that was assigned again gets this many intervals to spread.
	respreadIntervalCount = 3
	// Lost pieces go to the reseedTargetCount respondents that hold the most, since those
	// trade with the members that will need them first. One that holds more than
	// maxReseedTargetProgress would leave before passing them on.
	reseedTargetCount       = 16
	maxReseedTargetProgress = 0.9
)

// availabilitySample finds pieces that were delivered and that the swarm cannot get,
// because their holders left or withhold them. Left to rescue, one such piece
// would cost the origin a piece for every member: a member that lacks only that
// piece cannot buy it. An availability sample also finds what the swarm holds after the origin
// has lost its state.
type availabilitySample struct {
	isOpen        bool
	startTime     time.Time
	pending       []identity.MemberID // asked, and not yet answered
	replies       []sampleReply
	reseedTargets []*recipient // least recently used first

	lastTime          time.Time
	inconclusiveCount int
	totalLostCount    int
	// isCurrent is true if an availability sample found no loss and nobody has left since it began.
	// Complete members leave with their pieces, so any departure can cause one.
	isCurrent         bool
	suspectsLostState bool
}

type sampleReply struct {
	respondent *recipient
	held       *bitmap.Bitmap
}

// StartSample returns the members to ask for their holdings, or nil if no availability sample
// is due. The caller passes the answers to AddSampleReply, then calls FinishSample.
func (s *Seeder) StartSample(now time.Time) []identity.MemberID {
	if !s.isSampleDue(now) {
		return nil
	}
	pool := make([]*recipient, 0, samplePoolSize)
	for _, index := range s.random.Perm(len(s.present))[:min(len(s.present), samplePoolSize)] {
		pool = append(pool, s.present[index])
	}
	slices.SortStableFunc(pool, func(left, right *recipient) int {
		return cmp.Compare(s.fairQueue.computeCreditedRate(right), s.fairQueue.computeCreditedRate(left))
	})
	s.sample.isOpen, s.sample.isCurrent, s.sample.startTime = true, true, now
	for _, r := range pool[:min(len(pool), sampleSize)] {
		s.sample.pending = append(s.sample.pending, r.member)
	}
	return slices.Clone(s.sample.pending)
}

// AddSampleReply records the pieces that member holds, if it was asked, and
// reports whether every member has now answered. It keeps held until FinishSample.
func (s *Seeder) AddSampleReply(member identity.MemberID, held *bitmap.Bitmap) bool {
	index := slices.Index(s.sample.pending, member)
	if index < 0 {
		return false
	}
	s.sample.pending = slices.Delete(s.sample.pending, index, index+1)
	s.sample.replies = append(s.sample.replies, sampleReply{s.recipients[member], held})
	return len(s.sample.pending) == 0
}

// FinishSample evaluates the replies so far and returns the number of pieces
// that will be assigned again. It does nothing if no availability sample is open.
func (s *Seeder) FinishSample(now time.Time) (lostCount int) {
	sample := &s.sample
	if !sample.isOpen {
		return 0
	}
	sample.lastTime = now
	slices.SortStableFunc(sample.replies, func(left, right sampleReply) int { return right.held.Count() - left.held.Count() })
	if s.IsSeeding() {
		s.skipWidespreadPieces()
	} else {
		lostCount = s.returnLostPieces(now)
		sample.chooseReseedTargets()
		s.rescueUntradablePieces(now)
	}
	sample.isOpen, sample.pending, sample.replies = false, nil, nil
	return lostCount
}

func (s *availabilitySample) chooseReseedTargets() {
	s.reseedTargets = s.reseedTargets[:0]
	for _, reply := range s.replies {
		progress := float64(reply.held.Count()) / float64(reply.held.Len())
		if len(s.reseedTargets) < reseedTargetCount && progress <= maxReseedTargetProgress && !reply.respondent.isDemoted {
			s.reseedTargets = append(s.reseedTargets, reply.respondent)
		}
	}
}

// takeReseedTarget returns the next target with room for a piece, or nil.
func (s *availabilitySample) takeReseedTarget() *recipient {
	index := slices.IndexFunc(s.reseedTargets, func(r *recipient) bool { return r.entries[GrantSeeding].position > 0 })
	if index < 0 {
		return nil
	}
	target := s.reseedTargets[index]
	s.reseedTargets = append(slices.Delete(s.reseedTargets, index, index+1), target)
	return target
}

// handleUnexpectedDuplicate reacts to a member that had a piece believed absent
// from the swarm. A large loss is then measured again rather than assigned: a member
// that is moving to a new version reports few pieces until it has kept its old ones.
func (s *Seeder) handleUnexpectedDuplicate() {
	s.sample.suspectsLostState = true
	if !s.IsSeeding() && s.sample.totalLostCount > 0 && s.seedQueue.lost.Count() > s.config.PieceCount/largeLossDivisor {
		s.seedQueue.lost, s.sample.isCurrent = bitmap.New(s.config.PieceCount), false
	}
}

func (s *Seeder) isSampleDue(now time.Time) bool {
	interval := s.computeSampleInterval()
	if s.sample.isOpen || len(s.present) == 0 || now.Sub(s.sample.lastTime) < interval {
		return false
	}
	if s.IsSeeding() {
		return s.sample.suspectsLostState
	}
	canConclude := len(s.present) > conclusiveHolderCount || s.absentCount == 0 && s.isReconnectPeriodOver(now)
	needsSpreadTime := s.countActive() > smallSwarmSize && now.Sub(s.seedQueue.lastSeedingTime) < interval
	return !s.sample.isCurrent && canConclude && !s.seedQueue.hasPending() && !needsSpreadTime
}

func (s *Seeder) computeSampleInterval() time.Duration {
	interval := max(s.computeEmissionTime(s.config.PieceCount)/samplesPerCopy, minSampleInterval)
	return interval + interval*time.Duration(s.sample.inconclusiveCount)/4
}

// skipWidespreadPieces removes from the first copy what over a third of the
// respondents hold.
func (s *Seeder) skipWidespreadPieces() {
	s.sample.suspectsLostState, s.sample.isCurrent = false, false
	for piece, holderCount := range s.countHolders(s.sample.replies) {
		if 3*int(holderCount) > len(s.sample.replies) {
			s.seedQueue.skipPiece(piece)
		}
	}
}

// countHolders counts, for each piece, the replies that hold it. The piece's
// recipient is left out, because it may be withholding it.
func (s *Seeder) countHolders(replies []sampleReply) []uint8 {
	holderCounts := make([]uint8, s.config.PieceCount)
	for _, reply := range replies {
		for piece := range reply.held.All() {
			if s.seedQueue.lastAssignments[piece].member != reply.respondent.member {
				holderCounts[piece]++
			}
		}
	}
	return holderCounts
}

// isFullSample reports whether every active member has answered the open availability sample.
func (s *Seeder) isFullSample(now time.Time) bool {
	return len(s.sample.replies) >= s.countActive() && s.isReconnectPeriodOver(now)
}

// returnLostPieces evaluates an availability sample that followed the first copy.
func (s *Seeder) returnLostPieces(now time.Time) (lostCount int) {
	sample, replies := &s.sample, s.sample.replies
	holderCounts := s.countHolders(replies[len(replies)/trimDivisor:])
	median := int(slices.Sorted(slices.Values(holderCounts))[s.config.PieceCount/2])
	isFullSample := s.isFullSample(now)
	for piece, holderCount := range holderCounts {
		isUnavailable := isFullSample && !slices.ContainsFunc(replies, func(reply sampleReply) bool { return reply.held.Has(piece) })
		if (isUnavailable || int(holderCount+1)*lostHolderRatio <= median) && s.returnLostPiece(piece) {
			lostCount++
		}
	}
	if median >= conclusiveHolderCount || isFullSample && len(replies) <= conclusiveHolderCount {
		sample.inconclusiveCount = 0
	} else {
		sample.inconclusiveCount++
		sample.isCurrent = false
	}
	// Replies can be false, so losses beyond one copy are paced like excess rescue.
	sample.totalLostCount += lostCount
	if sample.totalLostCount > s.config.PieceCount {
		sample.lastTime = now.Add(s.computeExcessDelay(lostCount))
	}
	return lostCount
}

// returnLostPiece has a rare piece assigned again, unless it has had no time to spread.
func (s *Seeder) returnLostPiece(piece int) bool {
	s.sample.isCurrent = false
	assignment := s.seedQueue.lastAssignments[piece]
	if r := s.recipients[assignment.member]; r != nil {
		spreadTime := s.computeSampleInterval()
		if assignment.wasLost && r.presentIndex >= 0 {
			spreadTime *= respreadIntervalCount
		}
		if slices.Contains(r.outstanding, piece) || s.sample.startTime.Sub(assignment.time) < spreadTime {
			return false
		}
		r.isDemoted = true
		s.updateQueues(r)
	}
	s.seedQueue.delivered.Clear(piece)
	s.seedQueue.returnPiece(piece)
	return true
}
