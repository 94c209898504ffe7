package sim

import (
	"slices"
	"strconv"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// originSession is the relation of one member to one origin.
type originSession struct {
	// serial is unique to the connection, and zero if there is none.
	serial int
	// index is the member's position in origin.connected.
	index int
	// reportedRate and missingCount are those of the latest demand sent.
	reportedRate int64
	missingCount int
	// A released member connects only with a need, and not before retryAt.
	isReleased bool
	retryAt    time.Duration
}

// scheduledReturn is the time at which a member that was released with a need connects again.
type scheduledReturn struct {
	member *member
	time   time.Duration
}

// rankOrigins returns the origins in the order in which the member with id tries them.
func (s *swarm) rankOrigins(id identity.MemberID) (ranked []*origin) {
	entries := make([]catalog.Origin, len(s.origins))
	for index := range entries {
		entries[index] = catalog.Origin{Address: strconv.Itoa(index), Share: 1}
	}
	for _, entry := range catalog.RankOrigins(id, entries) {
		ranked = append(ranked, s.origins[slices.Index(entries, entry)])
	}
	return ranked
}

// findPrimaryOrigin returns the most preferred origin that m can reach, or nil.
func (m *member) findPrimaryOrigin() *origin {
	for _, o := range m.origins {
		if m.canReach(&o.node) {
			return o
		}
	}
	return nil
}

// updateSession connects or disconnects m and forwards its pending demand.
func (o *origin) updateSession(m *member) {
	state, session := &m.supply, &m.supply.sessions[o.index]
	switch {
	case !m.canReach(&o.node) || m.diskFullCount > 0:
		o.closeSession(m)
	case o.now < session.retryAt:
	case state.isPending && o == m.findPrimaryOrigin():
		state.isPending, state.isOpen = false, hasNeed(&state.demand)
		if state.isOpen || session.serial != 0 {
			o.sendDemand(m, state.demand)
		}
	case o.isOfferDue(m):
		o.sendDemand(m, superseed.Demand{UploadRate: m.getReportedRate(), MissingCount: o.swarm.pieceCount - m.claimed.Count()})
	}
}

// isOfferDue reports whether m should offer to take part of the first copy, or restate its rate.
func (o *origin) isOfferDue(m *member) bool {
	session := &m.supply.sessions[o.index]
	if session.serial == 0 {
		return !session.isReleased && (o == m.origins[0] || m.supply.isSwarmSmall)
	}
	return !m.supply.isOpen && session.reportedRate != m.getReportedRate()
}

func (o *origin) sendDemand(m *member, demand superseed.Demand) {
	session := &m.supply.sessions[o.index]
	if session.serial == 0 {
		o.openSession(m)
	}
	session.reportedRate, session.missingCount = demand.UploadRate, demand.MissingCount
	o.controlBytes += acknowledgementBytes
	o.superSeeder.Update(toTime(o.now), m.plan.ID(), demand)
}

// renewDemand has m state its current need in the middle of a step.
func (o *origin) renewDemand(m *member) {
	o.swarm.prepareDemand(m, o.now)
	o.swarm.chooseCandidates(m)
	o.updateSession(m)
}

func (o *origin) openSession(m *member) {
	session := &m.supply.sessions[o.index]
	o.swarm.counters.originHandshakes++
	session.serial, session.index = o.swarm.counters.originHandshakes, len(o.connected)
	o.connected = append(o.connected, m)
	o.sessionLimit.RecordConnection(m.plan.ID())
	o.controlBytes += superseed.ReconnectBytes
	if o == m.findPrimaryOrigin() {
		m.supply.isSwarmSmall = !o.superSeeder.IsSwarmLarge()
	}
}

// closeSession does nothing if m is not connected. A need that was open is sent again.
func (o *origin) closeSession(m *member) {
	session := &m.supply.sessions[o.index]
	if session.serial == 0 {
		return
	}
	last := o.connected[len(o.connected)-1]
	o.connected[session.index], last.supply.sessions[o.index].index = last, session.index
	o.connected = o.connected[:len(o.connected)-1]
	o.superSeeder.Remove(m.plan.ID())
	session.serial, m.supply.isOpen = 0, false
}

// maintainSessions admits the members whose return is due and enforces the session limit.
func (o *origin) maintainSessions() {
	for ; len(o.returns) > 0 && o.returns[0].time <= o.now; o.returns = o.returns[1:] {
		if m := o.returns[0].member; m.isOnline() {
			o.renewDemand(m)
		}
	}
	if o.sessionLimit.IsExceeded(len(o.connected)) {
		for _, release := range o.sessionLimit.ReleaseExcess(toTime(o.now), o.describeSessions(), o.rate) {
			o.releaseSession(o.swarm.getMember(release.Member), release.RetryAfter)
		}
	}
}

func (o *origin) describeSessions() []superseed.SessionState {
	states := make([]superseed.SessionState, len(o.connected))
	for index, m := range o.connected {
		session := &m.supply.sessions[o.index]
		states[index] = superseed.SessionState{
			Member: m.plan.ID(), UploadRate: session.reportedRate, MissingCount: session.missingCount,
			HasNeed: m.supply.isOpen && o == m.findPrimaryOrigin(), IsReceiving: m.supply.receivingUntil > o.now,
		}
	}
	return states
}

func (o *origin) releaseSession(m *member, retryAfter time.Duration) {
	o.closeSession(m)
	session := &m.supply.sessions[o.index]
	session.isReleased, session.retryAt = true, o.now+retryAfter
	if retryAfter > 0 {
		o.returns = append(o.returns, scheduledReturn{m, session.retryAt})
	}
}
