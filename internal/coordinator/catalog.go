package coordinator

import (
	"cmp"
	"context"
	"fmt"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// followCatalog passes each current catalog to c.documents. An orphan can revoke members without changing that.
func (c *Coordinator) followCatalog(ctx context.Context) {
	c.config.Catalogs.Follow(ctx, 0, func(*catalog.Catalog) error {
		c.offerCatalog()
		c.documents.AddReleasedKeys(c.config.Catalogs.ReleasedKeys())
		if len(c.config.Catalogs.List()) > 1 {
			for _, session := range c.directory.listSessions() {
				c.removeIfRevoked(session)
			}
		}
		return nil
	})
}

func (c *Coordinator) removeIfRevoked(session *session) {
	if c.config.Catalogs.IsRevoked(session.member) {
		session.pushDocuments(c.documents.Snapshot())
		c.directory.removeSession(session, false)
		session.outbox.CloseWhenSent()
	}
}

// receiveRegistration returns a member's first message. A member that knows this server's key
// to be revoked sends its catalog instead, and the result is transport.ErrRevokedKey.
func (c *Coordinator) receiveRegistration(conn *transport.Conn) (*wire.Register, error) {
	first, err := receiveWithin(conn, firstMessageTimeout)
	switch first := first.(type) {
	case *wire.Register:
		return first, err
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
	c.offerCatalog() // followCatalog may run only after the CatalogStatus is sent.
}

func (c *Coordinator) offerCatalog() {
	if current := c.config.Catalogs.Current().Published(); current != nil && current != c.documents.Snapshot().Catalog {
		c.documents.ReplaceCatalog(current)
	}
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
