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
	// they are the first to hold enough pieces for a conclusive sample.
	sampleSize     = 48
	samplePoolSize = 3 * sampleSize
	// A sample is conclusive if the median piece has conclusiveHolderCount holders.
	conclusiveHolderCount = 12
	// A piece is lost if it has under 1/lostHolderRatio of the median's holders.
	lostHolderRatio = 12
	// The 1/trimDivisor of the respondents that report the most pieces are not counted as
	// holders: they are about to leave, or they lie.
	trimDivisor = 8
	// Another origin has failed if its pieces are absent from a sample unsentRatio times as often as this one's.
	unsentRatio = 4
	// A loss is large above 1/largeLossDivisor of the pack.
	largeLossDivisor = 4
	// The sample interval is 1/samplesPerCopy of the time that the budget takes for one copy.
	samplesPerCopy    = 16
	minSampleInterval = time.Second
	// A piece that some member may hold gets spreadIntervalCount intervals to spread. Each
	// hop waits behind the swaps that its pair has already agreed.
	spreadIntervalCount = 5
	// A respondent that holds more than finishingShare of the pack is about to need every piece.
	finishingShare = 0.75
)

// availabilitySample finds pieces that were delivered and that the swarm cannot get,
// because their holders left or withhold them. Left to rescue, one such piece
// would cost the origin a piece for every member, since each holder of a last missing
// piece is complete and stops trading. A sample also finds what the swarm holds after
// the origin has lost its state.
type availabilitySample struct {
	isOpen    bool
	startTime time.Time
	pending   []identity.MemberID // asked, and not yet answered
	replies   []sampleReply

	lastTime       time.Time
	totalLostCount int
	// isCurrent is true if a sample found no loss and nobody has left since it began.
	// Complete members leave with their pieces, so any departure can cause one.
	isCurrent         bool
	suspectsLostState bool
}

type sampleReply struct {
	respondent *recipient
	held       *bitmap.Bitmap
}

// StartSample returns the members to ask for their holdings, or nil if no sample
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
// that will be assigned again. It does nothing if no sample is open.
func (s *Seeder) FinishSample(now time.Time) (lostCount int) {
	sample := &s.sample
	if !sample.isOpen {
		return 0
	}
	sample.lastTime = now
	slices.SortStableFunc(sample.replies, func(left, right sampleReply) int { return right.held.Count() - left.held.Count() })
	switch {
	case !s.IsSeeding():
		lostCount = s.returnLostPieces(now)
		s.rescueUntradablePieces(now)
	case sample.suspectsLostState:
		s.skipWidespreadPieces()
	default:
		sample.isCurrent = false
	}
	s.planHandover(now)
	sample.isOpen, sample.pending, sample.replies = false, nil, nil
	return lostCount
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
		return s.sample.suspectsLostState || s.isSeedingAboutToEnd()
	}
	canConclude := len(s.present) > conclusiveHolderCount || s.countActive() == len(s.present) && s.isReconnectPeriodOver(now)
	needsSpreadTime := !s.canCompareShares() && s.countActive() > smallSwarmSize && now.Sub(s.seedQueue.lastSeedingTime) < interval
	return (!s.sample.isCurrent || s.isHandoverCheckDue(now)) && canConclude && !s.seedQueue.hasPending() && !needsSpreadTime
}

func (s *Seeder) computeSampleInterval() time.Duration {
	return max(s.computeEmissionTime(s.config.PieceCount)/samplesPerCopy, minSampleInterval)
}

// skipWidespreadPieces removes from initial seeding the pieces that over a third of the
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
// recipient is left out, because it may be withholding it, and so are members that do not trade.
func (s *Seeder) countHolders(replies []sampleReply) []uint8 {
	holderCounts := make([]uint8, s.config.PieceCount)
	for _, reply := range replies {
		if reply.respondent.dependsOnRescue() {
			continue
		}
		for piece := range reply.held.All() {
			if s.seedQueue.lastAssignments[piece].member != reply.respondent.member {
				holderCounts[piece]++
			}
		}
	}
	return holderCounts
}

// dependsOnRescue reports whether r cannot or does not trade. Rescue gives such members the
// rarest pieces, which then have several holders and still reach nobody else.
func (r *recipient) dependsOnRescue() bool { return r.rescuedCount > rescueAllowance }

// isFullSample reports whether every active member has answered the open sample with all that it holds.
// Without the file table, a member does not know which pieces it keeps from an earlier version.
func (s *Seeder) isFullSample(now time.Time) bool {
	lacksTable := func(reply sampleReply) bool { return !s.hasTable(reply) }
	return len(s.sample.replies) >= s.countActive() && s.isReconnectPeriodOver(now) && (!s.config.IsCorrection || !slices.ContainsFunc(s.sample.replies, lacksTable))
}

