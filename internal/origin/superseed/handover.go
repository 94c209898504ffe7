package superseed

import (
	"slices"
	"time"
)

// A complete member uploads nothing, so a piece that only finishing members hold is about to be lost.
// The origin would send it again then. It does so beforehand, because it may be gone by that time
// (journal/lost-origin.md).
const (
	// A respondent is finishing if it lacks at most finishingMissingShare of the pack, and
	// remaining if it lacks over remainingMissingShare.
	finishingMissingShare = 0.15
	remainingMissingShare = 2 * finishingMissingShare
	// If most members hold under slowProgressRatio of the fullest one's pieces, and together under minTradedCopies
	// times as many, swaps will not bring them every piece. The others then count as finishing from earlyFinishingShare of the pack on.
	earlyFinishingShare = 0.4
	slowProgressRatio   = 0.6
	minTradedCopies     = 6
	// The remaining respondents must hold minRemainingCopies together, or many pieces are absent from them
	// by chance. It suffices if they are 1/minRemainingDivisor of the swarm, and minReplyShare of it has answered.
	minRemainingCopies  = 4
	minRemainingDivisor = 4
	minReplyShare       = 0.75
	// Replies can be false, so at most maxHandoverShare of the pack is handed over.
	maxHandoverShare = 0.75
	// Samples repeat at 1/samplesPerAge of the time since a piece was last seeded, so that
	// about two fall into the last finishingMissingShare of a download that began then.
	samplesPerAge = 16
)

// handover is the pieces to send to members that will outlast all of their holders.
type handover struct {
	pieces     []int
	recipients []*recipient // the next one first
	grantCount int
	// lastRecipients has, by piece, the member to which it was last handed over.
	lastRecipients map[int]*recipient
	// outrunning has the members with recipient.outrunsSeeding.
	outrunning []*recipient
}

// CountHandoverPieces returns the number of pieces that have been handed over or are about to be.
func (s *Seeder) CountHandoverPieces() int { return s.handover.grantCount + len(s.handover.pieces) }

// splitReplies returns the replies of finishing and of remaining members. The replies must be sorted, fullest first.
func (s *Seeder) splitReplies(now time.Time) (finishing, remaining []sampleReply) {
	replies, pieceCount := s.sample.replies, float64(s.config.PieceCount)
	if len(replies) > 0 && !s.IsSeeding() && s.isSampleOfMostMembers(now) && 2*len(replies) > len(s.recipients) {
		leadCount := float64(replies[0].held.Count())
		split, slowCount := s.countRepliesAbove(slowProgressRatio*leadCount/pieceCount), 0
		for _, reply := range replies[split:] {
			slowCount += reply.held.Count()
		}
		if leadCount >= earlyFinishingShare*pieceCount && split < len(replies)/2 && float64(slowCount) < minTradedCopies*leadCount {
			return replies[:split], replies[split:]
		}
	}
	return replies[:s.countRepliesAbove(1-finishingMissingShare)], replies[s.countRepliesAbove(1-remainingMissingShare):]
}

// isSampleOfMostMembers is like isFullSample, but allows for slow uplinks, whose replies come too late.
func (s *Seeder) isSampleOfMostMembers(now time.Time) bool {
	haveAllConnected := s.isReconnectPeriodOver(now) || !s.seedQueue.lastSeedingTime.IsZero()
	return haveAllConnected && float64(len(s.sample.replies)) >= minReplyShare*float64(s.countActive())
}

