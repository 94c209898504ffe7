package discovery

import (
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// ReservedShare returns the share of this member's upload that a coordinator
// last asked it to keep for restricted members.
func (m *Mesh) ReservedShare(content wire.ContentID) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reservation.Content != content || m.self.Route.Reachability != wire.Public {
		return 0
	}
	return float64(m.reservation.Percent) / 100
}

func (m *Mesh) setReservation(reservation wire.Reservation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservation = reservation
}

// Reachability returns the class that a partner has announced, or wire.Public before it has.
func (m *Mesh) Reachability(partner identity.MemberID) wire.Reachability {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if link := m.links[partner]; link != nil {
		return link.contact.Route.Reachability
	}
	return wire.Public
}
