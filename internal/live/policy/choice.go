package policy

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/bitmap"
)

// candidateCount is the number of pieces whose rarity one choice compares.
const candidateCount = 3

// Pick reserves the piece to take in the next swap with the partner. isAnswering
// reports that the partner has proposed the swap, and openCount is the number of
// pieces already requested from it.
func (l *Partner) Pick(isAnswering bool, openCount int) (live.Piece, bool) {
	p := l.picker
	if !l.hasCapacity(isAnswering, openCount) || !isAnswering && !l.hasRequest && !p.isBatchDue(l.newestSequence) {
		return live.Piece{}, false
	}
	holding, excluded := p.chooseChunk(l.received, isAnswering)
	if excluded == nil || !isAnswering && !p.hasPieceFor(l.received) {
		return live.Piece{}, false
	}
	piece := live.Piece{Sequence: holding.Sequence, Index: p.chooseRarePiece(holding, excluded)}
	p.addReservation(piece, l)
	p.backlogCount++
	l.hasRequest = true
	return piece, true
}

// hasCapacity has higher limits for answers. With equal limits, viewers whose own
// proposals are pending would decline each other.
func (l *Partner) hasCapacity(isAnswering bool, openCount int) bool {
	p := l.picker
	openLimit, pendingLimit, backlogLimit := batchSize, p.parameters.MaxPendingCount, p.parameters.MaxBacklogCount
	pendingLimit += int(time.Duration(pendingLimit) * p.latency / p.parameters.OverdueTimeout)
	if isAnswering {
		openLimit, pendingLimit, backlogLimit = openLimit+1, 2*pendingLimit, 2*backlogLimit
	}
	if !l.hasDelivered {
		openLimit = 1
	}
	return l.received != nil && l.overdueCount == 0 && openCount < openLimit &&
		p.pendingCount < pendingLimit && p.backlogCount < backlogLimit
}

// isBatchDue reports whether the viewer may start to propose to a partner whose newest
// chunk is newestSequence. It waits until the quotas allow batchSize more pieces,
// except for the first and the last pieces of a chunk.
func (p *Picker) isBatchDue(newestSequence uint64) bool {
	if !p.IsActive() || newestSequence > p.chunks[0].Sequence {
		return true
	}
	missingCount := 0
	for _, chunk := range p.chunks {
		if chunk.proposalQuota == chunk.DataPieceCount && chunk.countExpected() < chunk.DataPieceCount {
			return true
		}
		missingCount += max(0, chunk.proposalQuota-chunk.countExpected())
	}
	return missingCount >= batchSize
}

// chunkPriority orders the chunks that a partner offers. Ties go to the newest: other
// viewers already hold the oldest chunk, so its pieces cannot be swapped again.
type chunkPriority int

const (
	priorityUnneeded chunkPriority = iota
	priorityAnswerSlack
	priorityUnderQuota
	priorityNearlyDecoded
	// priorityPayment is that of a young chunk of which the viewer has too few pieces. Partners
	// that have decoded the older chunks accept nothing else in return for those.
	priorityPayment
	// basePriorityOffset ranks a needed chunk of the base above those of other renditions.
	basePriorityOffset = priorityPayment - priorityAnswerSlack
)

// chooseChunk returns the best of the offered holdings and the viewer's excluded
// pieces of that chunk, which are nil if no holding is useful.
func (p *Picker) chooseChunk(offer *Announcement, isAnswering bool) (best Holding, bestExcluded *bitmap.Bitmap) {
	bestPriority, lagCount := priorityAnswerSlack, 0
	if isAnswering {
		bestPriority, lagCount = priorityUnneeded, p.countLag(offer)
	}
	for _, holding := range offer.Holdings {
		priority, excluded := p.rankChunk(holding, lagCount)
		if priority >= priorityUnderQuota && p.parameters.findRendition(holding.Sequence) == 0 {
			priority += basePriorityOffset
		}
		if priority > bestPriority && countEligible(holding.Pieces, excluded) > 0 {
			best, bestExcluded, bestPriority = holding, excluded, priority
		}
	}
	return best, bestExcluded
}

// countLag returns the number of pieces by which a viewer is below the quotas.
func (p *Picker) countLag(viewer *Announcement) (count int) {
	for _, chunk := range p.chunks {
		if viewer.includes(chunk.Sequence, chunk.Rendition) {
			count += max(0, chunk.proposalQuota-viewer.countPieces(chunk.Sequence))
		}
	}
	return count
}

