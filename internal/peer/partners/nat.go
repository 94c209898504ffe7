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

// HasRoomFor is HasRoom with extra slots for scarce paths, which other connections would crowd out.
func (s *Set) HasRoomFor(hasScarcePath bool) bool {
	return s.HasRoom() || (hasScarcePath && s.countRoom()+s.target/2 > 0)
}

// SetScarcePath records whether the path is scarce. Such a partner is not replaced for being slow.
func (p *Partner) SetScarcePath(hasScarcePath bool) { p.isScarce = hasScarcePath }
