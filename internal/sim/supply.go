package sim

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/schedule"
)

// maxOriginSessions is the number of members that stay connected to an origin without a need.
const maxOriginSessions = 4096

// supply is a member's state as a client of the origins.
type supply struct {
	sessions []originSession // by origin index
	// demand is the latest demand. isPending is set until an origin has it, and isOpen from then
	// until the origin has served it.
	demand            schedule.Demand
	isPending, isOpen bool
	// answeredCount is the number of pieces granted for candidates.
	answeredCount int
	// receivingUntil is when the last piece that an origin has sent arrives.
	receivingUntil time.Duration
}

// originSession is the connection of one member to one origin.
type originSession struct {
	// serial is unique to the connection, and zero if there is none.
	serial       int
	isReleased   bool
	reportedRate int64
}

func hasNeed(demand *schedule.Demand) bool {
	return demand.IsEmpty || demand.IsStarved || demand.Shortfall > 0
}

// prepareDemand marks a new demand of m as pending if its need has changed or has been served.
func (s *swarm) prepareDemand(m *member, now time.Duration) {
	demand := schedule.Demand{UploadRate: m.getReportedRate(), MissingCount: s.pieceCount - m.claimed.Count()}
	demand.IsEmpty = demand.MissingCount == s.pieceCount
	if demand.MissingCount > 0 && !demand.IsEmpty {
		demand.IsStarved = s.plan.Scenario.Policy.Rescue && (m.conduct.claimsStarvation || m.partners.IsStarved(toTime(now), m.held.Count()))
		demand.Shortfall = s.computeShortfall(m, now, demand.MissingCount)
	}
	state := &m.supply
	if state.isOpen != hasNeed(&demand) || state.isOpen && demand.IsStarved != state.demand.IsStarved {
		state.demand, state.isPending, state.isOpen = demand, true, false
	}
}

func (s *swarm) computeShortfall(m *member, now time.Duration, missingCount int) int {
	tradingSeconds := float64(s.pieceCount-m.held.Count()) * s.pieceSize / m.meanRate
	if !s.plan.Scenario.Origin.Assist || tradingSeconds > s.plan.Deadline().Seconds() {
		return 0
	}
	now += m.clockOffset
	shortfall := schedule.ComputeShortfall(toTime(now), toTime(0), toTime(s.plan.Deadline()), toTime(now+toDuration(tradingSeconds)), missingCount)
	if shortfall > schedule.ComputeMaxAssist(s.pieceCount) {
		return 0
	}
	return shortfall
}

// chooseCandidates completes a pending demand of m. It reads the holdings of other members.
func (s *swarm) chooseCandidates(m *member) {
	demand := &m.supply.demand
	if !m.supply.isPending || !demand.IsStarved && demand.Shortfall == 0 {
		return
	}
	holders := slices.Clone(m.holders)
	for _, former := range m.formerPartners {
		if len(holders) < schedule.RescueHolderCount && former.isRunning {
			holders = append(holders, former.announced.Words())
		}
	}
	buffers := s.buffers.get()
	defer s.buffers.put(buffers)
	demand.Candidates = buffers.samples[0].SelectRarestMissing(m.claimed, schedule.ChooseCandidateCount(m.supply.answeredCount), holders, m.random)
}

// updateSession connects or disconnects m and forwards its pending demand.
func (o *origin) updateSession(m *member) {
	state, session := &m.supply, &m.supply.sessions[o.index]
	if !m.canReach(&o.node) || m.diskFullCount > 0 {
		o.closeSession(m)
		return
	}
	switch {
	case state.isPending && o.isPrimaryFor(m):
		state.isPending, state.isOpen = false, hasNeed(&state.demand)
		o.sendDemand(m, state.demand)
	case session.isReleased:
	case session.serial == 0 || !state.isOpen && session.reportedRate != m.getReportedRate():
		o.sendDemand(m, schedule.Demand{UploadRate: m.getReportedRate(), MissingCount: o.swarm.pieceCount - m.claimed.Count()})
	}
}

func (o *origin) sendDemand(m *member, demand schedule.Demand) {
	session := &m.supply.sessions[o.index]
	if session.serial == 0 {
		o.lastSerial++
		o.sessionCount++
		*session = originSession{serial: o.lastSerial}
		o.controlBytes += serverHandshakeBytes
	}
	session.reportedRate = demand.UploadRate
	o.controlBytes += acknowledgementBytes
	o.dealer.Update(toTime(o.now), m.plan.ID(), demand)
}

// isPrimaryFor reports whether o is the first origin, in the order of m, that m can reach.
func (o *origin) isPrimaryFor(m *member) bool {
	origins := o.swarm.origins
	for offset := range origins {
		if candidate := origins[(m.plan.Index+offset)%len(origins)]; m.canReach(&candidate.node) {
			return candidate == o
		}
	}
	return false
}

// closeSession does nothing if m is not connected. A need that was open is sent again.
func (o *origin) closeSession(m *member) {
	if session := &m.supply.sessions[o.index]; session.serial != 0 {
		o.dealer.Remove(m.plan.ID())
		o.sessionCount--
		session.serial, m.supply.isOpen = 0, false
	}
}

// releaseIdleSessions enforces maxOriginSessions, slowest member first. Half of the sessions are
// kept for the fastest idle members, which take the first copy and answer surveys.
func (o *origin) releaseIdleSessions() {
	if o.sessionCount <= maxOriginSessions {
		return
	}
	idle := slices.DeleteFunc(slices.Clone(o.swarm.active), func(m *member) bool {
		return m.supply.sessions[o.index].serial == 0 || m.supply.isOpen || m.supply.receivingUntil >= o.now
	})
	slices.SortStableFunc(idle, func(a, b *member) int { return cmp.Compare(a.getReportedRate(), b.getReportedRate()) })
	for _, m := range idle[:max(0, min(len(idle)-maxOriginSessions/2, o.sessionCount-maxOriginSessions))] {
		o.closeSession(m)
		m.supply.sessions[o.index].isReleased = true
	}
}
