package partners

import (
	"math"
	"time"

	"pollen/internal/peer/picker"
)

// A member can make only as many swaps as it lacks pieces. Without an origin, whoever is behind when the
// others have completed stays incomplete, so each keeps its last swaps for the partner that lacks
// the most (journal/lost-origin.md).
const (
	// A partner that lacks over maxNeedShare of the pack is too far behind to wait for.
	maxNeedShare = 0.3
	// The reserve is this member's part of what the neediest partner lacks, and at most maxReserveShare of the pack.
	maxReserveShare = 0.1
	// A pair may use the reserve if one of the two lacks over needyShare of what the neediest partner lacks.
	needyShare = 0.9
	// Partners choose their pieces themselves, so it takes swapsPerLeavingPiece to pass on a particular one.
	swapsPerLeavingPiece = 2
	// A member waits for at most maxWaitShare of the time that its uplink needs for the pack.
	maxWaitShare = 1
	// reserveDeadlineMargin multiplies the time that the missing pieces need before it is compared with the deadline.
	reserveDeadlineMargin = 4
)

// ReserveTerms is what a member's reserve of swaps depends on.
type ReserveTerms struct {
	// IsOriginLost reports that no origin can supply the pack.
	IsOriginLost bool
	// MissingCount counts the pieces that are neither held nor reserved for a swap.
	MissingCount int
	// LeavingCount is the result of picker.Picker.CountLeavingPieces.
	LeavingCount int
	// TimeLeft is the time until the deadline, and negative after it.
	TimeLeft time.Duration
}

// reserve is the state of UpdateReserve.
type reserve struct {
	// swapCount is kept for the neediest partner, and leavingSwapCount for those that the member is leaving behind.
	swapCount, leavingSwapCount int
	// neediestCount is the most pieces that a delivering partner lacks.
	neediestCount int
	waitTime      time.Duration
	updated       time.Time
}

// SetNeed records how many pieces the partner lacks, and whether a swap with it is open or possible.
func (p *Partner) SetNeed(missingCount int, canSwap bool) {
	p.missingCount, p.canSwap = missingCount, canSwap
}

// UpdateReserve decides what CountAllowedSwaps returns until the next call. A member never
// waits for partners that do not deliver, or at the risk of missing the deadline itself.
func (s *Set) UpdateReserve(now time.Time, terms ReserveTerms) {
	r := &s.reserve
	if terms.MissingCount > 0 && terms.MissingCount <= max(r.swapCount, r.leavingSwapCount) {
		r.waitTime += min(now.Sub(r.updated), s.timers.Rotation)
	}
	*r = reserve{waitTime: r.waitTime, updated: now}
	jobSeconds, pieceCount := s.computeJobSeconds(s.parameters.UploadRate), float64(s.countPieces())
	neededSeconds := jobSeconds*float64(terms.MissingCount)/pieceCount + s.timers.Rotation.Seconds()
	isAtRisk := terms.TimeLeft > 0 && reserveDeadlineMargin*neededSeconds > terms.TimeLeft.Seconds()
	if !terms.IsOriginLost || isAtRisk || r.waitTime.Seconds() > maxWaitShare*jobSeconds {
		return
	}
	partnerCount := 0.0
	for _, partner := range s.partners {
		isDelivering := partner.canSwap && now.Sub(partner.lastDelivery) < s.timers.Stall
		if isDelivering && s.isLeavingBehind(partner, terms.MissingCount) {
			r.leavingSwapCount = swapsPerLeavingPiece * terms.LeavingCount
		}
		if isDelivering && float64(partner.missingCount) <= maxNeedShare*pieceCount {
			partnerCount++
			r.neediestCount = max(r.neediestCount, partner.missingCount)
		}
	}
	r.swapCount = int(math.Ceil(min(float64(r.neediestCount)/max(partnerCount, 1), maxReserveShare*pieceCount)))
}

// CountAllowedSwaps returns how many more swaps with partner the reserve permits a member that lacks missingCount pieces.
func (s *Set) CountAllowedSwaps(partner *Partner, missingCount int) int {
	reservedCount := 0
	if s.reserve.leavingSwapCount > 0 && !s.isLeavingBehind(partner, missingCount) {
		reservedCount = s.reserve.leavingSwapCount
	}
	if float64(max(missingCount, partner.missingCount)) <= needyShare*float64(s.reserve.neediestCount) {
		reservedCount = max(reservedCount, s.reserve.swapCount)
	}
	return max(missingCount-reservedCount, 0)
}

func (s *Set) isLeavingBehind(partner *Partner, missingCount int) bool {
	pieceCount := s.countPieces()
	return picker.IsLeaving(pieceCount-missingCount, pieceCount-partner.missingCount, pieceCount)
}

func (s *Set) countPieces() int {
	return int(math.Ceil(float64(s.parameters.PackSize) / float64(s.parameters.PieceSize)))
}
