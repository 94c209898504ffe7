package sim

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/coordinator/evidence"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
)

const (
	// introductionBurst is the number of candidate requests that a member can make at once.
	introductionBurst = 4
	// defaultNeighborCount is the size of a fixed partner set.
	defaultNeighborCount = 8
	// addressSampleSize entries of a member's address book are matched for one attempt.
	addressSampleSize = 16
)

// coordination models the coordinators as one matcher over the members that can reach any of them.
type coordination struct {
	swarm   *swarm
	nodes   []coordinator
	matcher *match.Matcher
	// addressBook is empty between uses. A member without introductions matches over it.
	addressBook *match.Matcher
}

// coordinator arranges the uneven swaps of its own donors.
type coordinator struct {
	node
	scheduler *uneven.Scheduler
	evidence  *evidence.Table
	census    *presence.Census
}

func (s *swarm) startCoordinator(c *coordinator) {
	c.census = &presence.Census{Day: s.getDay()}
	c.isRunning, c.scheduler, c.evidence = true, uneven.NewScheduler(s.random), evidence.NewTable(&s.header, c.census)
}

// discovery is a member's state for finding partners.
type discovery struct {
	coordinator    *coordinator // nil if not registered
	isListed       bool         // in the matcher
	registeredRate int64
	nextReport     time.Duration
	limiter        *rate.Limiter
	// shortAnswerCount is the number of consecutive introductions with too few candidates.
	shortAnswerCount int
	candidates       []wire.Contact
	quotaShare       float64
	minProgress      int
	expiry           time.Duration
	// dialTime is when the member's failed connection attempts have ended.
	dialTime time.Duration
	hours    hoursState
}

func newDiscovery() discovery { return discovery{limiter: rate.NewLimiter(1, introductionBurst)} }

func newCoordination(s *swarm) coordination {
	var config match.Config
	switch policy := s.plan.Scenario.Policy; policy.Matching {
	case scenario.MatchingGroups:
	case scenario.MatchingRandom:
		config.Policy = match.MatchRandomly
	case scenario.MatchingFixed:
		s.assignNeighbors(cmp.Or(policy.Partners, defaultNeighborCount))
	}
	nodes := make([]coordinator, s.plan.Scenario.Coordinators)
	for index := range nodes {
		s.startCoordinator(&nodes[index])
	}
	return coordination{
		swarm: s, nodes: nodes,
		matcher: match.NewMatcher(config, s.random), addressBook: match.NewMatcher(config, s.random),
	}
}

// assignNeighbors builds a random regular graph as a union of cycles. An odd count is rounded up.
func (s *swarm) assignNeighbors(neighborCount int) {
	for range (neighborCount + 1) / 2 {
		order := s.random.Perm(len(s.members))
		for position, index := range order {
			m, next := &s.members[index], &s.members[order[(position+1)%len(order)]]
			m.neighbors, next.neighbors = append(m.neighbors, next), append(next.neighbors, m)
		}
	}
}

// updateRegistration keeps m registered with a reachable coordinator and charges its reports.
func (c *coordination) updateRegistration(m *member) {
	s, state := c.swarm, &m.discovery
	if m.diskFullCount > 0 {
		c.unregisterMember(m) // A paused member is not introduced.
		return
	}
	if state.coordinator == nil || !m.canReach(&state.coordinator.node) {
		c.registerMember(m)
	}
	if state.coordinator == nil {
		return
	}
	s.reportHours(m)
	if s.awaitsBarter(m) {
		for ; state.nextReport <= s.now; state.nextReport += match.IdleReportInterval {
			s.measurements.CoordinatorBytes += acknowledgementBytes
		}
		return
	}
	if !state.isListed {
		state.nextReport = s.now
	}
	if !state.isListed || state.registeredRate != m.getReportedRate() {
		c.updateContact(m)
	}
	minInterval := match.ComputeMinReportInterval(len(s.members)*s.scale, s.parameters.BudgetRate)
	for ; state.nextReport <= s.now; state.nextReport += match.ComputeReportInterval(state.nextReport-m.started, minInterval) {
		c.matcher.SetProgress(m.plan.ID(), m.computeProgress())
		state.quotaShare = c.matcher.ComputeQuotaShare(c.describeContact(m).Route.Reachability)
		if state.quotaShare > 0 {
			state.minProgress = c.matcher.ComputeMinProgress()
		}
		s.measurements.CoordinatorBytes += acknowledgementBytes
	}
}

func (c *coordination) updateContact(m *member) {
	m.discovery.registeredRate, m.discovery.isListed = m.getReportedRate(), true
	c.matcher.Put(c.describeContact(m))
}

