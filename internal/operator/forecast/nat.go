package forecast

import "pollen/internal/scenario"

// partnerSupply counts the sampled members whose upload is not yet reserved. A member that
// cannot trade within its own class uses up the whole upload of one from another.
type partnerSupply struct {
	reachableCount, punchableCount float64
	canPunch, canPunchTCP          bool
}

func newPartnerSupply(nat scenario.NAT) *partnerSupply {
	return &partnerSupply{(1 - nat.PortPreserving - nat.Symmetric - nat.UDPBlocked) * sampleSize, nat.PortPreserving * sampleSize, nat.Punching, nat.Punching && !nat.RandomTCPPorts}
}

// reservePartner reports whether another member behind natType finds partners.
func (s *partnerSupply) reservePartner(natType scenario.NATType) bool {
	switch {
	case natType == scenario.NATNone || (s.canPunch && natType == scenario.NATPortPreserving):
		return true
	case s.canPunchTCP && natType == scenario.NATUDPBlocked:
		return true
	case s.canPunch && natType == scenario.NATSymmetric && s.punchableCount >= 1:
		s.punchableCount--
		return true
	default:
		s.reachableCount--
		return s.reachableCount >= 0
	}
}
