package partners

import (
	"math"
	"time"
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
	// It also keeps handoverFactor swaps for each endangered piece, since several partners take the same one.
	handoverFactor = 2
	// A member waits for at most maxWaitShare of the time that its uplink needs for the pack.
	maxWaitShare = 0.25
	// reserveDeadlineMargin multiplies the time that the missing pieces need before it is compared with the deadline.
	reserveDeadlineMargin = 4
)

// ReserveTerms is what a member's reserve of swaps depends on.
type ReserveTerms struct {
	// IsOriginLost reports that no origin can supply the pack.
	IsOriginLost bool
	// MissingCount counts the pieces that are neither held nor reserved for a swap.
	MissingCount int
	// EndangeredCount counts the held pieces that would leave the swarm with this member and its faster partners.
	EndangeredCount int
	// TimeLeft is the time until the deadline, and negative after it.
	TimeLeft time.Duration
}

// reserve is the state of UpdateReserve.
type reserve struct {
	swapCount int
	// handoverCount swaps are only for outlasting partners.
	handoverCount int
	// neediestCount is the most pieces that a delivering partner lacks.
	neediestCount int
	waitTime      time.Duration
	updated       time.Time
}

// SetNeed records how many pieces the partner lacks, and whether a swap with it is open or possible.
func (p *Partner) SetNeed(missingCount int, canSwap bool) {
	p.missingCount, p.canSwap = missingCount, canSwap
}

// SetOutlasting records whether the partner will go on trading long after this member has completed.
func (p *Partner) SetOutlasting(isOutlasting bool) { p.isOutlasting = isOutlasting }

// UpdateReserve decides what CountAllowedSwaps returns until the next call. A member never
// waits for partners that do not deliver, or at the risk of missing the deadline itself.
func (s *Set) UpdateReserve(now time.Time, terms ReserveTerms) {
	r := &s.reserve
	if keptCount := max(r.swapCount, r.handoverCount); keptCount > 0 && terms.MissingCount <= keptCount {
		r.waitTime += min(now.Sub(r.updated), s.timers.Rotation)
	}
	r.swapCount, r.handoverCount, r.neediestCount, r.updated = 0, 0, 0, now
	jobSeconds, pieceCount := s.computeJobSeconds(s.parameters.UploadRate), float64(s.parameters.PackSize)/float64(s.parameters.PieceSize)
	neededSeconds := jobSeconds*float64(terms.MissingCount)/pieceCount + s.timers.Rotation.Seconds()
	isAtRisk := terms.TimeLeft > 0 && reserveDeadlineMargin*neededSeconds > terms.TimeLeft.Seconds()
	if !terms.IsOriginLost || isAtRisk || r.waitTime.Seconds() > maxWaitShare*jobSeconds {
		return
	}
	partnerCount := 0.0
	for _, partner := range s.partners {
		isDelivering := partner.canSwap && now.Sub(partner.lastDelivery) < s.timers.Stall
		if isDelivering && partner.isOutlasting {
			r.handoverCount = handoverFactor * terms.EndangeredCount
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
	if s.reserve.handoverCount > 0 {
		if partner.isOutlasting {
			return missingCount
		}
		return max(missingCount-s.reserve.handoverCount, 0)
	}
	if float64(max(missingCount, partner.missingCount)) > needyShare*float64(s.reserve.neediestCount) {
		return missingCount
	}
	return max(missingCount-s.reserve.swapCount, 0)
}
