package metadata

import (
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestCatalogNeverReturnsToOlderPack(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	cache := NewCache(authority.PublicKey())
	for _, step := range []struct{ sequence, packVersion, expectedSequence uint64 }{
		{4, 2, 4}, {3, 2, 4}, {5, 1, 4}, {5, 2, 5}, {6, 3, 6},
	} {
		header := &manifest.Header{Version: step.packVersion, PieceSize: manifest.MinPieceSize, TotalSize: 1 << 20, TableSize: 1}
		signed, err := catalog.Sign(authority, catalog.Catalog{Sequence: step.sequence, Manifest: header})
		if err == nil {
			err = cache.Accept(&wire.Document{Kind: wire.CatalogDocument, Data: signed.Signed()})
		}
		if err != nil {
			t.Fatal(err)
		}
		snapshot := cache.Snapshot()
		if snapshot.Catalog.Sequence != step.expectedSequence || snapshot.Versions[wire.CatalogDocument] != step.expectedSequence {
			t.Errorf("after %+v: actual sequence %d, versions %v", step, snapshot.Catalog.Sequence, snapshot.Versions)
		}
	}
}
