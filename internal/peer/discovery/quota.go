package discovery

import (
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// QuotaShare returns the share of this member's upload that a coordinator
// last asked it to keep for restricted members.
func (m *Service) QuotaShare(content wire.ContentID) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.quota.Content != content || m.self.Route.Reachability != wire.Public {
		return 0
	}
	return float64(m.quota.Percent) / 100
}

func (m *Service) setQuota(quota wire.UploadQuota) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.quota = quota
}

// Reachability returns the class that a partner has announced, or wire.Public before it has.
func (m *Service) Reachability(partner identity.MemberID) wire.Reachability {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if link := m.links[partner]; link != nil {
		return link.contact.Route.Reachability
	}
	return wire.Public
}
