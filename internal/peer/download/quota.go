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
	// IsSymmetric reports whether this member is behind a symmetric NAT.
	IsSymmetric() bool
	// HasScarcePath reports whether the connection to partner is hard to replace for one of its ends.
	HasScarcePath(partner identity.MemberID) bool
}

func (s *swarm) updateQuota(now time.Time) {
	for _, p := range s.partners {
		p.record.SetReachability(s.config.Topology.Reachability(p.stats.Member))
	}
	header := &s.config.Header
	s.partnerSet.UpdateQuota(now, partners.QuotaTerms{
		Share:        s.config.Topology.QuotaShare(s.Info().Content),
		PackSize:     header.TotalSize,
		MissingBytes: s.missingBytes,
		DownloadRate: s.readDownloadRate(now),
		TimeLeft:     header.Deadline.Sub(now),
	})
}
