package match

import (
	"math/rand/v2"

	"pollen/internal/protocol/wire"
)

// An open member, public or permissive, is reached cheaply by all. A dependent member has
// no other cheap partners, and can afford a port search only every few minutes. Where open
// members are scarce, the Matcher therefore keeps them for dependent ones.
// journal/router-entries.md has the measurements behind these values.
const (
	// Scarcity is the number of dependent members for each open one. The share of steered
	// candidates rises from minSteeredScarcity on.
	minSteeredScarcity = 0.25
	steeringSlope      = 2
	// maxSteeredShare leaves a path for pieces to and from all other members.
	maxSteeredShare = 0.85
	// At most one candidate in searchCandidateDivisor needs a port search.
	searchCandidateDivisor = 3
)

func isOpen(route wire.Route) bool {
	return route.Reachability == wire.Public || route.Reachability == wire.Permissive
}

// isDependent leaves out restricted members, which ComputeQuotaShare provides for.
func isDependent(route wire.Route) bool {
	return route.Reachability == wire.Symmetric && !route.IPv6.IsValid()
}

// steering counts the members of a Matcher by the cost of reaching them.
type steering struct{ openCount, dependentCount int }

func (s *steering) countMember(route wire.Route, delta int) {
	if isOpen(route) {
		s.openCount += delta
	} else if isDependent(route) {
		s.dependentCount += delta
	}
}

// choosePreference samples the kind of member that requester's next candidate should be.
func (s *steering) choosePreference(requester wire.Route, random *rand.Rand) (isPreferred func(wire.Route) bool) {
	scarcity := float64(s.dependentCount) / float64(max(s.openCount, 1))
	steeredShare := min(steeringSlope*(scarcity-minSteeredScarcity), maxSteeredShare)
	switch {
	case steeredShare <= 0 || random.Float64() >= steeredShare:
		return func(other wire.Route) bool { return !requester.NeedsPortSearch(other) }
	case isOpen(requester):
		return isDependent
	case isDependent(requester):
		return func(wire.Route) bool { return true } // Each searched partner relieves an open one.
	default:
		return func(other wire.Route) bool { return !isOpen(other) && !requester.NeedsPortSearch(other) }
	}
}
