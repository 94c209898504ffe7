package catalog

// DefaultMatchedRescuePercent applies to a catalog that states none.
const DefaultMatchedRescuePercent = 50

// GetMatchedRescuePercent returns the part of the budget, and of the total, that matched rescue may take.
func (c *Catalog) GetMatchedRescuePercent() int {
	if c.MatchedRescuePercent == nil {
		return DefaultMatchedRescuePercent
	}
	return min(int(*c.MatchedRescuePercent), 100)
}

// SetMatchedRescuePercent takes 0 to 100. It leaves the default unstated, so that settings and a catalog
// that both predate it still agree.
func (c *Catalog) SetMatchedRescuePercent(percent int) {
	c.MatchedRescuePercent = nil
	if percent != DefaultMatchedRescuePercent {
		c.MatchedRescuePercent = new(uint8(percent))
	}
}
