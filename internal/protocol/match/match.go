package match

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Policy selects how a Matcher chooses candidates.
type Policy uint8

const (
	// MatchByRate halves the swarm recursively around the requester's upload
	// rate. Half of the candidates come from the innermost group, the leaf, and the
	// rest from the enclosing groups, so that pieces cross between rates.
	MatchByRate Policy = iota
	// MatchRandomly ignores upload rates. The live stream uses it, because all
	// viewers trade at the stream's bitrate. For the pack it is a baseline: fast
	// members then wait for slow partners (journal/matching.md).
	MatchRandomly
)

const (
	minimumLeafSize = 8
	maximumLeafSize = 64
	// leavesPerSwarm sizes the leaf between those limits.
	leavesPerSwarm = 6
	// crossGroupShare of the candidates come from the groups that enclose the leaf.
	crossGroupShare = 0.5
	// A candidate is drawn from a group up to drawLimit times. Only then are up to groupScanLimit
	// members scanned, which favors one that follows many ineligible ones.
	drawLimit      = 16
	groupScanLimit = 256
	// routerGroupLimit bounds the members indexed behind one public address.
	routerGroupLimit = 16
)

// Config parameterizes a Matcher. The zero value is the product's pack policy.
type Config struct {
	Policy Policy
}

// Matcher chooses trading partners among the members of one swarm. It plans
// from upload rate and reachability only, which stay true for minutes, and never
// from holdings. It is not safe for concurrent use.
type Matcher struct {
	config   Config
	random   *rand.Rand
	entries  map[identity.MemberID]*matchEntry
	pool     ratePool
	routers  routerIndex
	steering steering
	// missing sums the missing part of the pack over each class.
	missing            [wire.ReachabilityCount]int
	restrictedProgress progressHistogram
}

// NewMatcher returns an empty Matcher that samples with random.
func NewMatcher(config Config, random *rand.Rand) *Matcher {
	return &Matcher{config: config, random: random, entries: map[identity.MemberID]*matchEntry{}, routers: routerIndex{}}
}

// Len returns the number of members that can be introduced.
func (m *Matcher) Len() int { return len(m.entries) }

// Put adds a member or updates its contact. Its reachability must be valid.
func (m *Matcher) Put(contact wire.Contact) {
	if entry := m.entries[contact.Member]; entry != nil && entry.contact == contact {
		return
	}
	m.Remove(contact.Member)
	entry := &matchEntry{contact: contact}
	m.entries[contact.Member] = entry
	m.pool.addEntry(entry)
	m.routers.addEntry(entry)
	m.steering.countMember(contact.Route, 1)
}

// Remove stops introducing member. It does nothing for an unknown member.
func (m *Matcher) Remove(member identity.MemberID) {
	entry := m.entries[member]
	if entry == nil {
		return
	}
	m.SetProgress(member, wire.FullProgress)
	delete(m.entries, member)
	m.pool.removeEntry(entry)
	m.routers.removeEntry(entry)
	m.steering.countMember(entry.contact.Route, -1)
}

// PickCandidates returns up to count distinct results of PickCandidate.
func (m *Matcher) PickCandidates(requester wire.Contact, count int, skip func(identity.MemberID) bool) []wire.Contact {
	var candidates []wire.Contact
	searchCount := 0
	skipOrPicked := func(member identity.MemberID) bool {
		if searchCount*searchCandidateDivisor >= count && requester.Route.NeedsPortSearch(m.entries[member].contact.Route) {
			return true
		}
		return skip(member) || slices.ContainsFunc(candidates, func(c wire.Contact) bool { return c.Member == member })
	}
	for len(candidates) < count {
		candidate, found := m.PickCandidate(requester, skipOrPicked)
		if !found {
			break
		}
		if requester.Route.NeedsPortSearch(candidate.Route) {
			searchCount++
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// PickCandidate returns a member that requester can connect to and for which
// skip returns false. The requester need not be in the Matcher.
func (m *Matcher) PickCandidate(requester wire.Contact, skip func(identity.MemberID) bool) (wire.Contact, bool) {
	isEligible := func(entry *matchEntry) bool {
		return entry.contact.Member != requester.Member && requester.Route.CanConnect(entry.contact.Route) && !skip(entry.contact.Member)
	}
	entry := m.pickFromPool(&m.pool, requester.UploadRate, isEligible, m.steering.choosePreference(requester.Route, m.random))
	if entry != nil {
		return entry.contact, true
	}
	for _, entry := range m.routers[requester.Route.Public.Addr()] {
		if requester.Route.SharesRouter(entry.contact.Route) && isEligible(entry) {
			return entry.contact, true
		}
	}
	return wire.Contact{}, false
}

// pickFromPool samples a group, and moves to the enclosing one while the group
// has no eligible member. Within the group it takes a preferred member if there is one.
func (m *Matcher) pickFromPool(pool *ratePool, uploadRate int64, isEligible func(*matchEntry) bool, isPreferred func(wire.Route) bool) *matchEntry {
	if pool.size() == 0 {
		return nil
	}
	bucket := computeRateBucket(uploadRate)
	for minimumSize := m.chooseGroupSize(pool.size(), uploadRate); ; {
		first, size := pool.findGroup(bucket, minimumSize)
		for range drawLimit {
			if entry := pool.getEntry(first + m.random.IntN(size)); isPreferred(entry.contact.Route) && isEligible(entry) {
				return entry
			}
		}
		start := m.random.IntN(size)
		var fallback *matchEntry
		for offset := range min(size, groupScanLimit) {
			entry := pool.getEntry(first + (start+offset)%size)
			if isPreferred(entry.contact.Route) && isEligible(entry) {
				return entry
			}
			if fallback == nil && isEligible(entry) {
				fallback = entry
			}
		}
		if fallback != nil || size == pool.size() {
			return fallback
		}
		minimumSize = size + minimumLeafSize
	}
}

// chooseGroupSize samples the leaf or, with probability crossGroupShare, one of
// the enclosing levels, all equally likely.
func (m *Matcher) chooseGroupSize(poolSize int, uploadRate int64) int {
	if m.config.Policy == MatchRandomly || uploadRate <= 0 {
		return poolSize
	}
	leafSize := min(max(poolSize/leavesPerSwarm, minimumLeafSize), maximumLeafSize)
	levelCount := bits.Len(uint(poolSize / leafSize))
	if levelCount == 0 || m.random.Float64() >= crossGroupShare {
		return leafSize
	}
	return leafSize << (1 + m.random.IntN(levelCount))
}
