package superseed

import (
	"slices"
	"time"
)

// maxHandoverTimeShare bounds the time that the slow members' uplinks need to swap for the pieces that they all lack,
// as a share of the time that the median other member's uplink needs for the pack. The others wait about that long.
const maxHandoverTimeShare = 0.25

// NeedsHandoverBySwaps reports whether, by the last sample, a group of slow or late members lacks more pieces than the origin
// may give them without an upload. Only swaps can then bring it a copy before the others complete (journal/bugs/late-members-without-an-origin.md).
func (s *Seeder) NeedsHandoverBySwaps() bool { return s.handover.needsSwaps }

// planHandoverBySwaps sets the result of NeedsHandoverBySwaps. The replies must be sorted, fullest first. Those of members
// with full uplinks are often late, so a need ends only once a sample of most members shows that nothing is endangered.
func (s *Seeder) planHandoverBySwaps(now time.Time) {
	replies, pieceCount := s.sample.replies, float64(s.config.PieceCount)
	if len(replies) == 0 || s.IsSeeding() || !s.isSampleOfMostMembers(now) {
		return
	}
	leadCount := float64(replies[0].held.Count())
	split := s.countRepliesAbove(slowProgressRatio * leadCount / pieceCount)
	slow := slices.DeleteFunc(slices.Clone(replies[split:]), func(reply sampleReply) bool { return !s.mayPassOnPieces(reply) })
	retained, freeCount, uploadRate := s.seedQueue.withdrawn, 0, 0.0
	for _, reply := range slow {
		retained = retained.Union(reply.held)
		freeCount += s.countUnmatchedRoom(reply.respondent)
		uploadRate += s.fairQueue.computeCreditedRate(reply.respondent)
	}
	if len(slow) == 0 || retained.IsFull() {
		s.handover.needsSwaps = false
		return
	}
	var jobSeconds []float64
	for _, reply := range replies[:split] {
		jobSeconds = append(jobSeconds, s.computeBoundSeconds(reply.respondent))
	}
	slices.Sort(jobSeconds)
	swapCount := s.config.PieceCount - retained.Count() - freeCount
	isFeasible := float64(swapCount)*float64(s.config.PieceSize)/uploadRate <= maxHandoverTimeShare*jobSeconds[split/2]
	if swapCount > 0 && isFeasible && leadCount >= earlyFinishingShare*pieceCount && minRemainingDivisor*len(slow) >= len(s.recipients) {
		s.handover.needsSwaps = true
	}
}
