package policy

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
)

// liveCandidateCount is the number of pieces whose rarity one choice compares.
const liveCandidateCount = 3

// Pick reserves the piece to take in the next swap with the partner. isAnswering
// reports that the partner has proposed the swap, and openCount is the number of
// pieces already requested from it.
func (l *Partner) Pick(isAnswering bool, openCount int) (Piece, bool) {
	p := l.picker
	if !l.hasCapacity(isAnswering, openCount) || !isAnswering && !l.hasRequest && !p.isBatchDue(l.newestSequence) {
		return Piece{}, false
	}
	holding, claimed := p.chooseChunk(l.received, isAnswering)
	if claimed == nil || !isAnswering && !p.canPay(l.received) {
		return Piece{}, false
	}
	piece := Piece{holding.Sequence, p.chooseRarePiece(holding, claimed)}
	p.addReservation(piece, l)
	p.backlogCount++
	l.hasRequest = true
	return piece, true
}

// hasCapacity has higher limits for answers. With equal limits, viewers whose own
// proposals are pending would decline each other.
func (l *Partner) hasCapacity(isAnswering bool, openCount int) bool {
	p := l.picker
	openLimit, pendingLimit, backlogLimit := liveBatchSize, p.parameters.MaxPendingCount, p.parameters.MaxBacklogCount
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
// chunk is newestSequence. It waits until the quotas leave room for a whole batch,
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
	return missingCount >= liveBatchSize
}

// chunkPriority orders the chunks that a partner offers. Ties go to the newest,
// whose pieces the other viewers lack; the most urgent chunk buys nothing.
type chunkPriority int

const (
	priorityUnneeded chunkPriority = iota
	priorityAnswerSlack
	priorityUnderQuota
	priorityNearlyDecoded
)

// chooseChunk returns the best of the offered holdings and the viewer's claimed
// pieces of that chunk, which are nil if no holding is useful.
func (p *Picker) chooseChunk(offer *Announcement, isAnswering bool) (best Holding, bestClaimed *bitmap.Bitmap) {
	bestPriority := priorityAnswerSlack
	if isAnswering {
		bestPriority = priorityUnneeded
	}
	for _, holding := range offer.Holdings {
		priority, claimed := p.rankChunk(holding)
		if priority > bestPriority && countUnclaimed(holding.Pieces, claimed) > 0 {
			best, bestClaimed, bestPriority = holding, claimed, priority
		}
	}
	return best, bestClaimed
}

func (p *Picker) rankChunk(holding Holding) (priority chunkPriority, claimed *bitmap.Bitmap) {
	chunk := p.findChunk(holding.Sequence)
	if chunk == nil {
		return p.rankUnknownChunk(holding)
	}
	switch expectedCount := chunk.countExpected(); {
	case expectedCount >= chunk.answerQuota:
		return priorityUnneeded, nil
	case expectedCount >= chunk.proposalQuota:
		return priorityAnswerSlack, chunk.claimed
	case chunk.proposalQuota == chunk.DataPieceCount && 4*expectedCount >= 3*chunk.DataPieceCount && !chunk.IsPadding:
		return priorityNearlyDecoded, chunk.claimed
	default:
		return priorityUnderQuota, chunk.claimed
	}
}

// rankUnknownChunk allows a few requests for a chunk whose header will arrive
// with its first piece.
func (p *Picker) rankUnknownChunk(holding Holding) (priority chunkPriority, claimed *bitmap.Bitmap) {
	if holding.Sequence < p.firstSequence {
		return priorityUnneeded, nil
	}
	claimed = bitmap.New(holding.Pieces.Len())
	pendingCount := 0
	for _, reservation := range p.reservations {
		if reservation.piece.Sequence == holding.Sequence && reservation.piece.Index < claimed.Len() {
			claimed.Set(reservation.piece.Index)
			if !reservation.isOverdue {
				pendingCount++
			}
		}
	}
	if pendingCount >= 2*minQuota {
		return priorityUnneeded, nil
	}
	return priorityUnderQuota, claimed
}

// chooseRarePiece returns, of a few random candidates, the one that fewest partners
// hold. A viewer with only the pieces that were seeded first has nothing to pay with.
func (p *Picker) chooseRarePiece(offer Holding, claimed *bitmap.Bitmap) int {
	var candidates, holderCounts [liveCandidateCount]int
	for index := range candidates {
		candidates[index] = chooseUnclaimed(p.random, offer.Pieces, claimed)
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

// canPay reports whether the viewer holds a piece that the partner would accept.
func (p *Picker) canPay(partner *Announcement) bool {
	for _, chunk := range p.chunks {
		pieces := partner.findPieces(chunk.Sequence)
		if pieces == nil && chunk.answerQuota > 0 && chunk.Sequence >= partner.FirstSequence {
			return true
		}
		if pieces != nil && pieces.Count() < chunk.answerQuota && countUnclaimed(chunk.held, pieces) > 0 {
			return true
		}
	}
	return false
}

// countUnclaimed returns the size of offered minus claimed, or zero if a partner
// has misstated the length.
func countUnclaimed(offered, claimed *bitmap.Bitmap) (count int) {
	if offered.Len() != claimed.Len() {
		return 0
	}
	claimedWords := claimed.Words()
	for index, word := range offered.Words() {
		count += bits.OnesCount64(word &^ claimedWords[index])
	}
	return count
}

// chooseUnclaimed returns a uniformly random member of offered minus claimed,
// which must not be empty.
func chooseUnclaimed(random *rand.Rand, offered, claimed *bitmap.Bitmap) int {
	rank := random.IntN(countUnclaimed(offered, claimed))
	for wordIndex := 0; ; wordIndex++ {
		word := offered.Words()[wordIndex] &^ claimed.Words()[wordIndex]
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
