package discovery

import (
	"context"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// A process that has not run for minPauseDuration was asleep or stopped. It checks every pauseCheckInterval.
	pauseCheckInterval, minPauseDuration = time.Second, 3 * time.Second
	// confirmationTimeout is the longest wait for the answer to a query, and the time for which that answer holds.
	confirmationTimeout = 2 * time.Second
)

// interruptions counts the periods in which another device may have used the invitation without this process learning
// of it: a pause of the process, or a query that got no answer. deviceState.mutex guards it. Times are those of Host.LocalTime.
type interruptions struct {
	count     uint64
	lastCheck time.Duration // zero until the first
	lastEnd   time.Duration
	// confirmedTime is when the last request was sent whose answer accounted for every other process.
	confirmedTime time.Duration
	confirmed     wait.Broadcast
}

// isInterruptedLocked reports whether no coordinator has confirmed the ledger since the last interruption.
// It detects a pause itself, so its result does not depend on which goroutine wakes first.
func (s *Service) isInterruptedLocked() bool {
	state, now := &s.device.interruptions, s.config.Host.LocalTime()
	if state.lastCheck != 0 && now-state.lastCheck > minPauseDuration {
		state.count, state.lastEnd = state.count+1, now
	}
	state.lastCheck = now
	return state.count > 0 && state.confirmedTime < state.lastEnd
}

// CountInterruptions returns a number that grows whenever an interruption ends IsLedgerVerified.
func (s *Service) CountInterruptions() uint64 {
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	s.isInterruptedLocked()
	return s.device.interruptions.count
}

// ConfirmLedger asks the coordinator whether another device has used the invitation, since a registration can seem
// intact on a device that is cut off. Without an answer within confirmationTimeout it records an interruption.
func (s *Service) ConfirmLedger() {
	state, start, timeout := &s.device.interruptions, s.config.Host.LocalTime(), time.After(confirmationTimeout)
	for canWait := true; ; {
		confirmed := state.confirmed.Changed()
		s.device.mutex.Lock()
		isInterrupted := s.isInterruptedLocked()
		isConfirmed := !isInterrupted && state.confirmedTime != 0 && start-state.confirmedTime < confirmationTimeout
		if !isConfirmed && !canWait && !isInterrupted && s.device.generation != 0 {
			state.count, state.lastEnd = state.count+1, s.config.Host.LocalTime()
		}
		s.device.mutex.Unlock()
		if isConfirmed || !canWait {
			return
		}
		if canWait = s.queryDeviceRecord(); canWait {
			select {
			case <-confirmed:
			case <-timeout:
				canWait = false
			}
		}
	}
}

// watchForPauses asks the coordinator after each interruption, until ctx is done. The session ends without an answer.
func (s *Service) watchForPauses(ctx context.Context) {
	for s.config.Ledger != nil && wait.Sleep(ctx, wait.UntilTick(pauseCheckInterval)) {
		s.device.mutex.Lock()
		isInterrupted := s.isInterruptedLocked()
		s.device.mutex.Unlock()
		if isInterrupted {
			s.queryDeviceRecord()
		}
	}
}

// queryDeviceRecord has the registration ask for the member's record, and reports whether the answer could confirm the ledger.
func (s *Service) queryDeviceRecord() bool {
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	if s.device.queryRequested != nil {
		s.device.queryRequested.Notify()
	}
	return s.device.queryRequested != nil
}

// sendQueries sends a query for each call of queryDeviceRecord, but only one at a time, until session ends.
func (s *Service) sendQueries(session *session) {
	requested := wait.NewSignal()
	setSignal := func(signal wait.Signal) {
		s.device.mutex.Lock()
		defer s.device.mutex.Unlock()
		s.device.queryRequested = signal
	}
	setSignal(requested)
	defer setSignal(nil)
	for {
		select {
		case <-session.closed:
			return
		case <-requested:
			if session.queryTime.Load() == 0 {
				s.sendQuery(session)
			}
		}
	}
}

func (s *Service) sendQuery(session *session) {
	report, _ := s.takeLedgerReport()
	report.IsQuery = true
	session.queryTime.CompareAndSwap(0, int64(s.config.Host.LocalTime()))
	session.sendRequest(&report)
}

// recordConfirmation follows the check of a record that answers a request which was sent at requestTime.
func (s *Service) recordConfirmation(requestTime time.Duration) {
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	if len(s.device.awaitedExits) == 0 {
		s.device.interruptions.confirmedTime = max(s.device.interruptions.confirmedTime, requestTime)
		s.device.interruptions.confirmed.Notify()
	}
}
