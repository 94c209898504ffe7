package download

import (
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Swarm describes who can reach whom. Its methods must not call the Download.
type Swarm interface {
	// ReservedShare returns the share of the upload to keep for restricted members.
	ReservedShare(content wire.ContentID) float64
	Reachability(partner identity.MemberID) wire.Reachability
}

// updateReservation requires d.mutex.
func (d *Download) updateReservation(now time.Time) {
	for p := range d.partners {
		p.record.SetReachability(d.config.Swarm.Reachability(p.member))
	}
	header := &d.config.Header
	d.partnerSet.UpdateReservation(now, partners.ReservationTerms{
		Share:        d.config.Swarm.ReservedShare(d.Terms().Content),
		PackSize:     header.TotalSize,
		MissingBytes: header.TotalSize - d.countHeldBytes(),
		DownloadRate: d.heldRate.readRate(now, d.partnerSet.Timers().Rotation),
		TimeLeft:     header.Deadline.Sub(now),
	})
}
