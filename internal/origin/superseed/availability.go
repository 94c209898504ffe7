package superseed

import (
	"cmp"
	"slices"
	"sort"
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
	// confirmation follows the sample, as a second round of StartSample and FinishSample.
	confirmation confirmation
	// holderCounts is the result of countHolders for the last sample after initial seeding, or nil.
	holderCounts []uint8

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
	if sample := &s.sample; !sample.isOpen && len(sample.confirmation.members) > 0 {
		sample.isOpen = true
		sample.pending = slices.DeleteFunc(slices.Clone(sample.confirmation.members), func(member identity.MemberID) bool { return s.recipients[member].presentIndex < 0 })
		return slices.Clone(sample.pending)
	}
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
	if reply := (sampleReply{s.recipients[member], held}); len(s.sample.confirmation.members) > 0 {
		s.applyConfirmationReply(reply)
	} else {
		s.sample.replies = append(s.sample.replies, reply)
	}
	return len(s.sample.pending) == 0
}

// FinishSample evaluates the replies so far and returns the number of pieces
// that will be assigned again. It does nothing if no sample is open.
func (s *Seeder) FinishSample(now time.Time) (lostCount int) {
	sample := &s.sample
	if !sample.isOpen {
		return 0
	}
	defer func() { sample.isOpen, sample.pending, sample.replies = false, nil, nil }()
	if len(sample.confirmation.members) > 0 {
		return s.finishConfirmation()
	}
	sample.lastTime = now
	slices.SortStableFunc(sample.replies, func(left, right sampleReply) int { return right.held.Count() - left.held.Count() })
	switch {
	case !s.IsSeeding():
		var lostPieces []int
		lostPieces, sample.confirmation.lostPieces = s.findLostPieces(now)
		lostCount, sample.holderCounts = s.returnLostPieces(lostPieces), s.countHolders(sample.replies)
		s.rescueUntradablePieces(now)
	case sample.suspectsLostState:
		s.skipWidespreadPieces()
	default:
		sample.isCurrent = false
	}
	sample.confirmation.handoverPieces = s.planHandover(now)
	if s.planConfirmation(); len(sample.confirmation.members) == 0 {
		lostCount += s.finishConfirmation()
	}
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

// findLostPieces evaluates a sample taken after initial seeding. Of the pieces that have had time to spread, it returns those
// to assign again, and the other rare ones, for which a holder outside the sample suffices.
func (s *Seeder) findLostPieces(now time.Time) (lostPieces, rarePieces []int) {
	sample, replies := &s.sample, s.sample.replies
	countedReplies := replies[len(replies)/trimDivisor:]
	holderCounts, outageLosses := s.countHolders(countedReplies), s.findOutageLosses(countedReplies)
	median := int(slices.Sorted(slices.Values(holderCounts))[s.config.PieceCount/2])
	isFullSample := s.isFullSample(now)
	s.mayBeNewCohort = s.mayBeNewCohort && !isFullSample
	isConclusive := median >= conclusiveHolderCount || isFullSample && len(replies) <= conclusiveHolderCount
	sample.isCurrent = sample.isCurrent && isConclusive
	isRare := func(piece int) bool { return int(holderCounts[piece]+1)*lostHolderRatio <= median }
	isSpreading, finishing := s.findSpreadingRecipients(isRare), replies[:s.countRepliesAbove(finishingShare)]
	for piece := range holderCounts {
		isUnavailable := outageLosses != nil && outageLosses.Has(piece) || isFullSample && countHoldersOf(piece, replies) == 0
		if !isUnavailable && !isRare(piece) || s.seedQueue.withdrawn.Has(piece) {
			continue
		}
		sample.isCurrent = false
		lackingCount := len(finishing) - countHoldersOf(piece, finishing)
		switch {
		case !s.hasHadSpreadTime(piece, isUnavailable):
		case isUnavailable || lackingCount > max(len(finishing)/2, 1):
			lostPieces = append(lostPieces, piece)
		case len(finishing) > 0 || !isSpreading[s.seedQueue.lastAssignments[piece].member]:
			rarePieces = append(rarePieces, piece)
		}
	}
	return lostPieces, rarePieces
}

// countRepliesAbove counts the replies with at least heldShare of the pack. The replies must be sorted, fullest first.
func (s *Seeder) countRepliesAbove(heldShare float64) int {
	replies := s.sample.replies
	return sort.Search(len(replies), func(index int) bool {
		return float64(replies[index].held.Count()) < heldShare*float64(s.config.PieceCount)
	})
}

func countHoldersOf(piece int, replies []sampleReply) (holderCount int) {
	for _, reply := range replies {
		if reply.held.Has(piece) {
			holderCount++
		}
	}
	return holderCount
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
// fetch file by file, so nobody may have requested the others yet.
func (s *Seeder) findSpreadingRecipients(isRare func(piece int) bool) map[identity.MemberID]bool {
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

// hasHadSpreadTime reports whether a rare piece was assigned long enough before the sample.
// isUnavailable is true if no active member is likely to hold it.
func (s *Seeder) hasHadSpreadTime(piece int, isUnavailable bool) bool {
	assignment, spreadTime := s.seedQueue.lastAssignments[piece], s.computeSampleInterval()
	if !isUnavailable {
		spreadTime *= spreadIntervalCount
	}
	r := s.recipients[assignment.member]
	return r == nil || !slices.Contains(r.outstanding, piece) && s.sample.startTime.Sub(assignment.time) >= spreadTime
}

// returnLostPieces has pieces assigned again, demotes their last recipients, and returns len(pieces).
func (s *Seeder) returnLostPieces(pieces []int) (lostCount int) {
	for _, piece := range pieces {
		if r := s.recipients[s.seedQueue.lastAssignments[piece].member]; r != nil {
			r.isDemoted = true
			s.updateQueues(r)
		}
		s.seedQueue.delivered.Clear(piece)
		s.seedQueue.returnPiece(piece)
	}
	// Replies can be false, so losses beyond one copy are paced like excess rescue.
	if s.sample.totalLostCount += len(pieces); s.sample.totalLostCount > s.config.PieceCount {
		s.sample.lastTime = s.sample.lastTime.Add(s.computeExcessDelay(len(pieces)))
	}
	return len(pieces)
}
