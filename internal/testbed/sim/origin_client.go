package sim

import (
	"slices"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
)

// supply is a member's state as a client of the origins.
type supply struct {
	sessions []originSession // by origin index
	// isSwarmSmall is what the primary origin stated when the member connected.
	isSwarmSmall bool
	// demand is the latest demand. isPending is set until an origin has it, and isOpen from then
	// until the origin has served it.
	demand            superseed.Demand
	isPending, isOpen bool
	stallDetector     partners.StallDetector
	isStalled         bool
	// answeredCount is the number of pieces granted for candidates.
	answeredCount int
	// receivingUntil is when the last piece that an origin has sent arrives.
	receivingUntil time.Duration
}

func hasNeed(demand *superseed.Demand) bool {
	return demand.IsEmpty || demand.IsStarved || demand.Shortfall > 0
}

// prepareDemand marks a new demand of m as pending if its need has changed or has been served.
func (s *swarm) prepareDemand(m *member, now time.Duration) {
	demand := superseed.Demand{UploadRate: m.getReportedRate(), MissingCount: s.pieceCount - m.claimed.Count()}
	demand.IsEmpty = demand.MissingCount == s.pieceCount
	if demand.MissingCount > 0 && !demand.IsEmpty {
		demand.IsStarved = s.plan.Scenario.Policy.Rescue && (m.behavior.claimsStarvation || m.partners.IsStarved(toTime(now), m.held.Count()))
		demand.Shortfall = s.computeShortfall(m, now, demand.MissingCount)
	}
	state := &m.supply
	if state.isStalled = s.detectStall(m, now); state.isStalled {
		demand.IsStarved, demand.MissingCount = true, s.pieceCount-m.held.Count()
	}
	if state.isPending || state.isOpen != hasNeed(&demand) || state.isOpen && demand.IsStarved != state.demand.IsStarved {
		state.demand, state.isPending, state.isOpen = demand, true, false
	}
}

func (s *swarm) detectStall(m *member, now time.Duration) bool {
	return s.plan.Scenario.Policy.Rescue && !m.held.IsFull() && m.supply.stallDetector.DetectStall(toTime(now), partners.TradeState{
		PieceCount: s.pieceCount, HeldCount: m.held.Count(), PartnerCount: len(m.links),
		GrantedCount: m.grantedCount, Timers: m.partners.Timers(),
	})
}

func (s *swarm) computeShortfall(m *member, now time.Duration, missingCount int) int {
	tradingSeconds := float64(s.pieceCount-m.held.Count()) * s.pieceSize / m.meanRate
	if !s.plan.Scenario.Origin.Assist || tradingSeconds > s.plan.Deadline().Seconds() {
		return 0
	}
	now += m.clockOffset
	shortfall := superseed.ComputeShortfall(toTime(now), toTime(0), toTime(s.plan.Deadline()), toTime(now+toDuration(tradingSeconds)), missingCount)
	if shortfall > superseed.ComputeMaxAssist(s.pieceCount) {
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
		if len(holders) < picker.RescueHolderCount && former.isRunning {
			holders = append(holders, former.announced.Words())
		}
	}
	buffers := s.pool.takeBuffers()
	defer s.pool.returnBuffers(buffers)
	excluded := m.claimed
	if m.supply.isStalled && excluded.IsFull() {
		excluded = m.held
	}
	demand.Candidates = buffers.samples[0].SelectRarestMissing(excluded, superseed.ChooseCandidateCount(m.supply.answeredCount), holders, m.random)
}
