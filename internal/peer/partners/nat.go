package partners

// A costly connection took a port search, of which a member can afford only a few a
// minute (journal/port-search.md).

// HasRoomFor is HasRoom with extra slots for a costly partner. Its search takes so
// long that cheaper connections fill the others first.
func (s *Set) HasRoomFor(isCostly bool) bool {
	return s.HasRoom() || (isCostly && s.countRoom()+s.target/2 > 0)
}

// SetCostly records whether the connection is costly. Such a partner is not replaced for being slow.
func (p *Partner) SetCostly(isCostly bool) { p.isCostly = isCostly }
