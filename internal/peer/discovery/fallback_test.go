package discovery

import (
	"testing"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestFallbackContactsServeANamedPack(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	header := manifest.Header{Version: 1, PieceSize: 1024, TotalSize: 2048, TableSize: 100, FileCount: 1}
	signed, err := catalog.Sign(authority, catalog.Catalog{Sequence: 1, Packs: []catalog.Pack{{Name: "Day 1", Manifest: header}}})
	if err != nil {
		t.Fatal(err)
	}
	service := New(Config{Identity: identitytest.NewMember(t, authority, 1)})
	if err := service.documents.Accept(catalogsync.NewDocument(signed)); err != nil {
		t.Fatal(err)
	}
	service.addFallbackContacts([]wire.Contact{{Member: 2}})
	if entry := service.book.entries[2]; entry == nil || !entry.tradesContent(wire.ContentID(header.ContentID())) {
		t.Errorf("actual entry %+v, expected one for content %d", entry, header.ContentID())
	}
}
