package partners

import (
	"math"
	"time"

	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
)

// A member can make only as many swaps as it lacks pieces. Without an origin, a piece that leaves with it is lost,
// and whoever is behind when the others have completed stays incomplete. So a member that has lost every
// origin keeps a reserve of its last swaps for both cases (journal/lost-origin.md).
const (
	// Several of the partners that it leaves behind can request one piece at once, so each that none of them holds takes swapsPerLeavingPiece.
	swapsPerLeavingPiece = 2

	// A partner that lacks over maxNeedShare of the pack cannot catch up.
	maxNeedShare = 0.3
	// The member keeps its part of what the neediest other partner lacks, and at most maxNeedyReserveShare of the pack.
	maxNeedyReserveShare = 0.1
	// A pair may use that part if one of the two lacks over needyShare of what the neediest partner lacks.
	needyShare = 0.9

	// A member waits for at most maxWaitShare of the time that its uplink needs for the pack.
	maxWaitShare = 1
	// reserveDeadlineMargin multiplies the time that the missing pieces need before it is compared with the deadline.
	reserveDeadlineMargin = 4
)

// ReserveTerms is what a member's reserve of swaps depends on.
type ReserveTerms struct {
	// IsOriginLost reports that no origin can supply the pack.
	IsOriginLost bool
	Held         *bitmap.Bitmap
	// MissingCount counts the pieces that are neither held, skipped nor reserved for a swap.
	MissingCount int
	// TimeLeft is the time until the deadline, and negative after it.
	TimeLeft time.Duration
}

// reserve is the state of UpdateReserve.
type reserve struct {
	// leavingPieces are held by none of the partners that the member leaves behind. It is nil unless they need all remaining swaps.
	leavingPieces *bitmap.Bitmap
	// leavingSwapCount is kept for those partners, and needySwapCount for the one that lacks neediestCount pieces.
	leavingSwapCount, needySwapCount, neediestCount int

	waitTime time.Duration
	updated  time.Time
}

// need is what a Set knows about a partner's pieces.
type need struct {
	pieces       []uint64
	missingCount int
	canSwap      bool
	isLeftBehind bool
}

// SetNeed records the Words of the partner's bitmap, how many pieces it lacks, and whether a swap with it is open or possible.
func (p *Partner) SetNeed(pieces []uint64, missingCount int, canSwap bool) {
	p.pieces, p.missingCount, p.canSwap = pieces, missingCount, canSwap
}

// UpdateReserve decides what CountAllowedSwaps and GetOffer return until the next call. A member never
// waits for partners that do not deliver, or at the risk of missing the deadline itself.
func (s *Set) UpdateReserve(now time.Time, terms ReserveTerms) {
	r := &s.reserve
	if terms.MissingCount > 0 && terms.MissingCount <= max(r.leavingSwapCount, r.needySwapCount) {
		r.waitTime += min(now.Sub(r.updated), s.timers.Rotation)
	}
	*r = reserve{waitTime: r.waitTime, updated: now}
	jobSeconds := s.computeJobSeconds(s.parameters.UploadRate)
	neededSeconds := jobSeconds*float64(terms.MissingCount)/float64(terms.Held.Len()) + s.timers.Rotation.Seconds()
	isAtRisk := terms.TimeLeft > 0 && reserveDeadlineMargin*neededSeconds > terms.TimeLeft.Seconds()
	if terms.IsOriginLost && !isAtRisk && r.waitTime.Seconds() <= maxWaitShare*jobSeconds {
		s.reserveForLeavingPieces(now, terms)
		s.reserveForNeediest(now, float64(terms.Held.Len()))
	}
}

func (s *Set) isDelivering(now time.Time, partner *Partner) bool {
	return partner.canSwap && now.Sub(partner.lastDelivery) < s.timers.Stall
}

func (s *Set) reserveForLeavingPieces(now time.Time, terms ReserveTerms) {
	pieceCount, hasRecipient := terms.Held.Len(), false
	var holders [][]uint64
	for _, partner := range s.partners {
		canCatchUp := float64(partner.missingCount) <= maxNeedShare*float64(pieceCount)
		partner.isLeftBehind = !canCatchUp && picker.IsLeaving(pieceCount-terms.MissingCount, pieceCount-partner.missingCount, pieceCount)
		if partner.isLeftBehind {
			holders, hasRecipient = append(holders, partner.pieces), hasRecipient || s.isDelivering(now, partner)
		}
	}
	if !hasRecipient {
		return
	}
	pieces := picker.FindUnheld(terms.Held, holders)
	if s.reserve.leavingSwapCount = swapsPerLeavingPiece * pieces.Count(); s.reserve.leavingSwapCount >= max(terms.MissingCount, 1) {
		s.reserve.leavingPieces = pieces
	}
}

func (s *Set) reserveForNeediest(now time.Time, pieceCount float64) {
	r, partnerCount := &s.reserve, 0.0
	for _, partner := range s.partners {
		if s.isDelivering(now, partner) && float64(partner.missingCount) <= maxNeedShare*pieceCount {
			partnerCount++
			r.neediestCount = max(r.neediestCount, partner.missingCount)
		}
	}
	r.needySwapCount = int(math.Ceil(min(float64(r.neediestCount)/max(partnerCount, 1), maxNeedyReserveShare*pieceCount)))
}

// CountAllowedSwaps returns how many more swaps with partner the reserve permits a member that lacks missingCount pieces.
func (s *Set) CountAllowedSwaps(partner *Partner, missingCount int) int {
	reservedCount := 0
	if !partner.isLeftBehind {
		reservedCount = s.reserve.leavingSwapCount
	}
	if float64(max(missingCount, partner.missingCount)) <= needyShare*float64(s.reserve.neediestCount) {
		reservedCount = max(reservedCount, s.reserve.needySwapCount)
	}
	return max(missingCount-reservedCount, 0)
}

// GetOffer returns the only pieces to announce to partner, or nil for all that are held. Nobody modifies the result.
func (s *Set) GetOffer(partner *Partner) *bitmap.Bitmap {
	if !partner.isLeftBehind {
		return nil
	}
	return s.reserve.leavingPieces
}
