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

// steering counts the members of a Matcher by the cost of reaching them.
type steering struct{ openCount, dependentCount int }

func (s *steering) countMember(route wire.Route, delta int) {
	if route.IsOpen() {
		s.openCount += delta
	} else if route.IsDependent() {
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
	case requester.IsDependent():
		return func(wire.Route) bool { return true } // Each searched partner relieves an open one.
	default: // Dependent members dial an open one by themselves, and its own dials bring it new pieces.
		return func(other wire.Route) bool { return !other.IsOpen() && !requester.HasScarcePath(other) }
	}
}
