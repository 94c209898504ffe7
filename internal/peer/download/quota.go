package download

import (
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Topology describes who can reach whom. Its methods must not call the Download.
type Topology interface {
	// QuotaShare returns the share of the upload to keep for restricted members.
	QuotaShare(content wire.ContentID) float64
	Reachability(partner identity.MemberID) wire.Reachability
}

// updateQuota requires d.mutex.
func (d *Download) updateQuota(now time.Time) {
	for p := range d.partners {
		p.record.SetReachability(d.config.Topology.Reachability(p.member))
	}
	header := &d.config.Header
	d.partnerSet.UpdateQuota(now, partners.QuotaTerms{
		Share:        d.config.Topology.QuotaShare(d.Terms().Content),
		PackSize:     header.TotalSize,
		MissingBytes: header.TotalSize - d.countHeldBytes(),
		DownloadRate: d.heldRate.readRate(now, d.partnerSet.Timers().Rotation),
		TimeLeft:     header.Deadline.Sub(now),
	})
}
