package discovery

import (
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// minFailureCount attempts in a row must fail, because single members leave all the time.
	minFailureCount = 3
	// noCandidateTimeout is how long Connect waits for a candidate before that is an obstacle.
	noCandidateTimeout = 10 * time.Second
)

// attemptRecord has the facts about the calls of Connect.
type attemptRecord struct {
	// failureCount counts the attempts since the last that succeeded.
	failureCount int
	// waitStart is since when Connect has found no candidate, or zero.
	waitStart time.Time
}

func (r *attemptRecord) recordAttempt(err error, isLocalFailure bool) {
	if r.waitStart = (time.Time{}); err == nil {
		r.failureCount = 0
	} else if !isLocalFailure {
		r.failureCount++
	}
}

// FindObstacle returns what has kept Connect from returning, if anything is known to.
func (s *Service) FindObstacle() wire.Obstacle {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch attempts := s.attempts; {
	case attempts.failureCount >= minFailureCount:
		return wire.ObstacleConnectionsFail
	case !attempts.waitStart.IsZero() && time.Since(attempts.waitStart) >= noCandidateTimeout:
		return wire.ObstacleNoCandidates
	}
	return wire.ObstacleUnknown
}
