package demand

import (
	"cmp"
	"time"

	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/wire"
)

const (
	// minTradeDelay lets a granted piece be stored and offered to partners before a
	// member that still appears starved asks for another.
	minTradeDelay          = 100 * time.Millisecond
	maxTradeDelayDoublings = 5
	// The delay does not double for the last maxTailPieceCount pieces, and at most 1/tailDivisor of
	// the pack. An origin with that many active members grants them one for each demand.
	maxTailPieceCount, tailDivisor = 16, 16
	// minDemandInterval keeps changes of demand under the origin's rate limit.
	minDemandInterval = 25 * time.Millisecond
	// An unanswered demand is repeated with fresh candidates, at doubling intervals:
	// an origin that can grant none of them drops the demand without a message.
	minRepeatInterval = time.Second
	// An empty member may only be queued. But an origin states the upload that it requires only in answer to a demand,
	// and may come to require one as more members become active.
	minEmptyRepeatInterval = 30 * time.Second
	// A lag changes and its candidates are swapped for, so its interval stops doubling.
	maxLagRepeatInterval = 8 * time.Second
	// An upload rate is reported again once it has changed by rateChangeFactor.
	rateChangeFactor      = 1.3
	minRateUpdateInterval = 100 * time.Millisecond
)

// Schedule decides when a member sends a demand on one connection to an origin.
type Schedule struct {
	pieceSize, tailPieceCount int
	status                    wire.PackStatus

	sent           wire.PackDemand
	sentTime       time.Time
	isOpen         bool
	grantCount     int // since sentTime
	repeatInterval time.Duration

	lastGrant          time.Time
	untradedBatchCount int // batches since the last swap, after the first
}

// NewSchedule returns the schedule of a new connection.
func NewSchedule(pieceSize, pieceCount int) Schedule {
	return Schedule{pieceSize: pieceSize, tailPieceCount: min(maxTailPieceCount, pieceCount/tailDivisor)}
}

// IsOpen reports whether the last demand asked for pieces and still awaits grants.
func (s *Schedule) IsOpen() bool { return s.isOpen }

// Status returns the argument of the last RecordStatus.
func (s *Schedule) Status() wire.PackStatus { return s.status }

// RecordStatus records a status from the origin.
func (s *Schedule) RecordStatus(status wire.PackStatus) {
	if s.status.IsSeeding && !status.IsSeeding && !s.sent.IsEmpty {
		s.isOpen = false // A claim of starvation expires when initial seeding ends.
	}
	s.status = status
}

// RecordDemand records that demand was sent.
func (s *Schedule) RecordDemand(now time.Time, demand *wire.PackDemand) {
	s.repeatInterval *= 2
	if demand.Lag > 0 {
		s.repeatInterval = min(s.repeatInterval, maxLagRepeatInterval)
	}
	if !s.isOpen {
		s.repeatInterval = minRepeatInterval
	}
	s.sent, s.sentTime, s.isOpen, s.grantCount = *demand, now, demand.HasNeed(), 0
}

// RecordGrant records that a granted piece was stored. lastSwap is when a swap last completed.
func (s *Schedule) RecordGrant(now time.Time, endsDemand bool, lastSwap time.Time) {
	if lastSwap.After(s.lastGrant) {
		s.untradedBatchCount = 0
	} else if s.grantCount == 0 {
		s.untradedBatchCount++
	}
	s.lastGrant = now
	s.grantCount++
	s.isOpen = s.isOpen && !endsDemand
}

// AwaitsCandidate reports whether the next grant would be one of the last demand's candidates.
func (s *Schedule) AwaitsCandidate() bool { return len(s.sent.Candidates) > 0 && !s.status.IsSeeding }

// IsDue reports whether demand, which needs no Candidates, should replace the last one now.
func (s *Schedule) IsDue(now time.Time, demand *wire.PackDemand, hasPartners bool) bool {
	age := now.Sub(s.sentTime)
	switch {
	case s.sentTime.IsZero() || s.sent.NeedsOnlyTable != demand.NeedsOnlyTable:
		return true
	case s.isOpen && s.sent.IsEmpty:
		// Bootstrap pieces go to the fastest members first, so a first measurement matters.
		hasFirstRate := s.sent.UploadRate == 0 && demand.UploadRate > 0
		return demand.IsEmpty && (hasFirstRate || !s.status.IsSeeding && age >= max(s.repeatInterval, minEmptyRepeatInterval))
	case s.isOpen && demand.HasNeed() && demand.IsStarved == s.sent.IsStarved && (demand.Lag == 0 || s.sent.Lag > 0):
		return !s.status.IsSeeding && age >= s.repeatInterval
	case s.isOpen:
		// During initial seeding a stale need costs nothing, so it is not withdrawn.
		return !s.status.IsSeeding && age >= minDemandInterval
	case demand.HasNeed():
		hasWaited := now.Sub(s.lastGrant) >= s.ComputeTradeDelay(demand.UploadRate, hasPartners)
		return hasWaited && (s.grantCount > 0 || age >= minDemandInterval)
	default:
		lower, higher := min(demand.UploadRate, s.sent.UploadRate), max(demand.UploadRate, s.sent.UploadRate)
		return s.status.IsSeeding && age >= max(s.status.UpdateInterval, minRateUpdateInterval) && float64(higher) > rateChangeFactor*float64(lower)
	}
}

// ComputeTradeDelay returns the least time from a grant to the next demand. In an
// active swarm it covers one swap at uploadRate, and doubles with every batch that
// led to no swap with a partner, except for the last pieces.
func (s *Schedule) ComputeTradeDelay(uploadRate int64, hasPartners bool) time.Duration {
	if !s.status.IsSeeding && grants.IsSwarmActive(s.grantCount, len(s.sent.Candidates), s.sent.MissingCount) {
		swapTime := 2 * time.Duration(s.pieceSize) * time.Second / time.Duration(cmp.Or(uploadRate, wire.AssumedUploadRate))
		if !hasPartners || s.sent.MissingCount <= s.tailPieceCount {
			// One without partners may be the last member: an origin counts released members that have completed.
			return max(swapTime, minTradeDelay)
		}
		return max(swapTime, minTradeDelay) << min(s.untradedBatchCount, maxTradeDelayDoublings)
	}
	if hasPartners || s.status.IsSeeding {
		return minTradeDelay
	}
	return 0
}
