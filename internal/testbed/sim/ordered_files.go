package sim

import (
	"pollen/internal/peer/demand"
)

// stepsPerOrderPlan separates a member's checks of whether it may miss the deadline.
const stepsPerOrderPlan = 8

// hurryOrderedFiles runs in parallel.
func (s *swarm) hurryOrderedFiles(m *member) {
	isDue := s.plan.Scenario.Pack.OrderedFiles > 0 && (m.index+s.stepIndex)%stepsPerOrderPlan == 0
	if isDue && demand.MayMissDeadline(toTime(s.now+m.clockOffset), s.header.Deadline, &m.client.progress.Hours, s.countMissingBytes(m), m.measuredRate) {
		m.fileOrder.PutOrderedFilesFirst()
	}
}

// hasOrderedFiles reports whether m, unless it is complete, holds each file of the operator's order.
func (s *swarm) hasOrderedFiles(m *member) bool {
	for index := range s.plan.Scenario.Pack.OrderedFiles {
		if !s.hasFile(m.held, index) {
			return false
		}
	}
	return s.plan.Scenario.Pack.OrderedFiles > 0
}
