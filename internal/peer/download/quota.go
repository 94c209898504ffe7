package download

import (
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Topology describes who can reach whom. Its methods must not call the Download.
type Topology interface {
	// GetQuota returns the upload to keep for restricted members.
	GetQuota(content wire.ContentID) wire.UploadQuota
	Reachability(partner identity.MemberID) wire.Reachability
	// IsSymmetric reports whether this member is behind a symmetric NAT.
	IsSymmetric() bool
	// GetRoundTrip returns the round-trip time to the coordinator, or zero if it is unknown.
	GetRoundTrip() time.Duration
	// HasScarcePath reports whether the connection to partner is hard to replace for one of its ends.
	HasScarcePath(partner identity.MemberID) bool
}

func (s *swarm) updateQuota(now time.Time) {
	header, quota := s.GetHeader(), s.config.Topology.GetQuota(s.Info().Content)
	for _, p := range s.partners {
		p.record.SetReachability(s.config.Topology.Reachability(p.stats.Member))
		if p.holdings != nil {
			p.record.SetProgress(int(wire.FullProgress * int64(p.holdings.Count()) / int64(header.PieceCount())))
		}
	}
	s.partnerSet.UpdateQuota(now, partners.QuotaTerms{
		Share:        float64(quota.Percent) / 100,
		MinProgress:  int(quota.MinProgress),
		PackSize:     header.TotalSize,
		MissingBytes: s.missingBytes,
		DownloadRate: s.readDownloadRate(now),
		TimeLeft:     header.Deadline.Sub(now),
	})
}
