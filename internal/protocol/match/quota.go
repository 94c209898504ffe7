package match

import (
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// A member uploads exactly one pack, and a restricted member can trade only with
// public ones. So each restricted member needs the whole upload of one public
// member, and what public members trade with others is lost to them for good.
// journal/reachability.md has the measurements behind these values.
const (
	// Scarcity is what restricted members still need, divided by what public
	// members will still upload. Up to minScarcity, introductions are enough.
	// Above it the quota share rises, and exceeds scarcity from 0.8 on.
	minScarcity = 0.4
	quotaSlope  = 2
	// MaxQuotaShare leaves a path for pieces to and from punchable members.
	MaxQuotaShare = 0.9
)

// ComputeQuotaShare returns the share of its bytes that a member of class
// should trade with restricted members.
func (m *Matcher) ComputeQuotaShare(class wire.Reachability) float64 {
	if class != wire.Public {
		return 0
	}
	scarcity := float64(m.missing[wire.Restricted]) / float64(max(1, m.missing[wire.Public]))
	return min(max(0, quotaSlope*(scarcity-minScarcity)), MaxQuotaShare)
}

// SetProgress records a member's progress, from 0 to wire.FullProgress. A Put
// that changes the contact forgets it.
func (m *Matcher) SetProgress(member identity.MemberID, progress int) {
	if entry := m.entries[member]; entry != nil {
		missing := wire.FullProgress - progress
		m.missing[entry.contact.Route.Reachability] += missing - entry.missing
		entry.missing = missing
	}
}