// computeAnswerLimit returns the holdings up to which a viewer answers a partner that lags by lagCount. A
// viewer can make only k swaps for each chunk, and this gives them to the partners without alternatives.
func (c *chunkState) computeAnswerLimit(lagCount int) int {
	if c.answerQuota == 0 {
		return 0
	}
	return min(c.answerQuota+min(lagCount, int(maxLagSlackShare*float64(c.DataPieceCount))), c.DataPieceCount)
}

func (p *Picker) rankChunk(holding Holding, lagCount int) (priority chunkPriority, excluded *bitmap.Bitmap) {
	chunk := p.findChunk(holding.Sequence)
	if chunk == nil {
		return p.rankUnknownChunk(holding)
	}
	switch expectedCount := chunk.countExpected(); {
	case expectedCount >= chunk.computeAnswerLimit(lagCount):
		return priorityUnneeded, nil
	case expectedCount >= chunk.proposalQuota:
		return priorityAnswerSlack, chunk.excluded
	case chunk.proposalQuota < chunk.DataPieceCount && 2*expectedCount < chunk.proposalQuota:
		return priorityPayment, chunk.excluded
	case chunk.proposalQuota == chunk.DataPieceCount && 4*expectedCount >= 3*chunk.DataPieceCount && !chunk.IsPadding:
		return priorityNearlyDecoded, chunk.excluded
	default:
		return priorityUnderQuota, chunk.excluded
	}
}

// rankUnknownChunk allows a few requests for a chunk whose header will arrive
// with its first piece.
func (p *Picker) rankUnknownChunk(holding Holding) (priority chunkPriority, excluded *bitmap.Bitmap) {
	if !p.isSubscribed(holding.Sequence) {
		return priorityUnneeded, nil
	}
	excluded = bitmap.New(holding.Pieces.Len())
	pendingCount := 0
	for _, reservation := range p.reservations {
		if reservation.piece.Sequence == holding.Sequence && reservation.piece.Index < excluded.Len() {
			excluded.Set(reservation.piece.Index)
			if !reservation.isOverdue {
				pendingCount++
			}
		}
	}
	if pendingCount >= 2*minQuota {
		return priorityUnneeded, nil
	}
	if !p.IsActive() || holding.Sequence > p.chunks[0].Sequence {
		return priorityPayment, excluded
	}
	return priorityUnderQuota, excluded
}

// chooseRarePiece returns, of a few random candidates, the one that fewest partners
// hold. The pieces that were seeded first are common, so no partner would request them.
func (p *Picker) chooseRarePiece(offer Holding, excluded *bitmap.Bitmap) int {
	var candidates, holderCounts [candidateCount]int
	for index := range candidates {
		candidates[index] = chooseEligible(p.random, offer.Pieces, excluded)
	}
	for _, partner := range p.partners {
		pieces := partner.received.findPieces(offer.Sequence)
		for index, candidate := range candidates {
			if pieces != nil && pieces.Has(candidate) {
				holderCounts[index]++
			}
		}
	}
	return candidates[slices.Index(holderCounts[:], slices.Min(holderCounts[:]))]
}

// hasPieceFor reports whether the viewer holds a piece that the partner would accept.
func (p *Picker) hasPieceFor(partner *Announcement) bool {
	lagCount := p.countLag(p.describeHoldings())
	for _, chunk := range p.chunks {
		pieces := partner.findPieces(chunk.Sequence)
		if pieces == nil && chunk.answerQuota > 0 && partner.includes(chunk.Sequence, chunk.Rendition) {
			return true
		}
		if pieces != nil && pieces.Count() < chunk.computeAnswerLimit(lagCount) && countEligible(chunk.held, pieces) > 0 {
			return true
		}
	}
	return false
}

// countEligible returns the size of offered minus excluded, or zero if a partner
// has misstated the length.
func countEligible(offered, excluded *bitmap.Bitmap) (count int) {
	if offered.Len() != excluded.Len() {
		return 0
	}
	claimedWords := excluded.Words()
	for index, word := range offered.Words() {
		count += bits.OnesCount64(word &^ claimedWords[index])
	}
	return count
}

// chooseEligible returns a uniformly random member of offered minus excluded,
// which must not be empty.
func chooseEligible(random *rand.Rand, offered, excluded *bitmap.Bitmap) int {
	rank := random.IntN(countEligible(offered, excluded))
	for wordIndex := 0; ; wordIndex++ {
		word := offered.Words()[wordIndex] &^ excluded.Words()[wordIndex]
		if count := bits.OnesCount64(word); rank >= count {
			rank -= count
			continue
		}
		for range rank {
			word &= word - 1
		}
		return wordIndex*bitmap.WordBits + bits.TrailingZeros64(word)
	}
}
