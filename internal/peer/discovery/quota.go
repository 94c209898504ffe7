package discovery

import (
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// GetQuota returns what a coordinator last asked this member to keep for restricted members.
func (s *Service) GetQuota(content wire.ContentID) wire.UploadQuota {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.quota.Content != content || s.self.Route.Reachability != wire.Public {
		return wire.UploadQuota{}
	}
	return s.quota
}

func (s *Service) setQuota(quota wire.UploadQuota) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.quota = quota
}

// Reachability returns the class that a partner has announced, or wire.Public before it has.
func (s *Service) Reachability(partner identity.MemberID) wire.Reachability {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if link := s.links[partner]; link != nil {
		return link.contact.Route.Reachability
	}
	return wire.Public
}
