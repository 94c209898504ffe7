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
	// Lost pieces go to the carrierCount respondents that hold the most, since those
	// trade with the members that will need them first. One that holds more than
	// maxCarrierProgress would leave before passing them on.
	carrierCount       = 16
	maxCarrierProgress = 0.9
)

// availabilitySample finds pieces that were delivered and that the swarm cannot get,
// because their holders left or withhold them. Left to rescue, one such piece
// would cost the origin a piece for every member: a member that lacks only that
// piece cannot buy it. An availability sample also finds what the swarm holds after the origin
// has lost its state.
type availabilitySample struct {
	isOpen    bool
	startTime time.Time
	pending   []identity.MemberID // asked, and not yet answered
	replies   []sampleReply
	carriers  []*recipient // least recently used first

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
func (d *Seeder) StartSample(now time.Time) []identity.MemberID {
	if !d.isSampleDue(now) {
		return nil
	}
	pool := make([]*recipient, 0, samplePoolSize)
	for _, index := range d.random.Perm(len(d.present))[:min(len(d.present), samplePoolSize)] {
		pool = append(pool, d.present[index])
	}
	slices.SortStableFunc(pool, func(left, right *recipient) int {
		return cmp.Compare(d.seeding.computeCreditedRate(right), d.seeding.computeCreditedRate(left))
	})
	d.sample.isOpen, d.sample.isCurrent, d.sample.startTime = true, true, now
	for _, r := range pool[:min(len(pool), sampleSize)] {
		d.sample.pending = append(d.sample.pending, r.member)
	}
	return slices.Clone(d.sample.pending)
}

// AddSampleReply records the pieces that member holds, if it was asked, and
// reports whether every member has now answered. It keeps held until FinishSample.
func (d *Seeder) AddSampleReply(member identity.MemberID, held *bitmap.Bitmap) bool {
	index := slices.Index(d.sample.pending, member)
	if index < 0 {
		return false
	}
	d.sample.pending = slices.Delete(d.sample.pending, index, index+1)
	d.sample.replies = append(d.sample.replies, sampleReply{d.recipients[member], held})
	return len(d.sample.pending) == 0
}

// FinishSample evaluates the replies so far and returns the number of pieces
// that will be assigned again. It does nothing if no availability sample is open.
func (d *Seeder) FinishSample(now time.Time) (lostCount int) {
	sample := &d.sample
	if !sample.isOpen {
		return 0
	}
	sample.lastTime = now
	slices.SortStableFunc(sample.replies, func(left, right sampleReply) int { return right.held.Count() - left.held.Count() })
	if d.IsSeeding() {
		d.skipWidespreadPieces()
	} else {
		lostCount = d.returnLostPieces(now)
		sample.chooseCarriers()
		d.rescueUntradablePieces(now)
	}
	sample.isOpen, sample.pending, sample.replies = false, nil, nil
	return lostCount
}

func (s *availabilitySample) chooseCarriers() {
	s.carriers = s.carriers[:0]
	for _, reply := range s.replies {
		progress := float64(reply.held.Count()) / float64(reply.held.Len())
		if len(s.carriers) < carrierCount && progress <= maxCarrierProgress && !reply.respondent.isDemoted {
			s.carriers = append(s.carriers, reply.respondent)
		}
	}
}

// takeCarrier returns the next carrier with room for a piece, or nil.
func (s *availabilitySample) takeCarrier() *recipient {
	index := slices.IndexFunc(s.carriers, func(r *recipient) bool { return r.entries[GrantFirstCopy].isQueued })
	if index < 0 {
		return nil
	}
	carrier := s.carriers[index]
	s.carriers = append(slices.Delete(s.carriers, index, index+1), carrier)
	return carrier
}

// handleUnexpectedDuplicate reacts to a member that had a piece believed absent
// from the swarm. A large loss is then measured again rather than assigned: a member
// that is moving to a new version reports few pieces until it has kept its old ones.
func (d *Seeder) handleUnexpectedDuplicate() {
	d.sample.suspectsLostState = true
	if !d.IsSeeding() && d.sample.totalLostCount > 0 && d.seedQueue.lost.Count() > d.config.PieceCount/largeLossDivisor {
		d.seedQueue.lost, d.sample.isCurrent = bitmap.New(d.config.PieceCount), false
	}
}

func (d *Seeder) isSampleDue(now time.Time) bool {
	interval := d.computeSampleInterval()
	if d.sample.isOpen || len(d.present) == 0 || now.Sub(d.sample.lastTime) < interval {
		return false
	}
	if d.IsSeeding() {
		return d.sample.suspectsLostState
	}
	canConclude := len(d.present) > conclusiveHolderCount || d.absentCount == 0 && d.isReconnectPeriodOver(now)
	needsSpreadTime := d.countActive() > smallSwarmSize && now.Sub(d.seedQueue.lastFirstCopy) < interval
	return !d.sample.isCurrent && canConclude && !d.seedQueue.hasPending() && !needsSpreadTime
}

func (d *Seeder) computeSampleInterval() time.Duration {
	interval := max(d.computeEmissionTime(d.config.PieceCount)/samplesPerCopy, minSampleInterval)
	return interval + interval*time.Duration(d.sample.inconclusiveCount)/4
}

// skipWidespreadPieces removes from the first copy what over a third of the
// respondents hold.
func (d *Seeder) skipWidespreadPieces() {
	d.sample.suspectsLostState, d.sample.isCurrent = false, false
	for piece, holderCount := range d.countHolders(d.sample.replies) {
		if 3*int(holderCount) > len(d.sample.replies) {
			d.seedQueue.skipPiece(piece)
		}
	}
}

// countHolders counts, for each piece, the replies that hold it. The piece's
// recipient is left out, because it may be withholding it.
func (d *Seeder) countHolders(replies []sampleReply) []uint8 {
	holderCounts := make([]uint8, d.config.PieceCount)
	for _, reply := range replies {
		for piece := range reply.held.All() {
			if d.seedQueue.lastAssignments[piece].member != reply.respondent.member {
				holderCounts[piece]++
			}
		}
	}
	return holderCounts
}

// isFullSample reports whether every active member has answered the open availability sample.
func (d *Seeder) isFullSample(now time.Time) bool {
	return len(d.sample.replies) >= d.countActive() && d.isReconnectPeriodOver(now)
}

// returnLostPieces evaluates an availability sample that followed the first copy.
func (d *Seeder) returnLostPieces(now time.Time) (lostCount int) {
	sample, replies := &d.sample, d.sample.replies
	holderCounts := d.countHolders(replies[len(replies)/trimDivisor:])
	median := int(slices.Sorted(slices.Values(holderCounts))[d.config.PieceCount/2])
	isFullSample := d.isFullSample(now)
	for piece, holderCount := range holderCounts {
		isExtinct := isFullSample && !slices.ContainsFunc(replies, func(reply sampleReply) bool { return reply.held.Has(piece) })
		if (isExtinct || int(holderCount+1)*lostHolderRatio <= median) && d.returnLostPiece(piece) {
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
	if sample.totalLostCount += lostCount; sample.totalLostCount > d.config.PieceCount {
		sample.lastTime = now.Add(d.computeExcessDelay(lostCount))
	}
	return lostCount
}

// returnLostPiece has a rare piece assigned again, unless it has had no time to spread.
func (d *Seeder) returnLostPiece(piece int) bool {
	d.sample.isCurrent = false
	assignment := d.seedQueue.lastAssignments[piece]
	if r := d.recipients[assignment.member]; r != nil {
		spreadTime := d.computeSampleInterval()
		if assignment.wasLost && r.presentIndex >= 0 {
			spreadTime *= respreadIntervalCount
		}
		if slices.Contains(r.unsettled, piece) || d.sample.startTime.Sub(assignment.time) < spreadTime {
			return false
		}
		r.isDemoted = true
		d.updateQueues(r)
	}
	d.seedQueue.delivered.Clear(piece)
	d.seedQueue.returnPiece(piece)
	return true
}
