package partners

import "time"

// path is what a Set knows about the connection to a partner.
type path struct {
	// isScarce is set if one of its ends could hardly replace it (wire.Route.HasScarcePath).
	isScarce bool
}

func (p *Partner) hasScarcePath() bool { return p.isScarce }

// scarceIdleFactor multiplies Timers.Idle for a partner that has delivered over a scarce path.
const scarceIdleFactor = 16

func (s *Set) getIdleTimeout(partner *Partner) time.Duration {
	if partner.hasScarcePath() && partner.receivedBytes >= minMeasuredBytes {
		return scarceIdleFactor * s.timers.Idle
	}
	return s.timers.Idle
}

func (s *Set) countScarcePaths() (partnerCount int) {
	for _, partner := range s.partners {
		if partner.hasScarcePath() {
			partnerCount++
		}
	}
	return partnerCount
}

// extendTarget returns the target plus the partners that depend on this member. Those get
// their pieces from few members, so it needs its usual partners for new ones.
func (s *Set) extendTarget() int {
	if s.parameters.IsSymmetric {
		return s.target
	}
	return s.target + min(s.countScarcePaths(), s.parameters.PartnerTarget())
}

// SetScarcePath records whether the path is scarce. Such a partner is not replaced for being slow.
func (p *Partner) SetScarcePath(hasScarcePath bool) { p.isScarce = hasScarcePath }
