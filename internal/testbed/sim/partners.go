package sim

import (
	"slices"
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/scenario"
)

// attemptsPerFreeSlot bounds a member's connection attempts in one step.
const attemptsPerFreeSlot = 4

// backoff keeps a member from dialing another one.
type backoff struct {
	other         *member
	until         time.Duration
	refuseInbound bool
}

// observePartners passes the result of the step to the partner policy of m. It runs in parallel.
func (s *swarm) observePartners(m *member) {
	now, rate := toTime(s.now+s.step), m.stepBytes/s.step.Seconds()
	if m.measuredRate == 0 && rate > 0 {
		s.setMeasuredRate(m, m.capacity)
	}
	if m.swapBytes > 0 {
		m.client.swapMeter.AddBytes(now, &s.header, int64(m.swapBytes))
	}
	m.meanRate += (m.swapBytes/s.step.Seconds() - m.meanRate) * min(1, float64(s.step)/float64(m.partners.Timers().Rotation))
	for _, l := range m.links {
		m.partners.Observe(now, l.record, len(l.queue) > 0 || !l.isDrained, int64(l.receivedBytes))
	}
	packSize := int64(s.plan.Scenario.Pack.Size)
	m.partners.UpdateQuota(now, partners.QuotaTerms{
		Share: m.discovery.quotaShare, MinProgress: m.discovery.minProgress, PackSize: packSize, MissingBytes: packSize - int64(m.heldOrReserved.Count())*int64(s.pieceSize),
		DownloadRate: m.meanRate, TimeLeft: s.plan.Deadline() - s.now,
	})
	m.partners.AdaptTarget(now, rate/m.capacity)
	s.updateBacklogLimits(m)
	m.partners.Rotate(now, rate/m.capacity)
	m.mayDropPartner = slices.ContainsFunc(m.links, func(l *link) bool { return s.shouldDrop(l, now) })
	m.needsMaintenance = m.mayDropPartner || m.partners.CountFreeSlots() > 0 || len(m.links) < len(m.neighbors)
	s.observeProgress(m, s.now+s.step)
}

// maintainPartners drops and replaces partners. The first member varies, so that none has priority.
func (s *swarm) maintainPartners() {
	first := s.random.IntN(len(s.active) + 1)
	members := slices.Concat(s.active[first:], s.active[:first])
	for _, m := range members {
		s.coordination.updateRegistration(m)
		if m.needsMaintenance {
			s.dropPartners(m)
		}
	}
	for _, m := range members {
		if m.needsMaintenance && m.diskFullCount == 0 {
			s.fillFreeSlots(m)
			s.dropPartners(m) // Those that were kept until they had a replacement.
		}
	}
}

func (s *swarm) shouldDrop(l *link, now time.Time) bool {
	if l.stalledFor > 0 && (l.stalledFor >= l.owner.partners.Timers().Stall || l.partner.behavior.isDetected || l.owner.diskFullCount > 0) {
		return true
	}
	return l.owner.neighbors == nil && l.barter == nil && l.owner.partners.ShouldDrop(now, l.record)
}

func (s *swarm) dropPartners(m *member) {
	if !m.mayDropPartner {
		return
	}
	m.mayDropPartner = false
	now := toTime(s.now)
	for _, l := range slices.Backward(m.links) {
		if s.shouldDrop(l, now) {
			s.dropPartner(l)
		}
	}
}

func (s *swarm) dropAllPartners(m *member) {
	for len(m.links) > 0 {
		s.dropPartner(m.links[0])
	}
}

func (s *swarm) dropPartner(l *link) {
	s.disconnectPair(l.pair)
	for _, end := range [2]*link{l, l.reverse} {
		m := end.owner
		m.needsMaintenance = true
		keptCount := min(len(m.formerPartners), picker.RescueHolderCount-1)
		m.formerPartners = slices.Insert(m.formerPartners[:keptCount], 0, end.partner)
		m.backoffs = slices.DeleteFunc(m.backoffs, func(entry backoff) bool { return entry.until <= s.now })
		m.backoffs = append(m.backoffs, s.chooseBackoff(end))
	}
}

