package discovery

import (
	"context"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// ReportDeliveries sends the coordinator the results of takeDeliveries for the pack of header, until ctx is
// done. It discards them while the catalog enables neither assist nor uneven swaps, and while the member
// has no coordinator, because a late report would overstate the partners' rates.
func (s *Service) ReportDeliveries(ctx context.Context, header *manifest.Header, takeDeliveries func(wire.ContentID) []wire.Delivery) {
	content := wire.ContentID(header.ContentID())
	for wait.Sleep(ctx, uneven.ComputeDeliveryInterval(header)) {
		deliveries, current, settings := takeDeliveries(content), s.getSession(), s.documents.Snapshot().Catalog
		if len(deliveries) > 0 && current != nil && settings != nil && (settings.AssistLimit > 0 || settings.DonorPercent > 0) {
			_ = current.conn.Send(&wire.DeliveryReport{Content: content, Deliveries: deliveries}) // A failure ends the session.
		}
	}
}

// ShortfallTicket returns the latest one of the present session, or the zero value.
func (s *Service) ShortfallTicket() wire.ShortfallTicket {
	if current := s.getSession(); current != nil && current.ticket.Load() != nil {
		return *current.ticket.Load()
	}
	return wire.ShortfallTicket{}
}
