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
	// Unless every member has answered, the remaining respondents must hold minRemainingCopies
	// together. Below that, many pieces are absent from them by chance.
	minRemainingCopies = 4
	// Replies can be false, so at most 1/maxHandoverDivisor of the pack is handed over.
	maxHandoverDivisor = 2
	// Samples repeat at 1/samplesPerAge of the time since a piece was last seeded, so that
	// about two fall into the last finishingMissingShare of a download that began then.
	samplesPerAge = 16
)

// handover is the pieces to send to members that will outlast all of their holders.
type handover struct {
	pieces     []int
	recipients []*recipient // the next one first
	grantCount int
}

// planHandover evaluates a sample taken after initial seeding. The replies must be sorted, fullest first.
func (s *Seeder) planHandover(now time.Time) {
	replies := s.sample.replies
	findFirstLacking := func(share float64) int {
		index, _ := slices.BinarySearchFunc(replies, (1-share)*float64(s.config.PieceCount), func(reply sampleReply, heldCount float64) int {
			if float64(reply.held.Count()) >= heldCount {
				return -1
			}
			return 1
		})
		return index
	}
	finishing, remaining := replies[:findFirstLacking(finishingMissingShare)], replies[findFirstLacking(remainingMissingShare):]
	s.handover.pieces, s.handover.recipients = nil, nil
	for index, reply := range replies {
		reply.respondent.outrunsSeeding = s.IsSeeding() && index < len(finishing) && len(remaining) > 0
		s.updateQueues(reply.respondent)
	}
	heldCount, isRemaining := 0, map[*recipient]bool{}
	for _, reply := range remaining {
		if r := reply.respondent; !r.dependsOnRescue() && !r.skipsPieces() {
			heldCount, isRemaining[r] = heldCount+reply.held.Count(), true
			s.handover.recipients = append(s.handover.recipients, r)
		}
	}
	if len(finishing) == 0 || len(isRemaining) == 0 || heldCount < minRemainingCopies*s.config.PieceCount && !s.isFullSample(now) {
		return
	}
	remainingCounts, finishingCounts := s.countHolders(remaining), s.countHolders(finishing)
	for piece, assignment := range s.seedQueue.lastAssignments {
		if remainingCounts[piece] == 0 && finishingCounts[piece] > 0 && !isRemaining[s.recipients[assignment.member]] {
			s.handover.pieces = append(s.handover.pieces, piece)
		}
	}
	s.handover.pieces = s.handover.pieces[:min(len(s.handover.pieces), s.config.PieceCount/maxHandoverDivisor-s.handover.grantCount)]
}

// grantHandover returns the next piece of the handover, for each recipient in turn. First pieces precede it.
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
		return r.presentIndex >= 0 && len(r.outstanding) < r.window && !slices.Contains(r.outstanding, piece)
	})
	if index < 0 {
		return Grant{}, false
	}
	r := h.recipients[index]
	h.pieces, h.recipients, h.grantCount = h.pieces[1:], append(slices.Delete(h.recipients, index, index+1), r), h.grantCount+1
	s.seedQueue.markAssigned(now, piece, r.member)
	r.outstanding = append(r.outstanding, piece)
	s.updateQueues(r)
	return Grant{Member: r.member, Piece: piece, Reason: GrantSeeding, EndsDemand: r.credit == 0}, true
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