// planHandover chooses the recipients, and returns the pieces that no remaining respondent holds. The replies must be sorted, fullest first.
func (s *Seeder) planHandover(now time.Time) (pieces []int) {
	h := &s.handover
	s.markOutrunning(h.outrunning, false)
	h.pieces, h.recipients, h.outrunning = nil, nil, nil
	finishing, remaining := s.splitReplies(now)
	remaining = slices.DeleteFunc(slices.Clone(remaining), func(reply sampleReply) bool { return !s.mayPassOnPieces(reply) })
	heldCount := 0
	for _, reply := range remaining {
		heldCount, h.recipients = heldCount+reply.held.Count(), append(h.recipients, reply.respondent)
	}
	isConclusive := heldCount >= minRemainingCopies*s.config.PieceCount || s.isSampleOfMostMembers(now) && minRemainingDivisor*len(remaining) >= len(s.recipients)
	if len(finishing) == 0 || !isConclusive {
		return nil
	}
	if s.IsSeeding() {
		for _, reply := range finishing {
			h.outrunning = append(h.outrunning, reply.respondent)
		}
		s.markOutrunning(h.outrunning, true)
	}
	for piece, holderCount := range s.countHolders(remaining) {
		if holderCount == 0 && countHoldersOf(piece, finishing) > 0 && !s.hasRemainingRecipient(piece, remaining) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// hasRemainingRecipient reports whether the last recipient of piece, which countHolders leaves out, is a remaining
// member that has it or may be about to. A member discards a granted piece that it has requested in a swap, which can fail.
func (s *Seeder) hasRemainingRecipient(piece int, remaining []sampleReply) bool {
	assignment := s.seedQueue.lastAssignments[piece]
	r := s.recipients[assignment.member]
	isOwn := func(reply sampleReply) bool { return reply.respondent == r }
	if index := slices.IndexFunc(remaining, isOwn); index >= 0 {
		isRecent := slices.Contains(r.outstanding, piece) || s.sample.startTime.Sub(assignment.time) < minSampleInterval
		return isRecent || remaining[index].held.Has(piece)
	}
	// The reply of a member that is receiving a handover is often late.
	return r != nil && s.handover.lastRecipients[piece] == r && r.presentIndex >= 0 && !slices.ContainsFunc(s.sample.replies, isOwn)
}

// mayPassOnPieces reports whether a respondent trades, and keeps every piece that it gets.
func (s *Seeder) mayPassOnPieces(reply sampleReply) bool {
	r := reply.respondent
	isTrading := !r.dependsOnRescue() && r.matchedCount <= rescueAllowance
	return isTrading && !r.skipsPieces() && (!s.config.IsCorrection || s.hasTable(reply))
}

func (s *Seeder) markOutrunning(recipients []*recipient, outrunsSeeding bool) {
	for _, r := range recipients {
		r.outrunsSeeding = outrunsSeeding
		s.updateQueues(r)
	}
}

// grantHandover returns the next piece of the handover, for each recipient in turn. First pieces precede it.
// A free rider can pose as a remaining member, so these count towards the pieces that a member gets for nothing.
func (s *Seeder) grantHandover(now time.Time) (Grant, bool) {
	h := &s.handover
	for len(h.pieces) > 0 && !s.seedQueue.isAssignable(h.pieces[0]) {
		h.pieces = h.pieces[1:]
	}
	if len(h.pieces) == 0 || s.queues[GrantBootstrap].Len() > 0 {
		return Grant{}, false
	}
	piece := h.pieces[0]
	index := slices.IndexFunc(h.recipients, func(r *recipient) bool {
		isOpen := r.presentIndex >= 0 && len(r.outstanding) < r.window
		return isOpen && s.countUnmatchedRoom(r) > 0 && !slices.Contains(r.outstanding, piece)
	})
	if index < 0 {
		return Grant{}, false
	}
	r := h.recipients[index]
	h.pieces, h.recipients, h.grantCount = h.pieces[1:], append(slices.Delete(h.recipients, index, index+1), r), h.grantCount+1
	h.lastRecipients[piece] = r
	return s.grantUnrequestedPiece(now, r, piece), true
}

// grantUnrequestedPiece leaves the demand of r as it is. The piece counts towards those that r gets without an upload.
func (s *Seeder) grantUnrequestedPiece(now time.Time, r *recipient, piece int) Grant {
	s.chargeUpload(r, GrantSeeding)
	s.seedQueue.markAssigned(now, piece, r.member)
	r.outstanding = append(r.outstanding, piece)
	s.updateQueues(r)
	return Grant{Member: r.member, Piece: piece, Reason: GrantSeeding, EndsDemand: r.credit == 0}
}

// isSeedingAboutToEnd reports whether a member that keeps up with initial seeding is finishing.
func (s *Seeder) isSeedingAboutToEnd() bool {
	return len(s.present) > 1 && float64(s.UnassignedCount()) <= finishingMissingShare*float64(len(s.seedQueue.share))
}

// isHandoverCheckDue reports whether a member may have begun to finish since the last sample.
func (s *Seeder) isHandoverCheckDue(now time.Time) bool {
	seeded := s.seedQueue.lastSeedingTime
	if seeded.IsZero() {
		seeded = s.config.StartTime
	}
	return len(s.present) > 1 && now.Sub(s.sample.lastTime) >= now.Sub(seeded)/samplesPerAge
}
