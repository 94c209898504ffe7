package coordinator

import "pollen/internal/protocol/wire"

// reservationStepPercent is the smallest change of a reservation that is worth a message.
const reservationStepPercent = 5

// computeReservation returns the zero value unless the member is public and listed for a pack.
func (d *directory) computeReservation(session *session) wire.Reservation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	listing := d.swarms.listings[session.member]
	matcher := d.swarms.matchers[swarmKey{content: listing.Pack}]
	if matcher == nil || listing.Contact.Route.Reachability != wire.Public {
		return wire.Reservation{}
	}
	return wire.Reservation{Content: listing.Pack, Percent: uint8(100 * matcher.ComputeReservedShare(wire.Public))}
}

// pushReservation sends current if it differs enough from the last one sent. It
// cannot wait for a CandidateRequest: other members keep a public member's
// partner set full, so it may never send a second one.
func (s *session) pushReservation(current wire.Reservation) {
	change := max(current.Percent, s.reservation.Percent) - min(current.Percent, s.reservation.Percent)
	if (current.Content != s.reservation.Content || change >= reservationStepPercent) && s.outbox.enqueue(&current) {
		s.reservation = current
	}
}
