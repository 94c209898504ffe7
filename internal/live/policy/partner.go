package policy

import (
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
)

// Announcement is an immutable statement of what a viewer holds.
type Announcement struct {
	Subscription
	// Holdings is ordered newest first.
	Holdings []Holding
}

// Holding is the set of pieces held of one chunk.
type Holding struct {
	Sequence uint64
	Pieces   *bitmap.Bitmap
}

// findPieces returns nil if a, which may be nil, lists no piece of the chunk.
func (a *Announcement) findPieces(sequence uint64) *bitmap.Bitmap {
	if a == nil {
		return nil
	}
	for _, holding := range a.Holdings {
		if holding.Sequence == sequence {
			return holding.Pieces
		}
	}
	return nil
}

func (a *Announcement) countPieces(sequence uint64) int {
	if pieces := a.findPieces(sequence); pieces != nil {
		return pieces.Count()
	}
	return 0
}

// Partner is a Picker's state for one partner.
type Partner struct {
	picker         *Picker
	received, sent *Announcement
	newestSequence uint64 // of the chunks in received that the viewer takes
	sentAt         time.Duration
	lastDeliveryAt time.Duration
	overdueCount   int

	isTrusted    bool // counted in Picker.trustedCount
	hasDelivered bool
	hasRequest   bool // a piece was picked since the last call of Announce
	isRemoved    bool
}

// entryPartnerShare is the part of its target that a viewer of a large audience seeks in the pre-roll. Later viewers will
// connect to it, and each introduction costs budget (journal/viewer-admission.md).
const entryPartnerShare = 0.625

// CountFreeSlots returns the number of further partners to connect to now. The rate is
// limited, because a handshake costs as much CPU time as several swaps, and half of
// the partners connect inbound.
func (p *Picker) CountFreeSlots() int {
	if !p.IsActive() {
		return 0
	}
	targetCount := p.parameters.TargetPartnerCount
	if p.now < p.fullTargetAt {
		targetCount = int(entryPartnerShare * float64(targetCount))
	}
	return max(0, min(targetCount-p.trustedCount, int(p.dialLimiter.TokensAt(p.getTime()))))
}

// ComputeStallTimeout grows with the latency of all swaps. If they are all slow, the
// viewer itself is overloaded, and replacing its partners would add to the load.
func (p *Picker) ComputeStallTimeout() time.Duration {
	const latencyFactor = 4
	return min(p.parameters.StallTimeout+latencyFactor*p.latency, p.parameters.Deadline)
}

// FindOldestOffered returns the lowest chunk that is traded, or that a partner may still request from an announcement.
// One whose clock has paused does so after the expiry, and its request can cross one of this viewer and so become a swap.
func (p *Picker) FindOldestOffered() uint64 {
	oldest := p.OldestSequence()
	for _, partner := range p.partners {
		if sent := partner.sent; sent != nil && len(sent.Holdings) > 0 && p.now-partner.sentAt < 2*p.parameters.Deadline {
			oldest = min(oldest, sent.Holdings[len(sent.Holdings)-1].Sequence)
		}
	}
	return oldest
}

// CanSparePartners reports whether the partners have supplied every chunk for a whole Deadline, and the uplink has room for a pack beside the stream.
func (p *Picker) CanSparePartners() bool {
	const minUplinkFactor = 3 // With 2, a simulated audience still missed a segment.
	hasUplinkRoom := p.choice.uploadRate == 0 || p.choice.uploadRate >= minUplinkFactor*p.parameters.Renditions[p.choice.Rendition].UploadRate
	return hasUplinkRoom && p.now-p.lastShortageAt > p.parameters.Deadline
}

// PartnerCount returns the number of partners.
func (p *Picker) PartnerCount() int { return len(p.partners) }

// AddPartner returns nil if the viewer has nothing to trade or no free slot.
func (p *Picker) AddPartner(isInbound bool) *Partner {
	if !p.IsActive() || isInbound && len(p.partners) >= p.parameters.MaxPartnerCount {
		return nil
	}
	partner := &Partner{picker: p, lastDeliveryAt: p.now}
	p.partners = append(p.partners, partner)
	if !isInbound {
		partner.markTrusted()
		p.dialLimiter.ReserveN(p.getTime(), 1)
	}
	return partner
}

