package sim

import (
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// swarmPatternBytes is the usual size of a pattern in wire.SwarmHours.
const swarmPatternBytes = 6

// hoursState is what a member's process has exchanged with its coordinator about hours.
type hoursState struct {
	swarm                  presence.Swarm
	nextReport, nextUpdate time.Duration
}

func (s *swarm) getDay() presence.Day { return presence.Day(s.plan.Scenario.Day) }

// observeHours records that m is online, and returns what it knows about its hours.
func (s *swarm) observeHours(m *member, now time.Duration) presence.Model {
	m.history.RecordOnline(s.getDay(), toTime(now+m.clockOffset))
	model := presence.Model{Day: s.getDay(), History: m.history, Swarm: m.discovery.hours.swarm}
	if s.statesHours {
		model.Stated, model.StatedTrust = m.statedSchedule, 1
	}
	return model
}

// predictsHours reports whether the coordinators send their members the swarm's hours.
func (s *swarm) predictsHours() bool {
	return s.plan.Scenario.UnevenSwapsPercent > 0 || s.plan.Scenario.Pack.EditionSize > 0
}

// reportHours passes the report of m to its coordinator, once in each round. A need liar admits no progress and no rate.
func (s *swarm) reportHours(m *member) {
	c, state := m.discovery.coordinator, &m.discovery.hours
	if s.now < state.nextReport || !s.predictsHours() {
		return
	}
	report := wire.Report{TradesPack: true}
	if !m.behavior.claimsNeed {
		report.Progress, report.SwapRate = uint16(m.computeProgress()), int64(m.client.progress.SwapRate.BytesPerSecond)
	}
	c.evidence.AddOwnReport(toTime(s.now), m.plan.ID(), &report)
	state.nextReport = s.now + uneven.ComputeInterval(&s.header)
	if swarm := c.census.DrawSwarm(toTime(s.now)); s.now >= state.nextUpdate && len(swarm) > 0 {
		state.swarm, state.nextUpdate = swarm, s.now+uneven.ComputeSwarmInterval(s.getDay())
		s.chargeUnevenControl(messageBytes + swarmPatternBytes*len(swarm))
	}
}

// stateHours passes the statement of a recipient to c. A need liar states that it leaves for good when it
// would still lack 1/falseUnevenDivisor of the pack.
func (s *swarm) stateHours(c *coordinator, m *member) {
	if m.behavior.claimsNeed {
		departure := toTime(s.now).Add(toDuration((float64(s.pieceCount-m.held.Count()) - float64(s.pieceCount)/falseUnevenDivisor) * s.pieceSize / m.capacity))
		c.census.SetStatement(toTime(s.now), m.plan.ID(), completion.Schedule{{Start: departure, Duration: s.plan.Deadline(), Period: 2 * s.plan.Deadline()}})
	} else if s.statesHours {
		c.census.SetStatement(toTime(s.now), m.plan.ID(), m.statedSchedule)
	}
}
