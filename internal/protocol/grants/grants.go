// Package grants holds the rules about an origin's pieces on which a member and an origin must agree:
// how many a member names and earns with one demand, and the limits of assist.
//
// It performs no I/O, reads no clock and has no state.
package grants

import (
	"math"
	"time"
)

const (
	// MaxCandidateCount is the most Candidates that a wire.PackDemand has.
	MaxCandidateCount = 512
	// candidatesPerGrant leaves the origin a choice, so that members who lack the
	// same pieces get distinct ones and can trade them.
	candidatesPerGrant = 4
	// smallBatchSize is the first batch that a member asks for.
	smallBatchSize = 2

	// Assist gives one member at most 1/maxAssistDivisor of the pack, which bounds what a
	// false shortfall earns. A member that needs more gets nothing, unless it has priority.
	maxAssistDivisor    = 10
	marginPerRootSecond = time.Second / 3
)

// ChooseCandidateCount returns how many candidates a member names after it has
// been granted grantedCount of them. The batch doubles with each round, so a
// brief starvation costs little and a lone member soon gets the full rate.
func ChooseCandidateCount(grantedCount int) int {
	return min(max(grantedCount, smallBatchSize)*candidatesPerGrant, MaxCandidateCount)
}

// ComputeBatchSize returns the most grants that a demand can earn.
func ComputeBatchSize(candidateCount, missingCount int) int {
	if candidateCount < missingCount {
		return candidateCount / candidatesPerGrant
	}
	return candidateCount
}

// IsSwarmActive reports whether grantedCount grants for a whole demand show that
// many other members are active. The member should then look for partners rather
// than ask again at once.
func IsSwarmActive(grantedCount, candidateCount, missingCount int) bool {
	return grantedCount <= smallBatchSize && grantedCount < ComputeBatchSize(candidateCount, missingCount)
}

// ComputeMaxAssist returns the most pieces that assist gives to one member.
func ComputeMaxAssist(pieceCount int, hasPriority bool) int {
	if hasPriority {
		return pieceCount
	}
	return pieceCount / maxAssistDivisor
}

// ComputeAssistTarget returns when assisted members are planned to finish. The margin before
// deadline grows as the trading timers do: 5 s for a job of four minutes, and 2 min for 36 h.
func ComputeAssistTarget(published, deadline time.Time) time.Time {
	return deadline.Add(-time.Duration(math.Sqrt(max(deadline.Sub(published).Seconds(), 0)) * float64(marginPerRootSecond)))
}
