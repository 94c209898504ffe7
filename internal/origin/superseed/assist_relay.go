package superseed

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
)

// A member of release 0.5.0 states its shortfall only to the origin that it prefers. If that one does not
// assist, it relays the claim to the one that does, and then sends the pieces itself. Those are charged in advance
// and are lost with this Seeder, so each claim gets only a batch of at most 1/relayBatchDivisor of the pack.
const relayBatchDivisor = 200

// Claim is the part of a member's Demand that asks for assist.
type Claim struct {
	Member                        identity.MemberID
	Shortfall, ConfirmedShortfall int
	// BatchCount is the part of Shortfall that is to be charged now.
	BatchCount int
}

// ListClaims returns up to maxCount claims that await AddRelayedAssist, the first in the order of assist, with batches that
// the budget sends in interval. It omits named members, and a shortfall that the budget cannot send by the deadline.
func (s *Seeder) ListClaims(now time.Time, maxCount int, interval time.Duration) (claims []Claim) {
	waiting := slices.DeleteFunc(slices.Clone(s.present), func(r *recipient) bool {
		return r.relayedCount > 0 || !s.isWithinAssistLimit(r) || s.hasPriority(r) || r.demand.Shortfall > s.countPiecesIn(s.config.Deadline.Sub(now))
	})
	slices.SortFunc(waiting, func(left, right *recipient) int {
		return cmp.Compare(s.computeAssistOrder(left), s.computeAssistOrder(right))
	})
	waiting = waiting[:min(len(waiting), maxCount)]
	for _, r := range waiting {
		batchCount := max(min(s.countPiecesIn(interval)/len(waiting), s.config.PieceCount/relayBatchDivisor), 1)
		claims = append(claims, Claim{r.member, r.demand.Shortfall, r.demand.ConfirmedShortfall, min(batchCount, r.demand.Shortfall)})
	}
	return claims
}

// ChargeClaim counts the batch of claim as given, if its whole shortfall would get a commitment here now, and reports whether it did.
func (s *Seeder) ChargeClaim(now time.Time, claim Claim) bool {
	remote := &recipient{member: claim.Member, demand: Demand{Shortfall: claim.Shortfall, ConfirmedShortfall: claim.ConfirmedShortfall}}
	remote.assistedCount = s.countEarlierAssist(claim.Member)
	if local := s.recipients[claim.Member]; local != nil {
		remote.assistedCount = local.assistedCount
	}
	next := s.queues[GrantAssist].Peek()
	isBehind := next != nil && next.assistCommitment == 0 && s.computeAssistOrder(next) < s.computeAssistOrder(remote)
	if isBehind || claim.BatchCount < 1 || claim.BatchCount > claim.Shortfall || !s.isWithinAssistLimit(remote) || !s.commitAssist(now, remote) {
		return false
	}
	for range claim.BatchCount {
		s.assist.chargeGrant(remote)
	}
	s.assist.setCommitment(remote, 0)
	s.RaiseAssistedBytes(map[identity.MemberID]int64{claim.Member: int64(remote.assistedCount) * int64(s.config.PieceSize)})
	return true
}

// AddRelayedAssist lets the member of claim have the pieces that another origin's ChargeClaim has counted.
func (s *Seeder) AddRelayedAssist(claim Claim) {
	if r := s.recipients[claim.Member]; r != nil {
		r.relayedCount += claim.BatchCount
		s.updateQueues(r)
	}
}