// Remove frees the partner's slot. Its reservations stay until they are released.
func (l *Partner) Remove() {
	l.isRemoved = true
	l.picker.partners = slices.DeleteFunc(l.picker.partners, func(partner *Partner) bool { return partner == l })
	if l.isTrusted {
		l.picker.trustedCount--
	}
}

// ShouldRetire reports whether to end the session. It selects one partner per
// OverdueTimeout: an idle one, or one without the viewer's rendition, if there are
// TargetPartnerCount, or any if there are far more.
// Otherwise early viewers would have no free slot, and new ones could join only each other.
func (l *Partner) ShouldRetire() bool {
	p, targetCount := l.picker, l.picker.parameters.TargetPartnerCount
	isIdle := p.now-l.lastDeliveryAt >= p.parameters.IdleTimeout
	if !p.IsActive() {
		return isIdle
	}
	isReplaceable := isIdle || !l.sharesRendition() && p.lacksRenditionPartners()
	isUnneeded := isReplaceable && len(p.partners) >= targetCount || l.isTrusted && p.trustedCount > targetCount*5/4
	if !isUnneeded || p.now-p.lastRetiredAt < p.parameters.OverdueTimeout {
		return false
	}
	p.lastRetiredAt = p.now
	return true
}

// ApplyAnnouncement replaces what the partner is known to hold.
func (l *Partner) ApplyAnnouncement(announcement *Announcement) {
	l.received = announcement
	for _, holding := range announcement.Holdings {
		if l.picker.isSubscribed(holding.Sequence) {
			l.newestSequence = holding.Sequence
			break
		}
	}
}

func (p *Picker) isSubscribed(sequence uint64) bool {
	return p.choice.includes(sequence, p.parameters.findRendition(sequence))
}

// Announce returns the announcement to send now, or nil. One accompanies each
// request, so that the partner can choose a piece in return. Any other wakes the
// partner, so it is sent only if hasNewOffer is true.
func (l *Partner) Announce() *Announcement {
	p, hasRequest := l.picker, l.hasRequest
	l.hasRequest = false
	if l.sent != nil {
		isDue := hasRequest || p.now-l.sentAt >= p.parameters.AnnounceInterval && l.hasNewOffer()
		if l.sent == p.announcement || !isDue {
			return nil
		}
	}
	l.sent, l.sentAt = p.describeHoldings(), p.now
	return l.sent
}

func (l *Partner) recordDelivery() {
	l.lastDeliveryAt, l.hasDelivered = l.picker.now, true
	l.markTrusted()
}

func (l *Partner) markTrusted() {
	if !l.isTrusted && !l.isRemoved {
		l.isTrusted = true
		l.picker.trustedCount++
	}
}

// hasNewOffer reports whether the holdings of a chunk have doubled since they were
// announced, and exceed twice the partner's. Any k of 2k pieces will do, so an older
// announcement offers enough, and the viewer can itself propose to a partner with more.
func (l *Partner) hasNewOffer() bool {
	return slices.ContainsFunc(l.picker.chunks, func(chunk *chunkState) bool {
		heldCount := chunk.held.Count()
		return heldCount >= 2*l.sent.countPieces(chunk.Sequence) && heldCount > 2*l.received.countPieces(chunk.Sequence)
	})
}

func (p *Picker) describeHoldings() *Announcement {
	if p.announcement == nil {
		holdings := make([]Holding, len(p.chunks))
		for index, chunk := range p.chunks {
			if chunk.snapshot == nil {
				chunk.snapshot = chunk.held.Clone()
			}
			holdings[index] = Holding{chunk.Sequence, chunk.snapshot}
		}
		p.announcement = &Announcement{Subscription: p.choice.Subscription, Holdings: holdings}
	}
	return p.announcement
}

// HasCompletePartner reports whether a partner has announced all of a chunk that the viewer still lacks.
func (p *Picker) HasCompletePartner() bool {
	return slices.ContainsFunc(p.chunks, func(chunk *chunkState) bool {
		isComplete := func(partner *Partner) bool {
			return partner.received.countPieces(chunk.Sequence) >= chunk.DataPieceCount
		}
		return chunk.held.Count() < chunk.DataPieceCount && slices.ContainsFunc(p.partners, isComplete)
	})
}
