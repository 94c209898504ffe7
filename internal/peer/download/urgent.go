package download

import (
	"slices"
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/trade"
)

// A supplier is short of pieces to request if it needs fewer than minResaleCount beyond its open swaps.
const minResaleCount = 8

// urgency is what a round knows about the pieces that somebody waits for.
type urgency struct {
	pieces picker.PieceRange
	// spareCount is the number of open swaps for other pieces.
	spareCount int
	// hasWaitingPair reports that this member waits for a partner, or a partner for it.
	hasWaitingPair bool
	// shortSuppliers hold urgent pieces, for which this member has too little to give.
	shortSuppliers []*picker.Holdings
}

// planUrgentSwaps updates the urgent range and its suppliers for one round.
func (s *swarm) planUrgentSwaps(now time.Time) {
	s.picker.ChooseFirstGroup()
	s.urgency = urgency{pieces: s.picker.FindUrgentRange(), shortSuppliers: s.urgency.shortSuppliers[:0]}
	if s.planPlayback(now); !s.play.window.IsEmpty() {
		s.urgency.pieces = s.play.window
	}
	isLatencyBound := s.isLatencyBound()
	for _, p := range s.partners {
		p.urgentPieces = slices.DeleteFunc(p.urgentPieces, func(piece int) bool { return !s.picker.IsReserved(piece) })
		// Swaps finish in order, and a piece stays reserved until it is durable.
		p.urgentPieces = p.urgentPieces[max(len(p.urgentPieces)-p.stats.OpenCount, 0):]
		hasUrgentPiece := p.holdings != nil && s.picker.CountPickable(p.holdings, s.urgency.pieces) > 0
		// A player replaces a holder that needs nothing by one to which it can sell its pieces again.
		p.isSupplier = hasUrgentPiece && (p.canBePaid() || !s.play.isBufferLow()) || len(p.urgentPieces) > 0
		switch {
		case p.isSupplier:
			p.record.SetSupply(partners.Supplier, p.isPartnerWaiting)
		case p.holdings != nil:
			p.record.SetSupply(partners.NonSupplier, p.isPartnerWaiting)
		}
		p.isWaitedFor = p.isSupplier || isLatencyBound
		s.urgency.hasWaitingPair = s.urgency.hasWaitingPair || p.IsExpedited()
		s.urgency.spareCount += p.stats.OpenCount - len(p.urgentPieces)
		if hasUrgentPiece && p.holdings.NeededCount()-p.stats.OpenCount < minResaleCount {
			s.urgency.shortSuppliers = append(s.urgency.shortSuppliers, p.holdings)
		}
	}
	s.partnerSet.UpdateUrgency(now, partners.UrgencyTerms{
		IsMissing: !s.urgency.pieces.IsEmpty(), IsUnoffered: s.picker.HasUnoffered(s.urgency.pieces) || s.lacksHolders(),
		SpareCount: s.urgency.spareCount, Utilization: s.config.Uplink.Utilization(),
	})
}

// reservePiece returns an urgent piece if the partner has one, and otherwise another if the uplink has room for it.
func (p *partner) reservePiece() (piece int, ok bool) {
	s := p.swarm
	if !s.play.isBufferLow() {
		if piece, ok = s.picker.PickEndangered(p.holdings); ok {
			return piece, true
		}
	}
	if piece, ok = p.pickUrgentPiece(); ok {
		return piece, true
	}
	// A refusal would withhold from the partner what it waits for. Only a player that is about to stall goes before that.
	if (!p.isPartnerWaiting || s.play.isBufferLow()) && !s.partnerSet.MaySwapSpare(s.urgency.spareCount) {
		return 0, false
	}
	if len(s.urgency.shortSuppliers) > 0 {
		return s.picker.PickForResale(p.holdings, s.urgency.shortSuppliers)
	}
	if !s.play.rest.IsEmpty() {
		if piece, ok = s.picker.PickInRange(p.holdings, s.play.rest); ok {
			return piece, true
		}
	}
	if s.picker.MissingCount() < s.partnerSet.CountFinalPieces() && s.picker.HasOutlastingPartner() {
		return s.picker.PickRarest(p.holdings)
	}
	return s.picker.Pick(p.holdings)
}

// countSwap records that piece is requested from the partner.
func (p *partner) countSwap(piece int) {
	if p.swarm.urgency.pieces.Has(piece) {
		p.urgentPieces = append(p.urgentPieces, piece)
	} else {
		p.swarm.urgency.spareCount++
	}
}

// IsExpedited implements trade.ExpeditingPartner.
func (p *partner) IsExpedited() bool { return p.isWaitedFor && !p.isOvertaken() || p.isPartnerWaiting }

// IsSearching implements trade.SearchingPolicy.
func (s *swarm) IsSearching() bool { return s.partnerSet.IsSearching() }

// AddGuest implements trade.SearchingPolicy.
func (s *swarm) AddGuest(now time.Time, stats *trade.PartnerStats) trade.Partner {
	if !s.mayTradeWith(stats.Member) || !s.partnerSet.HasGuestRoom() {
		return nil
	}
	p := s.admitPartner(now, stats)
	p.record.MarkGuest()
	return p
}

var (
	_ trade.SearchingPolicy   = (*swarm)(nil)
	_ trade.ExpeditingPartner = (*partner)(nil)
)
