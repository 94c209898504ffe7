package download

import (
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/protocol/wire"
)

// minRetainedInterval keeps the announcements of retained pieces below maxSnapshotsPerSecond.
const minRetainedInterval = 250 * time.Millisecond

// outage is the state of a member that has lost every origin.
type outage struct {
	// announcement has the retained pieces as of updateTime. It is replaced and never modified.
	announcement []byte
	updateTime   time.Time
}

// planOutage updates the retained pieces, and the swaps that the member keeps for slower partners.
func (s *swarm) planOutage(now time.Time) {
	terms := partners.ReserveTerms{IsOriginLost: s.isOriginLost, MissingCount: s.picker.MissingCount(), TimeLeft: s.GetHeader().Deadline.Sub(now)}
	if !s.isOriginLost {
		s.outage = outage{}
	} else if terms.EndangeredCount = s.picker.CountEndangered(); now.Sub(s.outage.updateTime) >= max(s.partnerSet.Timers().Starvation, minRetainedInterval) {
		marker := wire.AppendUvarints(nil, 2*uint64(s.picker.Held().Len())+retainedPieces)
		s.outage = outage{appendBitmap(marker, s.picker.ListRetainedPieces()), now}
	}
	s.partnerSet.UpdateReserve(now, terms)
}

func (p *partner) applyRetainedPieces(cursor *wire.Cursor) error {
	if !p.allowSnapshot() {
		return errSnapshotRate
	}
	pieces, err := readBitmap(cursor, p.swarm.picker.Held().Len())
	p.holdings.SetRetainedPieces(pieces)
	return err
}
