package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	// The shop's amendments, of which each costs a member up to about amendmentBytes, take at most amendmentShare
	// of the budget, unless that would delay one by over maxAmendmentDelay.
	amendmentBytes         = 350
	amendmentShare         = 0.05
	maxAmendmentDelay      = 50 * time.Second
	amendmentRetryInterval = time.Second
)

var errAmendmentDeferred = errors.New("the amendment waits for its share of the budget")

// followCatalog passes each current catalog to c.documents, and disconnects whom that, an orphan or a deferred amendment revokes.
func (c *Coordinator) followCatalog(ctx context.Context) {
	var checked []*catalog.Catalog
	c.config.Catalogs.Follow(ctx, amendmentRetryInterval, func(*catalog.Catalog) error {
		held := c.config.Catalogs.List()
		err := c.offerCatalog()
		c.documents.AddReleasedKeys(c.config.Catalogs.ReleasedKeys())
		if !slices.EqualFunc(held, checked, (*catalog.Catalog).IsSame) {
			checked = held
			for _, session := range c.directory.listSessions() {
				c.removeIfRevoked(session)
			}
		}
		return err
	})
}

// acceptUpdate ignores a delta that does not apply, because servers also exchange their catalogs and keys.
func (c *Coordinator) acceptUpdate(update *wire.DocumentUpdate) error {
	_, err := c.documents.ResolveUpdate(update, c.acceptDocument)
	return err
}

// acceptDocument passes a catalog or released keys to Config.Catalogs, which also keeps an orphan.
func (c *Coordinator) acceptDocument(document *wire.Document) error {
	if document.Kind == wire.StreamDocument {
		return c.documents.Accept(document)
	}
	return catalogsync.AcceptDocument(c.config.Catalogs, document)
}

// refreshCatalog makes a catalog that is already on disk apply to a new connection.
func (c *Coordinator) refreshCatalog() {
	if c.config.RefreshCatalog != nil {
		c.config.RefreshCatalog()
	}
	_ = c.offerCatalog() // followCatalog may run only after the CatalogStatus is sent.
}

// findDeferredChange returns the current catalog if it is newer than offered and gives member other packs, and otherwise nil.
func (c *Coordinator) findDeferredChange(offered *catalog.Catalog, member identity.MemberID) *catalog.Catalog {
	current := c.config.Catalogs.Current().Published()
	if current == nil || offered == nil || current.Sequence <= offered.Sequence || !current.Base().IsSame(offered.Base()) {
		return nil
	}
	if slices.ContainsFunc(current.ListPacks(), func(pack catalog.Pack) bool {
		return current.IsInAudience(pack, member) != offered.IsInAudience(pack, member)
	}) {
		return current
	}
	return nil
}

// offerCatalog returns errAmendmentDeferred if it must be called again.
func (c *Coordinator) offerCatalog() error {
	current, offered := c.config.Catalogs.Current().Published(), c.documents.Snapshot().Catalog
	if current == nil || offered != nil && current.IsSame(offered) {
		return nil
	}
	if offered != nil && current.Base().IsSame(offered.Base()) {
		now := c.config.Host.LocalTime()
		if now < time.Duration(c.nextAmendmentTime.Load()) {
			return errAmendmentDeferred
		}
		pause := catalogsync.ComputePause(current, len(c.directory.listSessions())*len(current.Coordinators)*amendmentBytes, amendmentShare)
		c.nextAmendmentTime.Store(int64(now + min(pause, maxAmendmentDelay)))
	}
	c.documents.ReplaceCatalog(current)
	return nil
}
