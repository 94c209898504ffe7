package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// amendmentShare is the most of the budget that the shop's amendments take, each of which every member receives.
	amendmentShare         = 0.05
	amendmentRetryInterval = time.Second
)

var errAmendmentDeferred = errors.New("the amendment waits for its share of the budget")

// followCatalog passes each current catalog to c.documents. An orphan or a deferred amendment can revoke members without changing that.
func (c *Coordinator) followCatalog(ctx context.Context) {
	var checked *catalog.Catalog
	c.config.Catalogs.Follow(ctx, amendmentRetryInterval, func(current *catalog.Catalog) error {
		err := c.offerCatalog()
		c.documents.AddReleasedKeys(c.config.Catalogs.ReleasedKeys())
		if len(c.config.Catalogs.List()) > 1 || err != nil && current.Published() != checked {
			checked = current.Published()
			for _, session := range c.directory.listSessions() {
				c.removeIfRevoked(session)
			}
		}
		return err
	})
}

func (c *Coordinator) removeIfRevoked(session *session) {
	if c.config.Catalogs.IsRevoked(session.member) {
		snapshot := c.documents.Snapshot()
		session.pushDocuments(snapshot, c.listDeferredCatalog(snapshot)...)
		c.directory.removeSession(session, false)
		session.outbox.CloseWhenSent()
	}
}

// listDeferredCatalog returns the message with the current catalog, unless snapshot has that.
func (c *Coordinator) listDeferredCatalog(snapshot *metadata.Snapshot) []wire.Message {
	if current := c.config.Catalogs.Current(); snapshot.Catalog == nil || !current.IsSame(snapshot.Catalog) {
		return []wire.Message{catalogsync.NewDocument(current)}
	}
	return nil
}

// receiveRegistration returns a member's first message. A member that knows this server's key
// to be revoked sends its catalog instead, and the result is transport.ErrRevokedKey. After a request for a patch it is io.EOF.
func (c *Coordinator) receiveRegistration(conn *transport.Conn) (*wire.Register, error) {
	first, err := receiveWithin(conn, firstMessageTimeout)
	switch first := first.(type) {
	case *wire.Register:
		return first, err
	case *wire.PatchRequest:
		if c.config.ServePatch != nil && !c.config.Catalogs.IsRevoked(conn.Remote().Member) {
			return nil, cmp.Or(c.config.ServePatch(conn, first), io.EOF)
		}
		return nil, io.EOF
	case *wire.Document:
		if first.Kind == wire.CatalogDocument {
			return nil, cmp.Or(c.acceptDocument(first), transport.ErrRevokedKey)
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: the first message is %T, expected a registration", wire.ErrMalformed, first))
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

// offerCatalog returns errAmendmentDeferred if it must be called again.
func (c *Coordinator) offerCatalog() error {
	current, offered := c.config.Catalogs.Current().Published(), c.documents.Snapshot().Catalog
	if current == nil || offered != nil && current.IsSame(offered) {
		return nil
	}
	if offered != nil && current.Base().IsSame(offered.Base()) {
		if time.Now().UnixNano() < c.nextAmendmentTime.Load() {
			return errAmendmentDeferred
		}
		pause := catalogsync.ComputePause(current, len(c.directory.listSessions())*len(current.Coordinators)*len(current.Signed()), amendmentShare)
		c.nextAmendmentTime.Store(time.Now().Add(pause).UnixNano())
	}
	c.documents.ReplaceCatalog(current)
	return nil
}

// statedCatalog is what a member had been sent as of its last CatalogStatus.
type statedCatalog struct {
	sequence uint64
	content  wire.ContentID
	isCutOff bool
}

// takeCatalogStatusLocked returns the status if it or the member's catalog has
// changed. Coordinator.documents follows s.catalogs, so a status can precede its catalog.
func (s *session) takeCatalogStatusLocked() []wire.Message {
	current := statedCatalog{s.versions[wire.CatalogDocument], wire.ContentID(s.catalogs.Current().CombinedContentID()), s.isCutOff != nil && s.isCutOff()}
	if s.stated == current {
		return nil
	}
	s.stated = current
	return []wire.Message{&wire.CatalogStatus{Content: current.content, IsCutOff: current.isCutOff}}
}

// answerKeyRequest queues any document that the member lacks, and then an empty set of keys.
func (s *session) answerKeyRequest(snapshot *metadata.Snapshot) {
	s.pushDocuments(snapshot, &wire.Document{Kind: wire.KeysDocument})
}
