package trade

import "time"

// SearchingPolicy is a Policy whose members look for partners with particular pieces.
type SearchingPolicy interface {
	// IsSearching returns the claim of that name for the wire.Handshake of a dial.
	IsSearching() bool
	// AddGuest is called if AddPartner has refused a member that claims to search.
	AddGuest(now time.Time, stats *PartnerStats) Partner
}

// ExpeditingPartner is a Partner whose session can have more than an equal share of a busy uplink.
type ExpeditingPartner interface {
	// IsExpedited is called before each write.
	IsExpedited() bool
}

func (s *swarmState) isSearchingLocked() bool {
	policy, ok := s.Swarm.(SearchingPolicy)
	return ok && policy.IsSearching()
}

// addPartnerLocked returns nil if the swarm refuses the member.
func (s *swarmState) addPartnerLocked(now time.Time, stats *PartnerStats, isSearching bool) Partner {
	partner := s.AddPartner(now, stats)
	if policy, ok := s.Swarm.(SearchingPolicy); ok && partner == nil && isSearching {
		return policy.AddGuest(now, stats)
	}
	return partner
}

// isExpeditedLocked returns wasExpedited for a draining session, whose open swaps may still be waited for.
func (s *session) isExpeditedLocked(wasExpedited bool) bool {
	if partner, ok := s.partner.(ExpeditingPartner); ok {
		return partner.IsExpedited()
	}
	return wasExpedited
}
