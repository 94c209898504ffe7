package sim

import "pollen/internal/protocol/presence"

// describeHours returns what m knows about its online hours.
func (s *swarm) describeHours(m *member) (model presence.Model) {
	if s.statesHours {
		model.Stated, model.StatedTrust = m.statedSchedule, 1
	}
	return model
}
