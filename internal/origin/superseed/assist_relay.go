package superseed

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
)

// A member of release 0.5.0 states its shortfall only to the origin that it prefers. If that one does not
// assist, it relays the claim to the one that does, which charges the whole shortfall, and then sends the pieces itself.

// Claim is the part of a member's Demand that asks for assist.
type Claim struct {
	Member                        identity.MemberID
	Shortfall, ConfirmedShortfall int
}

// ListClaims returns up to maxCount claims that await AddRelayedAssist, the first in the order of assist.
func (s *Seeder) ListClaims(now time.Time, maxCount int) (claims []Claim) {
	waiting := slices.DeleteFunc(slices.Clone(s.present), func(r *recipient) bool {
		return r.relayedCount > 0 || !s.isWithinAssistLimit(r) || !now.Before(s.config.Deadline)
	})
	slices.SortFunc(waiting, func(left, right *recipient) int {
		return cmp.Compare(s.computeAssistOrder(left), s.computeAssistOrder(right))
	})
	for _, r := range waiting[:min(len(waiting), maxCount)] {
		claims = append(claims, Claim{r.member, r.demand.Shortfall, r.demand.ConfirmedShortfall})
	}
	return claims
}

// ChargeClaim counts the shortfall of claim as given, if it would get a commitment here now, and reports whether it did.
func (s *Seeder) ChargeClaim(now time.Time, claim Claim) bool {
	remote := &recipient{member: claim.Member, demand: Demand{Shortfall: claim.Shortfall, ConfirmedShortfall: claim.ConfirmedShortfall}}
	remote.assistedCount = s.countEarlierAssist(claim.Member)
	if local := s.recipients[claim.Member]; local != nil {
		remote.assistedCount = local.assistedCount
	}
	next := s.queues[GrantAssist].Peek()
	isBehind := next != nil && next.assistCommitment == 0 && s.computeAssistOrder(next) < s.computeAssistOrder(remote)
	if isBehind || !s.isWithinAssistLimit(remote) || !s.commitAssist(now, remote) {
		return false
	}
	for remote.assistCommitment > 0 {
		s.assist.chargeGrant(remote)
	}
	s.RaiseAssistedBytes(map[identity.MemberID]int64{claim.Member: int64(remote.assistedCount) * int64(s.config.PieceSize)})
	return true
}

// AddRelayedAssist lets the member of claim have the pieces that another origin's ChargeClaim has counted.
func (s *Seeder) AddRelayedAssist(claim Claim) {
	if r := s.recipients[claim.Member]; r != nil {
		r.relayedCount += claim.Shortfall
		s.updateQueues(r)
	}
}
