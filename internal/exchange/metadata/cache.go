// Package metadata keeps the newest version of the signed documents that every
// node passes on: the catalog, the announcement of the live stream and the released embargo keys.
//
// A document is accepted only with a valid signature and a version above the
// current one, so it does not matter who delivers it. A Cache is safe for
// concurrent use and keeps nothing on disk.
package metadata

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Snapshot is the immutable content of a Cache at one instant.
type Snapshot struct {
	Versions wire.Versions
	// Catalog is nil until the first one arrives.
	Catalog *catalog.Catalog
	// FormerCatalogs has the last Catalog of earlier epochs, the oldest first. Each may be of a branch that no server has.
	FormerCatalogs []*catalog.Catalog
	// Stream is the verified payload of the stream announcement, or nil.
	Stream       []byte
	ReleasedKeys embargo.KeySet

	documents [wire.DocumentKindCount]*wire.Document
	histories *histories
}

// Documents returns every document in its signed form.
func (s *Snapshot) Documents() []wire.Document {
	var documents []wire.Document
	for _, document := range s.documents {
		if document != nil {
			documents = append(documents, *document)
		}
	}
	return documents
}

// TakeNewer returns the whole documents that a node with the given versions lacks,
// and raises versions as if they had been delivered.
func (s *Snapshot) TakeNewer(versions *wire.Versions) []wire.Message {
	var messages []wire.Message
	for kind, version := range s.Versions {
		if version > versions[kind] {
			versions[kind] = version
			messages = append(messages, s.documents[kind])
		}
	}
	return messages
}

// Cache holds the newest verified documents of one operator.
type Cache struct {
	operatorKey ed25519.PublicKey
	histories   *histories

	mutex   sync.Mutex
	current *Snapshot
	changed wait.Broadcast
}

// NewCache returns an empty Cache that trusts operatorKey.
func NewCache(operatorKey ed25519.PublicKey) *Cache {
	shared := &histories{}
	return &Cache{operatorKey: operatorKey, histories: shared, current: &Snapshot{histories: shared}}
}

// Snapshot returns the current documents.
func (c *Cache) Snapshot() *Snapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current
}

// Changed returns a channel that is closed when the Cache accepts a newer document.
func (c *Cache) Changed() <-chan struct{} { return c.changed.Changed() }

// Follow passes Snapshot to apply now and after each change, until ctx is done.
func (c *Cache) Follow(ctx context.Context, apply func(*Snapshot)) {
	for ctx.Err() == nil {
		changed := c.Changed()
		apply(c.Snapshot())
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// AddCatalog keeps verified if it supersedes the current catalog.
func (c *Cache) AddCatalog(verified *catalog.Catalog) { c.keepCatalog(verified, verified.Supersedes) }

// ReplaceCatalog keeps verified if its sequence is higher, even if it conflicts with the current catalog.
func (c *Cache) ReplaceCatalog(verified *catalog.Catalog) {
	c.keepCatalog(verified, func(*catalog.Catalog) bool { return true })
}

func (c *Cache) keepCatalog(verified *catalog.Catalog, mayReplace func(previous *catalog.Catalog) bool) {
	document := &wire.Document{Kind: wire.CatalogDocument, Data: verified.Signed()}
	c.replaceSnapshot(document, verified.Sequence, func(next *Snapshot) bool {
		previous := next.Catalog
		if next.Catalog = verified; previous != nil && previous.Entry.Position.Epoch != verified.Entry.Position.Epoch {
			next.FormerCatalogs = append(slices.Clip(next.FormerCatalogs), previous)
		}
		if stream := next.documents[wire.StreamDocument]; stream != nil && verified.IsKeyRevoked(identity.ReadSigner(stream.Data)) {
			next.Stream, next.documents[wire.StreamDocument], next.Versions[wire.StreamDocument] = nil, nil, 0
		}
		return mayReplace(previous)
	})
}

// RestoreFormerCatalog verifies signed, and appends it to Snapshot.FormerCatalogs.
func (c *Cache) RestoreFormerCatalog(signed []byte) error {
	verified, err := catalog.Decode(c.operatorKey, signed)
	if err != nil {
		return fmt.Errorf("restore a former epoch's catalog: %w", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.current
	next.FormerCatalogs = append(slices.Clip(next.FormerCatalogs), verified)
	c.current = &next
	return nil
}

// DropFormerCatalogs removes dropped from Snapshot.FormerCatalogs.
func (c *Cache) DropFormerCatalogs(dropped []*catalog.Catalog) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.current
	next.FormerCatalogs = slices.DeleteFunc(slices.Clone(next.FormerCatalogs), func(former *catalog.Catalog) bool { return slices.Contains(dropped, former) })
	c.current = &next
}

// AddReleasedKeys adds verified to the released keys, which only grow.
func (c *Cache) AddReleasedKeys(verified embargo.KeySet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.current
	if next.ReleasedKeys = next.ReleasedKeys.Union(verified); next.ReleasedKeys.Len() > c.current.ReleasedKeys.Len() {
		c.publishLocked(next, &wire.Document{Kind: wire.KeysDocument, Data: next.ReleasedKeys.Signed()}, next.ReleasedKeys.Version())
	}
}

// Accept verifies document and keeps it if it is newer than the current one of
// its kind. An older document is ignored without an error.
func (c *Cache) Accept(document *wire.Document) error {
	switch document.Kind {
	case wire.CatalogDocument:
		if current := c.Snapshot().Catalog; current != nil && bytes.Equal(current.Signed(), document.Data) {
			return nil
		}
		verified, err := catalog.Decode(c.operatorKey, document.Data)
		if err != nil {
			return fmt.Errorf("accept catalog: %w", err)
		}
		c.AddCatalog(verified)
	case wire.StreamDocument:
		version, payload, err := verifyStream(c.operatorKey, document.Data)
		if err != nil {
			return fmt.Errorf("accept stream announcement: %w", err)
		}
		c.replaceSnapshot(document, version, func(next *Snapshot) bool {
			next.Stream = payload
			return !next.Catalog.IsKeyRevoked(identity.ReadSigner(document.Data))
		})
	case wire.KeysDocument:
		verified, err := c.Snapshot().ReleasedKeys.Merge(c.operatorKey, document.Data)
		if err != nil {
			return fmt.Errorf("accept released keys: %w", err)
		}
		c.AddReleasedKeys(verified)
	default:
		return fmt.Errorf("%w: unknown document kind %d", wire.ErrMalformed, document.Kind)
	}
	return nil
}

// replaceSnapshot publishes a copy of the current snapshot as changed by setContent, unless that returns false.
func (c *Cache) replaceSnapshot(document *wire.Document, version uint64, setContent func(*Snapshot) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.current
	if version <= next.Versions[document.Kind] || !setContent(&next) {
		return
	}
	c.publishLocked(next, document, version)
}

func (c *Cache) publishLocked(next Snapshot, document *wire.Document, version uint64) {
	next.Versions[document.Kind] = version
	next.documents[document.Kind] = document
	if document.Kind != wire.StreamDocument {
		c.histories[document.Kind].Add(version, document.Data)
	}
	c.current = &next
	c.changed.Notify()
}
