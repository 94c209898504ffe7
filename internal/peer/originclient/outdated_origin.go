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
	offerTimeout  = 20 * time.Second
)

// offerLowerBudget passes the member's catalog to an origin that keeps stating a rate above it, because only members may reach that
// origin. Each budget is passed once, since --budget is another cause. It returns the time at which to do so, or zero; dueTime is its last result.
func (s *session) offerLowerBudget(ctx context.Context, dueTime time.Time) time.Time {
	if s.GetCatalog == nil {
		return time.Time{}
	}
	current := s.GetCatalog()
	signedRate := float64(current.Budget) * catalog.FindShare(current.Origins, s.origin.Address)
	switch {
	case signedRate == 0 || float64(s.schedule.Status().Rate) <= signedRate || s.offeredBudget.Load() == current.Budget:
		return time.Time{}
	case time.Now().Before(dueTime):
		return dueTime
	case !dueTime.IsZero():
		s.catalogOffers.Go(func() { s.offerCatalog(ctx, current) })
	}
	// The first member's offer ends the others' waits, so together they take at most the budget of polls.
	return time.Now().Add(minOfferDelay + s.Host.RandomDuration(catalogsync.ComputeInterval(current, s.memberCount)))
}

func (l *link) offerCatalog(ctx context.Context, current *catalog.Catalog) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	server := catalogsync.Server{Role: identity.RoleOrigin, Address: l.origin.Address}
	if _, err := catalogsync.Exchange(ctx, l.Endpoint, server, catalogsync.NewDocument(current), func(*wire.Document) error { return nil }); err == nil {
		l.offeredBudget.Store(current.Budget)
	}
}
