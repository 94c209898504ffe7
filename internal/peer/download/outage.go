package download

import (
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

// minRetainedInterval keeps the announcements of retained pieces below maxSnapshotsPerSecond.
const minRetainedInterval = 250 * time.Millisecond

// outage is the state of a member that has lost every origin.
type outage struct {
	// announcement has the retained pieces as of updateTime, and outlastingAnnouncement, unless nil, replaces it
	// for the partners that outlast this member. Both are replaced and never modified.
	announcement, outlastingAnnouncement []byte
	updateTime                           time.Time
}

// planOutage updates the retained pieces, and the swaps that the member keeps for slower partners.
func (s *swarm) planOutage(now time.Time) {
	terms := partners.ReserveTerms{IsOriginLost: s.isOriginLost, MissingCount: s.picker.MissingCount(), TimeLeft: s.GetHeader().Deadline.Sub(now)}
	if !s.isOriginLost {
		s.outage = outage{}
	} else if terms.EndangeredCount = s.picker.CountEndangered(); now.Sub(s.outage.updateTime) >= max(s.partnerSet.Timers().Starvation, minRetainedInterval) {
		s.outage = outage{encodeRetainedPieces(s.picker.ListRetainedPieces()), encodeRetainedPieces(s.picker.ListOutlastingPieces()), now}
	}
	s.partnerSet.UpdateReserve(now, terms)
}

// encodeRetainedPieces returns nil if pieces is nil.
func encodeRetainedPieces(pieces *bitmap.Bitmap) []byte {
	if pieces == nil {
		return nil
	}
	return appendBitmap(wire.AppendUvarints(nil, 2*uint64(pieces.Len())+retainedPieces), pieces)
}

// getRetainedAnnouncement returns nil while an origin answers.
func (p *partner) getRetainedAnnouncement() []byte {
	if s := p.swarm; s.outage.outlastingAnnouncement != nil && p.holdings != nil && s.picker.IsOutlastedBy(p.holdings) {
		return s.outage.outlastingAnnouncement
	}
	return p.swarm.outage.announcement
}

func (p *partner) applyRetainedPieces(cursor *wire.Cursor) error {
	if !p.allowSnapshot() {
		return errSnapshotRate
	}
	pieces, err := readBitmap(cursor, p.swarm.picker.Held().Len())
	p.holdings.SetRetainedPieces(pieces)
	return err
}
