package metadata

import (
	"fmt"
	"math"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/revision"
	"pollen/internal/protocol/wire"
)

// AnySize is the maxBytes of TakeUpdate that withholds nothing.
const AnySize = math.MaxInt

// histories has the revisions of each kind that a Cache has held, by version. A stream announcement has none.
type histories [wire.DocumentKindCount]revision.History[uint64]

// TakeUpdate returns what a node with versions lacks, as deltas where possible, and raises versions as if that had been delivered.
// If the catalog and the keys would take over maxBytes, it leaves out both, and withheldBytes is their size.
func (s *Snapshot) TakeUpdate(versions *wire.Versions, maxBytes int) (messages []wire.Message, withheldBytes int) {
	update := s.buildUpdate(*versions)
	if byteCount := wire.CountDocumentBytes(update); byteCount > maxBytes {
		update.Parts, withheldBytes = nil, byteCount
	}
	for _, part := range update.Parts {
		versions[part.Kind], messages = part.Version, append(messages, s.documents[part.Kind])
	}
	if slices.ContainsFunc(update.Parts, func(part wire.DocumentPart) bool { return part.Base != 0 }) {
		messages = []wire.Message{update}
	}
	if version := s.Versions[wire.StreamDocument]; version > versions[wire.StreamDocument] {
		versions[wire.StreamDocument], messages = version, append(messages, s.documents[wire.StreamDocument])
	}
	return messages, withheldBytes
}

// MeasureUpdate returns the bytes of the catalog and the keys that a node with versions lacks.
func (s *Snapshot) MeasureUpdate(versions wire.Versions) int {
	return wire.CountDocumentBytes(s.buildUpdate(versions))
}

// BuildCatalogUpdate returns the message that gives other, which need not be s.Catalog, to a node with versions.
func (s *Snapshot) BuildCatalogUpdate(versions wire.Versions, other *catalog.Catalog) wire.Message {
	if part := s.buildPart(wire.CatalogDocument, versions, other.Sequence, other.Signed()); part.Base != 0 {
		return &wire.DocumentUpdate{Parts: []wire.DocumentPart{part}}
	}
	return &wire.Document{Kind: wire.CatalogDocument, Data: other.Signed()}
}

func (s *Snapshot) buildUpdate(versions wire.Versions) *wire.DocumentUpdate {
	update := &wire.DocumentUpdate{}
	for _, kind := range []wire.DocumentKind{wire.CatalogDocument, wire.KeysDocument} {
		if s.Versions[kind] > versions[kind] {
			update.Parts = append(update.Parts, s.buildPart(kind, versions, s.Versions[kind], s.documents[kind].Data))
		}
	}
	return update
}

func (s *Snapshot) buildPart(kind wire.DocumentKind, versions wire.Versions, version uint64, data []byte) wire.DocumentPart {
	if delta := s.histories[kind].FindDelta(versions[kind], version, data); delta != nil {
		return wire.DocumentPart{Kind: kind, Version: version, Base: versions[kind], Data: delta}
	}
	return wire.DocumentPart{Kind: kind, Version: version, Data: data}
}

// ResolveUpdate passes each document of update that is newer than the Cache's to accept, which must verify it. If one
// fails, retry is the request that avoids its base: the sender has assumed one that the Cache lacks, or the same version of another branch.
func (c *Cache) ResolveUpdate(update *wire.DocumentUpdate, accept func(*wire.Document) error) (retry *wire.DocumentVersions, err error) {
	if len(update.Parts) > wire.DocumentKindCount {
		return nil, fmt.Errorf("%w: an update has %d parts", wire.ErrMalformed, len(update.Parts))
	}
	for _, part := range update.Parts {
		if part.Kind >= wire.DocumentKindCount || part.Version <= c.Snapshot().Versions[part.Kind] {
			continue
		}
		document := &wire.Document{Kind: part.Kind, Data: part.Data}
		if part.Base != 0 {
			document.Data, err = revision.ApplyDelta(c.histories[part.Kind].Find(part.Base), part.Data, wire.MaxDocumentBytes)
		}
		if err == nil {
			err = accept(document)
		}
		if err != nil && part.Base != 0 {
			retry = &wire.DocumentVersions{Versions: c.Snapshot().Versions, IsRequest: true}
			if retry.Versions[part.Kind] == part.Base {
				retry.Versions[part.Kind] = 0
			}
			return retry, nil
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}
