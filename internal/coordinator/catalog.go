package coordinator

import (
	"context"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/wire"
)

// followCatalog offers each last signed catalog to c.documents, which applies the members'
// rule: it keeps only a catalog that supersedes the previous one.
func (c *Coordinator) followCatalog(ctx context.Context) {
	c.config.Catalogs.Follow(ctx, 0, func(*catalog.Catalog) error {
		c.offerCatalog()
		c.documents.AddReleasedKeys(c.config.Catalogs.ReleasedKeys())
		return nil
	})
}

// acceptDocument passes a catalog or released keys to Config.Catalogs, which also keeps a catalog that conflicts.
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

// offerCatalog does not use Holder.Current, which in a conflict is not what its signature covers.
func (c *Coordinator) offerCatalog() {
	if held := c.config.Catalogs.List(); len(held) > 0 && held[0] != c.documents.Snapshot().Catalog {
		c.documents.AddCatalog(held[0])
	}
}

// statedCatalog is what a member had been sent as of its last CatalogStatus.
type statedCatalog struct {
	sequence uint64
	content  wire.ContentID
}

// takeCatalogStatusLocked returns the status if it or the member's catalog has
// changed. Coordinator.documents follows s.catalogs, so a status can precede its catalog.
func (s *session) takeCatalogStatusLocked() []wire.Message {
	current := statedCatalog{s.versions[wire.CatalogDocument], wire.ContentID(s.catalogs.Current().CombinedContentID())}
	if s.stated == current {
		return nil
	}
	s.stated = current
	return []wire.Message{&wire.CatalogStatus{Content: current.content}}
}

// answerKeyRequest queues any document that the member lacks, and then an empty set of keys.
func (s *session) answerKeyRequest(snapshot *metadata.Snapshot) {
	s.pushDocuments(snapshot, &wire.Document{Kind: wire.KeysDocument})
}
