package sim

import (
	"slices"
	"sort"
	"strconv"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/peer/demand"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// originSession is the relation of one member to one origin.
type originSession struct {
	// serial is unique to the connection, and zero if there is none.
	serial int
	// index is the member's position in origin.connected.
	index    int
	schedule demand.Schedule
	// demand is the latest one. isDue is set until it has been sent.
	demand wire.PackDemand
	isDue  bool
	// uploadingBytes have been requested, and have not arrived. unsentBytes of them await the uplink.
	uploadingBytes, unsentBytes int64
	// A released member connects only with a need, and not before retryAt.
	isReleased bool
	retryAt    time.Duration
}

// renewal is a time, not at a step boundary, at which a member may send another demand.
type renewal struct {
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

// updateSession connects or disconnects m, and sends its demand if that is due.
func (o *origin) updateSession(m *member) {
	session := &m.client.sessions[o.index]
	if !m.canReach(&o.node) || m.diskFullCount > 0 {
		o.closeSession(m)
		return
	}
	if !session.isDue {
		return
	}
	isNew, next := session.serial == 0, &session.demand
	if isNew {
		o.openSession(m)
	}
	session.isDue = false
	session.schedule.RecordDemand(toTime(o.now), next)
	o.controlBytes += acknowledgementBytes
	o.superSeeder.Update(toTime(o.now), m.plan.ID(), superseed.Demand{
		UploadRate: next.UploadRate, MissingCount: next.MissingCount, IsEmpty: next.IsEmpty, IsBartering: next.IsBartering,
		IsStarved: next.IsStarved, Shortfall: next.Shortfall, ConfirmedShortfall: next.Ticket.PieceCount, Candidates: next.Candidates,
		IsAtRisk: next.IsAtRisk, Lag: next.Lag, SlowLag: next.SlowLag, DeadlineLag: next.DeadlineLag,
	})
	o.requestUpload(m)
	if isNew {
		o.scheduleSeed(m, next)
		o.sendStatus(m)
	}
}

func (o *origin) scheduleRenewal(m *member, time time.Duration) {
	index := sort.Search(len(o.renewals), func(index int) bool { return o.renewals[index].time > time })
	o.renewals = slices.Insert(o.renewals, index, renewal{m, time})
}

// renewDemands applies the renewals that are due.
func (o *origin) renewDemands() {
	for ; len(o.renewals) > 0 && o.renewals[0].time <= o.now; o.renewals = o.renewals[1:] {
		if m := o.renewals[0].member; m.isOnline() {
			o.swarm.observeProgress(m, o.swarm.now+o.swarm.step)
			o.prepareDemand(m, o.now)
			o.updateSession(m)
		}
	}
}

// announceStatus tells every member when initial seeding begins or ends.
func (o *origin) announceStatus() {
	if o.isSeeding != o.superSeeder.IsSeeding() {
		o.isSeeding = !o.isSeeding
		for _, m := range o.connected {
			o.sendStatus(m)
		}
	}
}

func (o *origin) sendStatus(m *member) {
	m.client.sessions[o.index].schedule.RecordStatus(wire.PackStatus{IsSeeding: o.superSeeder.IsSeeding()})
	if o == m.findPrimaryOrigin() {
		m.client.isSwarmSmall = !o.superSeeder.IsSwarmLarge()
	}
}

func (o *origin) openSession(m *member) {
	session := &m.client.sessions[o.index]
	o.swarm.counters.originHandshakes++
	session.serial, session.index = o.swarm.counters.originHandshakes, len(o.connected)
	o.connected = append(o.connected, m)
	o.sessionLimit.RecordConnection(m.plan.ID())
	o.controlBytes += o.swarm.scale * superseed.ReconnectBytes
	session.schedule = demand.NewSchedule(o.swarm.parameters.PieceSize, o.swarm.pieceCount)
}

// closeSession does nothing if m is not connected. A need that was open is sent again.
func (o *origin) closeSession(m *member) {
	session := &m.client.sessions[o.index]
	if session.serial == 0 {
		return
	}
	last := o.connected[len(o.connected)-1]
	o.connected[session.index], last.client.sessions[o.index].index = last, session.index
	o.connected = o.connected[:len(o.connected)-1]
	o.superSeeder.Remove(m.plan.ID())
	session.serial, session.uploadingBytes, session.unsentBytes = 0, 0, 0
}

func (o *origin) enforceSessionLimit() {
	if o.sessionLimit.IsExceeded(len(o.connected)) {
		s := o.swarm
		o.sessionLimit.SetMinRetryAfter(o.superSeeder.ComputeReturnDelay(o.superSeeder.CountOwnMembers() * s.scale))
		for _, release := range o.sessionLimit.ReleaseExcess(toTime(o.now), o.describeSessions(), max(o.rate/int64(s.scale/s.pieceScale), 1)) {
			o.releaseSession(o.swarm.getMember(release.Member), release.RetryAfter)
		}
	}
}

func (o *origin) describeSessions() []superseed.SessionState {
	states := make([]superseed.SessionState, len(o.connected))
	for index, m := range o.connected {
		session := &m.client.sessions[o.index]
		states[index] = superseed.SessionState{
			Member: m.plan.ID(), UploadRate: session.demand.UploadRate, MissingCount: session.demand.MissingCount,
			ClaimRank: o.superSeeder.RankClaim(m.plan.ID()), HasNeed: session.schedule.IsOpen(), IsReceiving: m.client.receivingUntil > o.now,
		}
	}
	return states
}

func (o *origin) releaseSession(m *member, retryAfter time.Duration) {
	o.closeSession(m)
	session := &m.client.sessions[o.index]
	session.isReleased, session.retryAt = true, o.now+retryAfter
	if retryAfter > 0 {
		o.scheduleRenewal(m, session.retryAt)
	}
}
