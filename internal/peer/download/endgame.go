package download

import (
	"cmp"
	"time"

	"pollen/internal/protocol/wire"
)

// A download ends when its slowest open swap does, so the last pieces are not
// requested from a partner if the others would deliver all of them sooner
// (journal/partners.md).
const (
	// assumedQueueLength is the number of pieces that a new partner is assumed to
	// send in the time that it takes to deliver one to this member.
	assumedQueueLength = 4
	// A late delivery takes the time of marginPieceCount pieces longer than the mean one.
	marginPieceCount = 4
)

// deliveryMeter measures how long a partner takes for each piece.
type deliveryMeter struct {
	// activeSeconds is the time for which the partner could have been delivering.
	// It starts at an estimate for one piece.
	activeSeconds float64
	updated       time.Time
}

func newDeliveryMeter(now time.Time, pieceSize int, advertisedRate float64) deliveryMeter {
	return deliveryMeter{assumedQueueLength * float64(pieceSize) / cmp.Or(advertisedRate, wire.AssumedUploadRate), now}
}

func (m *deliveryMeter) advanceTime(now time.Time, isActive bool) {
	if isActive {
		m.activeSeconds += now.Sub(m.updated).Seconds()
	}
	m.updated = now
}

func (p *partner) estimatePieceSeconds() float64 {
	return p.delivery.activeSeconds / (1 + float64(p.stats.ReceivedBytes)/float64(p.swarm.config.Header.PieceSize))
}

// wouldDelayCompletion reports whether the other partners can supply piece, which is reserved,
// and every missing piece before p delivers one beyond its openCount open swaps. It is false
// for the fastest partner while that has no open swap, so trading never stops. A partner that rejects requests,
// as one does that has reserved all of its own missing pieces, counts as no source.
func (p *partner) wouldDelayCompletion(piece, openCount int) bool {
	pieceSeconds := p.estimatePieceSeconds()
	deliverySeconds := float64(openCount+1+marginPieceCount) * pieceSeconds
	soonerCount, hasOtherSource := 0, false
	for _, other := range p.swarm.partners {
		otherSeconds := other.estimatePieceSeconds()
		if other == p || other.holdings == nil || other.stats.IsRejecting || openCount == 0 && otherSeconds >= pieceSeconds {
			continue
		}
		swapCount := int(min(deliverySeconds/otherSeconds-marginPieceCount, float64(other.holdings.NeededCount()))) - other.stats.OpenCount
		if swapCount <= 0 {
			continue
		}
		pickableCount := other.holdings.PickableCount()
		if other.holdings.Has(piece) {
			pickableCount, hasOtherSource = pickableCount+1, true
		}
		soonerCount += min(swapCount, pickableCount)
	}
	return hasOtherSource && soonerCount > p.swarm.picker.MissingCount()
}
