package superseed

import (
	"slices"

	"pollen/internal/protocol/identity"
)

// A sample asks the fastest members, and most pieces that are rare among them are held by some slower one.
// So before the origin sends such pieces again, it asks further members (journal/extra-copies.md).
const (
	// confirmationSize is the most members that a confirmation asks.
	confirmationSize = 4 * sampleSize
	// holdingsRequestBytes is the egress for one request and the acknowledgement of its reply.
	holdingsRequestBytes = 170
	// A reply counts only with minTradeFactor times as many pieces as its member has had without an upload.
	minTradeFactor = 4
)

// confirmation has the pieces that a sample would have sent again, unless a further respondent holds them.
type confirmation struct {
	lostPieces, handoverPieces []int
	// members are to be asked. It is empty if no confirmation is due or open.
	members []identity.MemberID
}

// planConfirmation chooses the members to ask, unless that would cost over half as much as the pieces.
func (s *Seeder) planConfirmation() {
	c := &s.sample.confirmation
	savedBytes := (len(c.lostPieces) + len(c.handoverPieces)) * s.config.PieceSize
	if savedBytes <= 2*min(len(s.present)-sampleSize, confirmationSize)*holdingsRequestBytes || len(s.present) <= sampleSize {
		return
	}
	for _, index := range s.random.Perm(len(s.present)) {
		r := s.present[index]
		if !slices.ContainsFunc(s.sample.replies, func(reply sampleReply) bool { return reply.respondent == r }) {
			c.members = append(c.members, r.member)
		}
		if len(c.members) == confirmationSize {
			return
		}
	}
}

// applyConfirmationReply removes the pieces that the respondent will keep in the swarm. The recipient
// of a piece may be withholding it.
func (s *Seeder) applyConfirmationReply(reply sampleReply) {
	if float64(reply.held.Count()) >= (1-remainingMissingShare)*float64(s.config.PieceCount) || !s.mayPassOnPieces(reply) || !hasTraded(reply) {
		return
	}
	c := &s.sample.confirmation
	hasSpread := func(piece int) bool {
		return reply.held.Has(piece) && s.seedQueue.lastAssignments[piece].member != reply.respondent.member
	}
	c.lostPieces, c.handoverPieces = slices.DeleteFunc(c.lostPieces, hasSpread), slices.DeleteFunc(c.handoverPieces, hasSpread)
}

// hasTraded is stricter than mayPassOnPieces. Among so many respondents some cheat, and one would leave a piece unspread.
func hasTraded(reply sampleReply) bool {
	r := reply.respondent
	return r.rescuedCount == 0 && !r.isDemoted && reply.held.Count() >= minTradeFactor*r.unmatchedCount
}

// finishConfirmation has the remaining pieces sent, and returns the number of lost ones.
func (s *Seeder) finishConfirmation() (lostCount int) {
	c := s.sample.confirmation
	s.sample.confirmation = confirmation{}
	s.handover.pieces = c.handoverPieces[:min(len(c.handoverPieces), int(maxHandoverShare*float64(s.config.PieceCount))-s.handover.grantCount)]
	return s.returnLostPieces(c.lostPieces)
}
