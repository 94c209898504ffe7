package sim

import (
	"slices"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/protocol/grants"
)

// originClient is a member's state as a client of the origins.
type originClient struct {
	sessions []originSession // by origin index
	// isSwarmSmall is from the latest status of the primary origin.
	isSwarmSmall  bool
	progress      demand.Progress
	swapMeter     demand.SwapMeter
	stallDetector partners.StallDetector
	lagMeter      demand.LagMeter
	isStalled     bool
	// candidateGrantCount is the number of pieces granted for candidates.
	candidateGrantCount int
	// receivingUntil is when the last piece that an origin has sent arrives.
	receivingUntil time.Duration
	// uploadingUntil is when its uplink has carried what sendUploads has scheduled.
	uploadingUntil  time.Duration
	stepUploadBytes float64 // in this step
}

// observeProgress updates the snapshot from which the demands of m are built.
func (s *swarm) observeProgress(m *member, now time.Duration) {
	client, allowsRescue := &m.client, s.plan.Scenario.Policy.Rescue && !m.behavior.restartsOften
	client.progress = demand.Progress{
		HeldCount: m.held.Count(), MissingCount: s.pieceCount - m.heldOrReserved.Count(), UploadRate: m.getReportedRate(),
		IsStarved: allowsRescue && (m.behavior.claimsStarvation || m.partners.IsStarved(toTime(now), m.held.Count())),
		SwapRate:  client.swapMeter.ReadRate(toTime(now), &s.header), Schedule: m.statedSchedule,
		Ticket: m.deliveries.ticket, MemberCount: len(s.members) * s.scale, GrantedCount: m.grantedCount, Hours: s.observeHours(m, now),
	}
	client.progress.MayBarter, client.progress.IsFirstCopyOver = s.mayBarter(m, now), s.coordinatorBudget.firstCopyTime > 0 && !m.origins[0].isSeeding
	if client.progress.IsEdition, client.progress.PartnerCount = s.isEdition, len(m.links); allowsRescue {
		client.progress.MatchedShare = float64(s.plan.Scenario.Origin.MatchedRescuePercent) / 100
	}
	client.progress.Lag = client.lagMeter.MeasureLag(toTime(now+m.clockOffset), &s.header, client.progress, s.parameters.BudgetRate)
	client.isStalled = allowsRescue && !m.held.IsFull() && (client.stallDetector.DetectStall(toTime(now), partners.TradeState{
		PieceCount: s.pieceCount, HeldCount: m.held.Count(), PartnerCount: len(m.links),
		GrantedCount: m.grantedCount, IsStarved: client.progress.IsStarved, Timers: m.partners.Timers(),
	}) || demand.AreSwapsOverdue(toTime(now+m.clockOffset), &s.header, client.progress))
}

// prepareDemands runs in parallel, after observeProgress.
func (s *swarm) prepareDemands(m *member) {
	for _, o := range m.origins {
		o.prepareDemand(m, s.now)
	}
}

// prepareDemand builds the demand that m sends to o at now, if one is due.
func (o *origin) prepareDemand(m *member, now time.Duration) {
	s, client, session := o.swarm, &m.client, &m.client.sessions[o.index]
	// The progress includes the swaps of the whole step.
	next := demand.Build(toTime(s.now+s.step+m.clockOffset), &s.header, client.progress, client.isStalled, o == m.findPrimaryOrigin())
	switch {
	case !s.plan.Scenario.Origin.Assist || !o.isAssisting():
		next.Shortfall = 0
	case m.behavior.claimsNeed:
		next.Shortfall, next.Ticket = min(1+s.pieceCount/falseAssistDivisor, next.MissingCount), m.deliveries.ticket
	case o != m.findPrimaryOrigin():
		whole := demand.Build(toTime(s.now+s.step+m.clockOffset), &s.header, client.progress, client.isStalled, true)
		next.Shortfall, next.Ticket = whole.Shortfall, whole.Ticket
	}
	if m.behavior.claimsLag {
		next.Lag, next.DeadlineLag = next.MissingCount, 1
	}
	if session.serial == 0 {
		shouldOffer := !session.isReleased && (o == m.origins[0] || client.isSwarmSmall)
		session.isDue = now >= session.retryAt && (shouldOffer || next.HasNeed())
	} else {
		session.isDue = session.schedule.IsDue(toTime(now), &next, len(m.links) > 0)
	}
	if !session.isDue {
		return
	}
	if next.NeedsCandidates() {
		next.Candidates = s.chooseCandidates(m)
	}
	session.demand = next
}

// chooseCandidates reads the holdings of other members.
func (s *swarm) chooseCandidates(m *member) []int {
	holders := slices.Clone(m.holders)
	for _, former := range m.formerPartners {
		if len(holders) < picker.RescueHolderCount && former.isRunning {
			holders = append(holders, former.announced.Words())
		}
	}
	buffers := s.pool.takeBuffers()
	defer s.pool.returnBuffers(buffers)
	excluded := m.heldOrReserved
	if m.client.isStalled && excluded.IsFull() {
		excluded = m.held
	}
	return buffers.samples[0].SelectRarestMissing(excluded, grants.ChooseCandidateCount(m.client.candidateGrantCount), holders, m.random)
}
