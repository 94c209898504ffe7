package trade

import (
	"time"

	"pollen/internal/protocol/identity"
)

// In a small audience a stream would use every pair, so it leaves some to the packs for as
// long as its swarm states RoundConfig.CanSparePairs (journal/bugs/stream-occupies-every-pair.md).
const (
	// minUrgentSessionCount is the number of sessions that a stream keeps in any case.
	minUrgentSessionCount = 3
	// The packs get one session for every urgentSessionsPerSparePair of the stream, up to maxSparePairCount.
	urgentSessionsPerSparePair = 2
	maxSparePairCount          = 4
)

// canSparePairLocked reports whether stream can do without member, and pack has too few other sessions.
func (e *Engine) canSparePairLocked(stream, pack *swarmState, member identity.MemberID) bool {
	if !stream.config.CanSparePairs || !pack.isPack() {
		return false
	}
	urgentCount, otherCount := 0, 0
	for _, s := range e.sessions {
		if s.member != member && s.swarm != stream {
			otherCount++
		} else if s.member != member && s.hasReceivedPiece {
			urgentCount++
		}
	}
	return urgentCount >= minUrgentSessionCount && otherCount < min(urgentCount/urgentSessionsPerSparePair, maxSparePairCount)
}

// mayTakeSparePairLocked reports whether a session of swarm may replace existing, which has priority. That
// interrupts swaps of the stream, so it is allowed once in the stream's StallTimeout.
func (e *Engine) mayTakeSparePairLocked(swarm *swarmState, existing *session) bool {
	return time.Since(e.sparePairTime) >= existing.swarm.config.StallTimeout && e.canSparePairLocked(existing.swarm, swarm, existing.member)
}

// mayDialOverLocked reports whether swarm may dial the member of existing, and so end that session.
func (e *Engine) mayDialOverLocked(swarm *swarmState, existing *session) bool {
	if !swarm.hasPriorityOver(existing.swarm) {
		return e.mayTakeSparePairLocked(swarm, existing)
	}
	isIdle := !existing.idleStart.IsZero() && time.Since(existing.idleStart) > swarm.config.StallTimeout
	return isIdle || !e.canSparePairLocked(swarm, existing.swarm, existing.member)
}
