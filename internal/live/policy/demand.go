package policy

import (
	"pollen/internal/live"
	"pollen/internal/protocol/bitmap"
)

// Demand is what a viewer asks of the origin. The zero value asks for nothing.
type Demand struct {
	// Count is the number of pieces.
	Count int
	// Sequence is the chunk to complete, or zero for a piece of the newest chunk,
	// with which the viewer can start to trade.
	Sequence uint64
	// Excluded lists the pieces of chunk Sequence that the viewer holds or has requested.
	Excluded *bitmap.Bitmap
	// Rendition is the one whose seeds the viewer takes beside those of the base.
	Rendition int
}

// PollDemand returns the demand to send now, if it has changed or is due to be
// repeated.
func (p *Picker) PollDemand() (Demand, bool) {
	demand := p.computeDemand()
	demand.Rendition = p.choice.Rendition
	if demand.Count > 0 || p.lacksRenditionPartners() {
		p.lastShortageAt = p.now
	}
	repeatInterval := 2 * p.parameters.ChunkDuration
	if demand.Sequence != 0 {
		repeatInterval = p.parameters.OverdueTimeout * 3 / 4
	} else if !p.hasReceivedPiece {
		// It may be queued at the origin for minutes, and messages from all that wait would take the budget that admits them.
		repeatInterval = live.MaxProbeInterval
	}
	isUnchanged := demand.Rendition == p.demand.Rendition && demand.Sequence == p.demand.Sequence && (demand.Count == 0) == (p.demand.Count == 0)
	if isUnchanged && (demand.Count == 0 || p.now-p.demandAt < repeatInterval) {
		return Demand{}, false
	}
	if demand.Excluded != nil {
		demand.Excluded = demand.Excluded.Clone()
	}
	p.demand, p.demandAt = demand, p.now
	return demand, true
}

// ForgetDemand records that the origin no longer knows the last demand.
func (p *Picker) ForgetDemand() { p.demand = Demand{} }

func (p *Picker) computeDemand() Demand {
	if !p.IsActive() {
		return Demand{Count: 1}
	}
	newest := p.chunks[0]
	isBehind := !newest.IsLast && p.now-newest.Published > p.parameters.ChunkDuration
	var rescue Demand
	for _, chunk := range p.chunks {
		// Pending requests do not count here, because they may yet be declined.
		missingCount := chunk.proposalQuota - chunk.held.Count()
		isDue := missingCount > 0 && chunk.proposalQuota == chunk.DataPieceCount && !chunk.IsPadding && p.now-chunk.Published >= p.parameters.RescueAge
		if isDue && (chunk.Rendition == 0 || !chunk.isBehind()) {
			rescue = Demand{Count: missingCount, Sequence: chunk.Sequence, Excluded: chunk.excluded}
		}
		if isDue && chunk.Rendition == 0 {
			break
		}
		isBehind = isBehind || missingCount > 0 && !chunk.IsLast
	}
	if rescue.Count == 0 && isBehind && p.now-p.lastRecentPieceAt >= p.parameters.StarvationTimeout {
		return Demand{Count: 1}
	}
	return rescue
}
