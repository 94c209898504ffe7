package discovery

import (
	"bytes"
	"context"
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// minOriginDelay gives a coordinator time to answer before an origin is asked.
	minOriginDelay         = time.Second
	keptFormerCatalogCount = 4
	confirmationLifetime   = 10 * time.Minute
)

// Catalog returns the newest catalog, which Config.OnCatalog may not have received yet, or nil.
func (s *Service) Catalog() *catalog.Catalog { return s.documents.Snapshot().Catalog }

// IsConfirmed reports whether current names the newest pack that the discovery service knows,
// and a server has confirmed that pack, or one that it corrects, since New. A member that has since
// had no coordinator, and no answer from an origin, for confirmationLifetime or three polls may have missed a correction.
func (s *Service) IsConfirmed(current *catalog.Catalog) bool {
	if !s.isConfirmed.Load() {
		return false
	}
	newest, silence := s.Catalog(), s.config.Host.LocalTime()-time.Duration(s.serverContactTime.Load())
	isExpired := !s.hasSession.Load() && silence > confirmationLifetime && (newest == nil || silence > 3*catalogsync.ComputeInterval(newest, newest.MemberCount))
	return !isExpired && current.CombinedContentID() == newest.CombinedContentID()
}

// applyCatalogStatus reports whether the server's pack is the member's.
func (s *Service) applyCatalogStatus(status *wire.CatalogStatus) bool {
	isConfirmed := uint64(status.Content) == s.Catalog().CombinedContentID()
	s.serverContactTime.Store(int64(s.config.Host.LocalTime()))
	s.isConfirmed.Store(isConfirmed)
	if s.config.OnConfirmation != nil {
		s.config.OnConfirmation()
	}
	return isConfirmed
}

// reconcileDocuments follows acceptFromCoordinator. If message disagrees with the member's
// catalog, the coordinator may run from a restored directory, so it is offered the member's.
func (s *Service) reconcileDocuments(conn *transport.Conn, message wire.Message) error {
	isAgreed := true
	switch message := message.(type) {
	case *wire.Document:
		isAgreed = message.Kind != wire.CatalogDocument || bytes.Equal(message.Data, s.Catalog().Signed())
	case *wire.DocumentUpdate:
		isAgreed = !slices.ContainsFunc(message.Parts, func(part wire.DocumentPart) bool {
			return part.Kind == wire.CatalogDocument && part.Version != s.documents.Snapshot().Versions[part.Kind]
		})
	case *wire.CatalogStatus:
		if message.IsCutOff && uint64(message.Content) == s.Catalog().CombinedContentID() {
			s.cutOffStatus.Store(message)
			s.cutOffChanged.Notify()
		} else {
			s.cutOffStatus.Store(nil)
			isAgreed = s.applyCatalogStatus(message)
		}
	}
	if err := s.offerFormerCatalogs(conn); err != nil {
		return err
	}
	if own := s.Catalog(); !isAgreed && own != nil {
		return conn.Send(catalogsync.NewOffer(own))
	}
	return nil
}

// offerFormerCatalogs offers each once in a session. A new epoch may lack a hold or a removal from a group, which
// Supersedes cannot see. A server ignores a catalog that its log covers.
func (s *Service) offerFormerCatalogs(conn *transport.Conn) error {
	catalogs := s.documents.Snapshot().FormerCatalogs
	unsent := catalogs[slices.Index(catalogs, s.offeredFormerCatalog.Load())+1:]
	for _, former := range unsent {
		if err := conn.Send(catalogsync.NewOffer(former)); err != nil {
			return err
		}
		s.offeredFormerCatalog.Store(former)
	}
	// Nothing confirms an offer, so a catalog is dropped only when a later one is sent, and at least keptFormerCatalogCount stay.
	if len(unsent) > 0 {
		s.documents.DropFormerCatalogs(catalogs[:max(0, min(len(catalogs)-len(unsent), len(catalogs)-keptFormerCatalogCount))])
	}
	return nil
}

// pollOrigins takes catalogs and confirmation from an origin while no coordinator
// answers: at once after a start, and then as often as the budget allows.
func (s *Service) pollOrigins(ctx context.Context) {
	hasAnswer := false
	for roundCount := 0; ; roundCount++ {
		delay, wasConfirmed := minOriginDelay, s.isConfirmed.Load()
		switch current := s.Catalog(); {
		case current == nil:
		case hasAnswer || wasConfirmed:
			delay = s.drawPollDelay(current)
		default:
			delay += DrawReconnectDelay(s.config.Host, current.MemberCount, roundCount)
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
		current := s.Catalog()
		if current != nil && !s.IsRegistered() && s.isConfirmed.Load() == wasConfirmed {
			hasAnswer = s.askOrigins(ctx, current, s.rankOrigins(current))
		}
	}
}

// rankOrigins puts the first origin first until the pack is confirmed. Another may be cut off from it, and would confirm a replaced version.
func (s *Service) rankOrigins(current *catalog.Catalog) []catalog.Origin {
	member := s.config.Identity.Member()
	if s.IsConfirmed(current) || len(current.Origins) == 0 {
		return catalog.RankOrigins(member, current.Origins)
	}
	return slices.Concat(current.Origins[:1], catalog.RankOrigins(member, current.Origins[1:]))
}

func (s *Service) drawPollDelay(current *catalog.Catalog) time.Duration {
	interval := catalogsync.ComputeInterval(current, current.MemberCount)
	return interval/2 + s.config.Host.RandomDuration(interval)
}

// pollFirstOrigin asks the first origin for as long as the coordinator is cut off from it. That
// coordinator's status confirms the pack only if the origin does not answer the member either.
func (s *Service) pollFirstOrigin(ctx context.Context) {
	var handled *wire.CatalogStatus
	for {
		var nextPoll <-chan time.Time
		if status, current := s.cutOffStatus.Load(), s.Catalog(); status != nil && current != nil {
			isAskable := status != handled || s.IsRegistered()
			hasAnswer := isAskable && s.askOrigins(ctx, current, current.Origins[:min(1, len(current.Origins))])
			if !hasAnswer && status != handled && status == s.cutOffStatus.Load() && ctx.Err() == nil {
				s.applyCatalogStatus(status)
			}
			handled, nextPoll = status, time.After(s.drawPollDelay(current))
		}
		select {
		case <-s.cutOffChanged:
		case <-nextPoll:
		case <-ctx.Done():
			return
		}
	}
}

// askOrigins exchanges catalogs with the first of origins that answers, if one does.
func (s *Service) askOrigins(ctx context.Context, current *catalog.Catalog, origins []catalog.Origin) (hasAnswer bool) {
	for _, origin := range origins {
		server := catalogsync.Server{Role: identity.RoleOrigin, Address: origin.Address}
		exchangeContext, cancel := context.WithTimeout(ctx, answerTimeout)
		status, err := catalogsync.Exchange(exchangeContext, s.config.Endpoint, server, catalogsync.NewDocument(current), s.documents.Accept, s.ReleasedKeys().Signed())
		cancel()
		if err != nil {
			s.config.Logger.Debug("no catalog from an origin", "error", err)
			continue
		}
		if newest := s.Catalog(); newest != current && uint64(status.Content) != newest.CombinedContentID() {
			return s.askOrigins(ctx, newest, origins) // status may be older than a coordinator's confirmation of newest.
		}
		s.applyCatalogStatus(status)
		return true
	}
	return false
}