func (s *Seeder) hasTable(reply sampleReply) bool {
	return reply.held.CountRange(0, s.config.TablePieceCount) == s.config.TablePieceCount
}

// returnLostPieces evaluates a sample taken after initial seeding.
func (s *Seeder) returnLostPieces(now time.Time) (lostCount int) {
	sample, replies := &s.sample, s.sample.replies
	countedReplies := replies[len(replies)/trimDivisor:]
	holderCounts, outageLosses := s.countHolders(countedReplies), s.findOutageLosses(countedReplies)
	median := int(slices.Sorted(slices.Values(holderCounts))[s.config.PieceCount/2])
	isFullSample := s.isFullSample(now)
	s.mayBeNewCohort = s.mayBeNewCohort && !isFullSample
	isRare := func(piece int) bool { return int(holderCounts[piece]+1)*lostHolderRatio <= median }
	isSpreading := s.findSpreadingRecipients(isRare)
	for piece := range holderCounts {
		isUnavailable := outageLosses != nil && outageLosses.Has(piece) || isFullSample && !slices.ContainsFunc(replies, func(reply sampleReply) bool { return reply.held.Has(piece) })
		switch {
		case !isUnavailable && !isRare(piece) || s.seedQueue.withdrawn.Has(piece):
		case !isUnavailable && isSpreading[s.seedQueue.lastAssignments[piece].member]:
			sample.isCurrent = false
		case s.returnLostPiece(piece, isUnavailable):
			lostCount++
		}
	}
	isConclusive := median >= conclusiveHolderCount || isFullSample && len(replies) <= conclusiveHolderCount
	sample.isCurrent = sample.isCurrent && isConclusive
	// Replies can be false, so losses beyond one copy are paced like excess rescue.
	sample.totalLostCount += lostCount
	if sample.totalLostCount > s.config.PieceCount {
		sample.lastTime = now.Add(s.computeExcessDelay(lostCount))
	}
	return lostCount
}

// canCompareShares reports whether there are other origins, and they serve the same members.
func (s *Seeder) canCompareShares() bool {
	return len(s.seedQueue.share) < s.config.PieceCount && !s.IsSwarmLarge()
}

// findOutageLosses detects that another origin has failed, long before a sample is conclusive. Shares are
// random and take equally long, so this origin's share shows how many sent pieces are absent from replies.
// It returns the absent pieces whose recipients are not connected, or nil without a failure.
func (s *Seeder) findOutageLosses(replies []sampleReply) *bitmap.Bitmap {
	if !s.canCompareShares() {
		return nil
	}
	absent := bitmap.NewFull(s.config.PieceCount)
	for _, reply := range replies {
		for piece := range reply.held.All() {
			absent.Clear(piece)
		}
	}
	ownCount, absentCount, absentOwnCount := len(s.seedQueue.share), absent.Count(), 0
	for _, piece := range s.seedQueue.share {
		if absent.Has(int(piece)) {
			absentOwnCount++
		}
	}
	expectedCount := float64(s.config.PieceCount-ownCount) * float64(absentOwnCount+1) / float64(ownCount+1)
	if float64(absentCount-absentOwnCount) <= unsentRatio*expectedCount {
		return nil
	}
	for piece, assignment := range s.seedQueue.lastAssignments {
		if r := s.recipients[assignment.member]; r != nil && r.presentIndex >= 0 {
			absent.Clear(piece)
		}
	}
	return absent
}

// findSpreadingRecipients returns the connected members that have passed on most of their pieces. Members
// fetch file by file, so nobody may have requested the others yet. It returns none once a respondent
// is about to need every piece. The replies must be sorted, fullest first.
func (s *Seeder) findSpreadingRecipients(isRare func(piece int) bool) map[identity.MemberID]bool {
	if replies := s.sample.replies; len(replies) == 0 || float64(replies[0].held.Count()) > finishingShare*float64(s.config.PieceCount) {
		return nil
	}
	margins, isSpreading := map[identity.MemberID]int{}, map[identity.MemberID]bool{}
	for piece, assignment := range s.seedQueue.lastAssignments {
		if isRare(piece) {
			margins[assignment.member]--
		} else {
			margins[assignment.member]++
		}
	}
	for _, r := range s.present {
		isSpreading[r.member] = margins[r.member] > 0 && !r.dependsOnRescue()
	}
	return isSpreading
}

// returnLostPiece has a rare piece assigned again, unless it has had no time to spread.
// isUnavailable is true if no active member is likely to hold it.
func (s *Seeder) returnLostPiece(piece int, isUnavailable bool) bool {
	s.sample.isCurrent = false
	assignment, spreadTime := s.seedQueue.lastAssignments[piece], s.computeSampleInterval()
	if !isUnavailable {
		spreadTime *= spreadIntervalCount
	}
	if r := s.recipients[assignment.member]; r != nil {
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
