package sim

import (
	"time"

	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// deliveryState is what a member's process has yet to report, and its coordinator's answer.
type deliveryState struct {
	pending    []wire.Delivery
	lastReport time.Duration
	ticket     wire.ShortfallTicket // without a proof
}

func (s *swarm) checksClaims() bool {
	return s.plan.Scenario.UnevenSwapsPercent > 0 && s.now >= s.unevenStart || s.plan.Scenario.Origin.Assist
}

// recordDelivery moves the unreported bytes of l to its owner's next report.
func (s *swarm) recordDelivery(l *link) {
	if state := &l.owner.deliveries; s.checksClaims() && l.receivedBytes > l.recordedBytes {
		state.pending = append(state.pending, wire.Delivery{Partner: l.partner.plan.ID(), ByteCount: int64(l.receivedBytes - l.recordedBytes)})
		l.recordedBytes = l.receivedBytes
	}
}

// reportDeliveries sends the reports that are due. Those of a need liar are empty.
func (s *swarm) reportDeliveries() {
	if !s.checksClaims() {
		return
	}
	now, interval := toTime(s.now), uneven.ComputeDeliveryInterval(&s.header)
	for _, m := range s.active {
		state := &m.deliveries
		if s.now < max(state.lastReport, m.started)+interval {
			continue
		}
		for _, l := range m.links {
			s.recordDelivery(l)
		}
		if c := m.discovery.coordinator; c != nil && len(state.pending) > 0 {
			if !m.behavior.claimsNeed {
				s.addDeliveries(c, c.evidence.FilterReport(m.plan.ID(), state.pending))
			}
			s.measurements.CoordinatorBytes += acknowledgementBytes
			if pieceCount := c.evidence.ComputeTicket(now, m.plan.ID()); pieceCount > 0 && pieceCount != state.ticket.PieceCount && s.plan.Scenario.Origin.Assist {
				state.ticket.PieceCount = pieceCount
				s.measurements.CoordinatorBytes += messageBytes + ticketBytes
			}
		}
		state.pending, state.lastReport = state.pending[:0], s.now
	}
}

// addDeliveries passes each of deliveries from receiver to the partner's own coordinator.
func (s *swarm) addDeliveries(receiver *coordinator, deliveries []wire.Delivery) {
	for _, delivery := range deliveries {
		target := receiver
		if len(s.coordination.nodes) > 1 {
			if own := s.getMember(delivery.Partner).discovery.coordinator; own != nil && own != receiver {
				target = own
				s.measurements.CoordinatorBytes += forwardedDeliveryBytes
			}
		}
		target.evidence.AddDelivery(toTime(s.now), delivery)
	}
}
