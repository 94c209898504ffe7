package discovery

import (
	"context"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// ReportDeliveries sends the coordinator the results of takeDeliveries for the pack of header, until ctx is
// done. It discards them while the member has no coordinator, because a late report would overstate the
// partners' rates. Near the deadline it also sends empty reports, which ask for the member's contribution.
func (s *Service) ReportDeliveries(ctx context.Context, header *manifest.Header, takeDeliveries func(wire.ContentID) []wire.Delivery) {
	content := wire.ContentID(header.ContentID())
	for wait.Sleep(ctx, uneven.ComputeDeliveryInterval(header)) {
		deliveries, current := takeDeliveries(content), s.getSession()
		if current != nil && (len(deliveries) > 0 || s.isDeadlineNear(content)) {
			_ = current.conn.Send(&wire.DeliveryReport{Content: content, Deliveries: deliveries}) // A failure ends the session.
		}
	}
}

func (s *Service) isDeadlineNear(content wire.ContentID) bool {
	current := s.documents.Snapshot().Catalog
	if current == nil {
		return false
	}
	pack, isCurrent := current.FindContent(uint64(content))
	return isCurrent && grants.IsDeadlineNear(time.Now(), pack.Manifest.Published, pack.Manifest.Deadline)
}

// acceptContribution keeps the highest ticket, because a coordinator knows only the reports that have reached it.
func (s *Service) acceptContribution(ticket *wire.ContributionTicket) {
	if ticket.ByteCount > s.ContributionTicket().ByteCount {
		s.contribution.Store(ticket)
	}
}

// ContributionTicket returns the highest one that this process has received, or the zero value.
func (s *Service) ContributionTicket() wire.ContributionTicket {
	if ticket := s.contribution.Load(); ticket != nil {
		return *ticket
	}
	return wire.ContributionTicket{}
}

// ShortfallTicket returns the latest one of the present session, or the zero value.
func (s *Service) ShortfallTicket() wire.ShortfallTicket {
	if current := s.getSession(); current != nil && current.ticket.Load() != nil {
		return *current.ticket.Load()
	}
	return wire.ShortfallTicket{}
}
