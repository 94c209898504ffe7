package sim

import (
	"slices"
	"sync"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// recordTiming divides this step of each online, honest member between sending and one reason for an idle uplink.
func (s *swarm) recordTiming() {
	var mutex sync.Mutex
	var total report.ActivityTimes
	visitPhases([][]*member{s.active}, func(_ int, members []*member) {
		var chunkTotal report.ActivityTimes
		for _, m := range members {
			if m.isOnline() && m.plan.Behavior == scenario.Honest {
				times := s.divideStep(m)
				m.timing.Activities.Add(&times)
				chunkTotal.Add(&times)
				s.recordPhases(m)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.Add(&chunkTotal)
	})
	s.measurements.Timeline.AddTimes(s.now+s.step/2, s.plan.Deadline(), &total)
}

func (s *swarm) divideStep(m *member) (times report.ActivityTimes) {
	busyShare := (m.stepBytes + m.client.stepUploadBytes) / s.step.Seconds() / m.capacity
	times[report.Sending] = time.Duration(min(busyShare, 1) * float64(s.step))
	if idleTime := s.step - times[report.Sending]; idleTime > 0 {
		times[m.classifyIdleTime()] = idleTime
	}
	return times
}

// classifyIdleTime precedes recordPhases, so the step in which the first piece arrives is a wait for it.
func (m *member) classifyIdleTime() report.Activity {
	isEmpty := m.timing.Phases[report.PhaseFirstPiece] == 0
	switch {
	case isEmpty && m.discovery.coordinator == nil:
		return report.AwaitingRegistration
	case isEmpty:
		return report.AwaitingFirstPiece
	case len(m.links) == 0:
		return report.AwaitingPartner
	case slices.ContainsFunc(m.links, func(l *link) bool { return len(l.queue) > 0 }):
		return report.AwaitingPartnerBlocks
	}
	return report.AwaitingSwap
}

func (s *swarm) recordPhases(m *member) {
	stepEnd := s.now + s.step
	if m.discovery.coordinator != nil {
		m.timing.ReachPhase(report.PhaseRegistered, stepEnd)
	}
	if m.swappedCount > 0 {
		m.timing.ReachPhase(report.PhaseFirstSwap, stepEnd)
	}
	m.timing.ObserveHeld(m.held.Count(), s.pieceCount, stepEnd)
}