func (s *swarm) chooseBackoff(l *link) backoff {
	if l.stalledFor > 0 && l.partner.behavior.isDetected {
		return backoff{l.partner, scenario.Never, true}
	}
	timers, deliveredNothing := l.owner.partners.Timers(), l.stalledFor > 0 && l.receivedBytes < s.pieceSize
	return backoff{l.partner, s.now + partners.ComputeRedialDelay(timers.Idle, timers.Stall, deliveredNothing), deliveredNothing}
}

// fillFreeSlots dials candidates, one attempt per free slot at a time.
func (s *swarm) fillFreeSlots(m *member) {
	if m.neighbors != nil {
		s.connectNeighbors(m)
		return
	}
	freeSlotCount := s.countDials(m)
	m.discovery.dialTime = max(m.discovery.dialTime, s.now)
	for attempts := attemptsPerFreeSlot * freeSlotCount; attempts > 0 && freeSlotCount > 0 && m.discovery.dialTime < s.now+s.step; attempts-- {
		candidate := s.coordination.findCandidate(m)
		if candidate == nil {
			return
		}
		duration, isAccepted := s.attemptConnection(m, candidate)
		if isAccepted {
			s.connectPair(m, candidate, m.discovery.dialTime+duration)
			freeSlotCount--
		} else {
			m.discovery.dialTime += duration / time.Duration(freeSlotCount)
		}
	}
}

func (s *swarm) connectNeighbors(m *member) {
	for _, neighbor := range m.neighbors {
		if m.canTradeWith(neighbor) && s.canTraverse(m, neighbor) && !s.isExcluded(m, neighbor) {
			s.connectPair(m, neighbor, s.now)
		}
	}
}

// attemptConnection returns how long dialer waits for the answer.
func (s *swarm) attemptConnection(dialer, listener *member) (duration time.Duration, isAccepted bool) {
	roundTripCount := handshakeRoundTrips
	if listener.plan.NAT != scenario.NATNone {
		roundTripCount += punchRoundTrips
	}
	duration = time.Duration(roundTripCount) * computeRoundTrip(dialer, listener)
	if !listener.isRunning && listener.plan.NAT == scenario.NATNone {
		return duration / handshakeRoundTrips, false // The kernel answers with a reset.
	}
	if !dialer.canReach(&listener.node) {
		return connectTimeout, false
	}
	needsPortSearch := dialer.route.NeedsPortSearch(listener.route)
	if needsPortSearch {
		searchDuration, isFound := s.searchPorts(dialer, listener)
		if duration += searchDuration; !isFound {
			return duration, false
		}
	} else if !s.admitAttempt(dialer, dialer, listener) || !s.admitAttempt(listener, dialer, listener) || !s.canTraverse(dialer, listener) {
		return connectTimeout, false
	}
	isRefused := slices.ContainsFunc(listener.backoffs, func(entry backoff) bool {
		return entry.other == dialer && entry.refuseInbound && s.now < entry.until
	})
	if isAccepted = !isRefused && dialer.canTradeWith(listener); isAccepted {
		hasRoom := listener.partners.HasRoomFor(listener.route.HasScarcePath(dialer.route), float64(dialer.getReportedRate()))
		isAccepted = hasRoom || dialer.refusals.IsOftenRefused() && listener.partners.MakeRoom(toTime(s.now))
	}
	dialer.refusals.RecordAnswer(!isAccepted)
	return duration, isAccepted
}

// isExcluded reports whether m would not dial other.
func (s *swarm) isExcluded(m, other *member) bool {
	return other == m || m.hasPartner(other) ||
		slices.ContainsFunc(m.backoffs, func(entry backoff) bool { return entry.other == other && s.now < entry.until })
}

func (m *member) hasPartner(other *member) bool {
	return slices.ContainsFunc(m.edges, func(e edge) bool { return e.partner == other })
}

func computeRoundTrip(a, b *member) time.Duration {
	return a.plan.Delay + b.plan.Delay + 2*queueingDelay
}
