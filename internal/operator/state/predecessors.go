package state

import "pollen/internal/protocol/identity"

// ListPredecessors returns up to maxCount of the members that member has replaced, directly or not, newest first.
func (s *State) ListPredecessors(member identity.MemberID, maxCount int) (predecessors []identity.MemberID) {
	for link, _ := s.FindLink(member); link.IsReplacement && len(predecessors) < maxCount; link, _ = s.FindLink(link.Predecessor) {
		predecessors = append(predecessors, link.Predecessor)
	}
	return predecessors
}
