package partners

import "time"

// A costly connection took a port search, of which a member may afford only one in
// several minutes (journal/port-search.md).

// costlyIdleFactor multiplies Timers.Idle for a costly partner.
const costlyIdleFactor = 16

func (s *Set) getIdleTimeout(partner *Partner) time.Duration {
	if partner.isCostly {
		return costlyIdleFactor * s.timers.Idle
	}
	return s.timers.Idle
}

// HasRoomFor is HasRoom with extra slots for a costly partner. Its search takes so
// long that cheaper connections fill the others first.
func (s *Set) HasRoomFor(isCostly bool) bool {
	return s.HasRoom() || (isCostly && s.countRoom()+s.target/2 > 0)
}

// SetCostly records whether the connection is costly. Such a partner is not replaced for being slow.
func (p *Partner) SetCostly(isCostly bool) { p.isCostly = isCostly }
