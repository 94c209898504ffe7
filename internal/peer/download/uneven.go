package download

import (
	"slices"
	"time"

	"pollen/internal/peer/trade"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

const (
	// maxUnevenPartnerCount bounds the sessions in which an uneven swap is yet to be agreed, or a recipient's piece to be sent.
	maxUnevenPartnerCount = 16
	// offerSampleSize is the number of pieces that a recipient announces. Its whole
	// bitmap would add up to a tenth to the upload that it is short of.
	offerSampleSize = 32
)

// unevenPartner is the swarm's record of a session for one uneven swap. It is not
// in swarm.partners or swarm.partnerSet, so it takes no slot and gets one announcement.
type unevenPartner struct {
	partner
	deadline  time.Time
	hasPicked bool
	// withdrawnCount is the swarm's at admission. After a change, the announcement may name a piece that is gone.
	withdrawnCount int
}

// AddUnevenPartner implements trade.UnevenPolicy.
func (s *swarm) AddUnevenPartner(now time.Time, stats *trade.PartnerStats) trade.Partner {
	if !s.mayTradeWith(stats.Member) || s.storeStatus.IsImporting || len(s.unevenPartners) >= maxUnevenPartnerCount {
		return nil
	}
	p := &unevenPartner{partner: partner{swarm: s, stats: stats}, deadline: now.Add(s.partnerSet.Timers().Stall), withdrawnCount: s.withdrawnCount}
	if !stats.IsInbound {
		p.announcement = newSnapshot(s.picker.Held())
	}
	s.unevenPartners = append(s.unevenPartners, p)
	return p
}

// Announce implements trade.Partner.
func (p *unevenPartner) Announce() (data []byte) {
	data, p.announcement = p.announcement.data, announcement{}
	return data
}

// ApplyAnnouncement implements trade.Partner. A recipient answers the first with pieces that the donor lacks.
func (p *unevenPartner) ApplyAnnouncement(data []byte) error {
	isFirst := p.holdings == nil
	err := p.partner.ApplyAnnouncement(data)
	if err == nil && isFirst && p.stats.IsInbound {
		p.announcement = newSnapshot(p.sampleNeededPieces())
	}
	return err
}

// sampleNeededPieces returns the first offerSampleSize held pieces that the partner lacks, from a random index on.
func (p *unevenPartner) sampleNeededPieces() *bitmap.Bitmap {
	held := p.swarm.picker.Held()
	sample, piece := bitmap.New(held.Len()), p.swarm.config.Random.IntN(held.Len())
	for sample.Count() < min(offerSampleSize, p.holdings.NeededCount()) {
		if piece = held.FindNext(piece); !p.holdings.Has(piece) {
			sample.Set(piece)
		}
	}
	return sample
}

// Pick implements trade.Partner.
func (p *unevenPartner) Pick(time.Time, bool) (wire.PieceID, bool) {
	if p.holdings == nil || p.swarm.store.IsBacklogFull() {
		return 0, false
	}
	piece, ok := p.swarm.picker.Pick(p.holdings)
	if ok && p.hasPicked {
		p.swarm.grantedPieces[piece] = true
	}
	p.hasPicked = true
	return wire.PieceID(piece), ok
}

// ShouldDrain implements trade.Partner.
func (p *unevenPartner) ShouldDrain(now time.Time) bool {
	if p.hasPicked {
		return p.stats.UnsentCount == 0
	}
	return !p.swarm.mayTradeWith(p.stats.Member) || p.withdrawnCount != p.swarm.withdrawnCount || now.After(p.deadline)
}

// Remove implements trade.Partner.
func (p *unevenPartner) Remove() {
	p.swarm.unevenPartners = slices.DeleteFunc(p.swarm.unevenPartners, func(other *unevenPartner) bool { return other == p })
	if p.holdings != nil {
		p.swarm.picker.RemovePartner(p.holdings)
	}
}