func (c *coordination) registerMember(m *member) {
	if c.unregisterMember(m); c.swarm.areCoordinatorsSaturated() {
		return
	}
	for offset := range c.nodes {
		if coordinator := &c.nodes[(m.plan.Index+offset)%len(c.nodes)]; m.canReach(&coordinator.node) {
			m.discovery.coordinator, m.discovery.nextReport = coordinator, c.swarm.now
			c.swarm.measurements.CoordinatorBytes += registrationBytes
			c.swarm.probeUplink(m)
			return
		}
	}
}

// probeUplink measures the upload rate of m, if it is unknown and the job allows a probe.
func (s *swarm) probeUplink(m *member) {
	memberCount := len(s.members) * s.scale
	byteCount := match.ComputeProbeBytes(s.parameters.PackSize, s.parameters.BudgetRate, memberCount, s.plan.Deadline())
	if m.measuredRate == 0 && match.IsProbed(m.plan.ID(), byteCount, s.parameters.BudgetRate, memberCount) {
		s.setMeasuredRate(m, m.capacity)
		roundTrip := s.plan.ServerDelay() + m.plan.Delay // The member sends for one more, until the estimate arrives.
		byteCount = min(byteCount, int(m.capacity*(match.ComputeProbeDuration(roundTrip)+roundTrip).Seconds()))
		s.measurements.CoordinatorBytes += int64(byteCount / match.AcknowledgementDivisor)
	}
}

func (c *coordination) unregisterMember(m *member) {
	c.swarm.withdrawUnevenTerms(m)
	m.discovery.coordinator, m.discovery.isListed = nil, false
	c.matcher.Remove(m.plan.ID())
}

func (c *coordination) describeContact(m *member) wire.Contact {
	return wire.Contact{Member: m.plan.ID(), UploadRate: m.getReportedRate(), Route: m.route}
}

// findCandidate returns the next member for m to dial, or nil.
func (c *coordination) findCandidate(m *member) *member {
	s, state := c.swarm, &m.discovery
	lacksEntries := m.route.Reachability == wire.Symmetric && s.countSearchEntries(m, m.searchedPortCount) == 0
	skip := func(id identity.MemberID) bool {
		other := s.getMember(id)
		return s.isExcluded(m, other) || lacksEntries && m.route.NeedsPortSearch(other.route)
	}
	for len(state.candidates) > 0 && (s.now >= state.expiry || skip(state.candidates[0].Member)) {
		state.candidates = state.candidates[1:]
	}
	if len(state.candidates) == 0 && state.coordinator != nil && state.limiter.AllowN(toTime(s.now), 1) {
		c.requestIntroductions(m, skip)
	}
	if len(state.candidates) == 0 {
		return c.findPartnerOfPartner(m, skip)
	}
	candidate := state.candidates[0]
	state.candidates = state.candidates[1:]
	return s.getMember(candidate.Member)
}

func (c *coordination) requestIntroductions(m *member, skip func(identity.MemberID) bool) {
	s, state := c.swarm, &m.discovery
	state.candidates = c.matcher.PickCandidates(c.describeContact(m), match.CandidateBatchSize, skip)
	state.shortAnswerCount++
	if len(state.candidates) == match.CandidateBatchSize {
		state.shortAnswerCount = 0
	}
	uptime := s.now - m.started
	state.limiter.SetLimitAt(toTime(s.now), rate.Every(max(match.ComputeIntroductionInterval(uptime, state.shortAnswerCount), s.computeIntroductionFloor())))
	state.expiry = s.now + match.ComputeCandidateLifetime(uptime)
	s.measurements.CoordinatorBytes += introductionBytes
}

// findPartnerOfPartner matches m among a sample of its former partners and its partners' partners.
func (c *coordination) findPartnerOfPartner(m *member, skip func(identity.MemberID) bool) *member {
	sourceCount, random := len(m.edges)+len(m.formerPartners), c.swarm.random
	if sourceCount == 0 {
		return nil
	}
	var known [addressSampleSize]*member
	for index := range known {
		if source := random.IntN(sourceCount); source < len(m.edges) {
			edges := m.edges[source].partner.edges
			known[index] = edges[random.IntN(len(edges))].partner
		} else {
			known[index] = m.formerPartners[source-len(m.edges)]
		}
	}
	for _, other := range known {
		c.addressBook.Put(c.describeContact(other))
	}
	candidate, found := c.addressBook.PickCandidate(c.describeContact(m), skip)
	for _, other := range known {
		c.addressBook.Remove(other.plan.ID())
	}
	if !found {
		return nil
	}
	return c.swarm.getMember(candidate.Member)
}
