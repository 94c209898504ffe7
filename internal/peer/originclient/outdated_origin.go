package originclient

import (
	"context"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	// minOfferDelay lets an origin get a catalog from the operator's command or another server, and state its new rate.
	minOfferDelay = 10 * time.Second
	// The first offer ends the other members' waits. wire.PackStatus.UpdateInterval is in proportion to the origin's sessions, and
	// over offerSpreadFactor times that, offers from all of them would take 0.5% of its rate.
	offerSpreadFactor = 12
	offerTimeout      = 20 * time.Second
)

// offerLowerBudget passes the member's catalog to an origin that keeps stating a rate above it, because only members may reach that origin.
func (s *session) offerLowerBudget(ctx context.Context) {
	status := s.schedule.Status()
	if s.GetCatalog == nil || status.Rate == 0 {
		return
	}
	current := s.GetCatalog()
	signedRate := float64(current.Budget) * catalog.FindShare(current.Origins, s.origin.Address)
	switch {
	case signedRate == 0 || float64(status.Rate) <= signedRate || status.HasBudgetFlag || s.offeredBudget.Load() == current.Budget:
		s.offerTime = time.Time{}
		return
	case time.Now().Before(s.offerTime):
		return
	case !s.offerTime.IsZero():
		s.catalogOffers.Go(func() { s.offerCatalog(ctx, current) })
	}
	s.offerTime = time.Now().Add(minOfferDelay + s.Host.RandomDuration(1+offerSpreadFactor*status.UpdateInterval))
}

func (l *link) offerCatalog(ctx context.Context, current *catalog.Catalog) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	server := catalogsync.Server{Role: identity.RoleOrigin, Address: l.origin.Address}
	if _, err := catalogsync.Exchange(ctx, l.Endpoint, server, catalogsync.NewDocument(current), func(*wire.Document) error { return nil }); err == nil {
		l.offeredBudget.Store(current.Budget)
	}
}
