package metadata

import (
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestCatalogNeverLosesAMemberOrARevocation(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	cache, revoked := NewCache(authority.PublicKey()), []identity.MemberID{2}
	for _, step := range []struct {
		content          catalog.Catalog
		expectedSequence uint64
	}{
		{catalog.Catalog{Sequence: 4, MemberCount: 3, Revoked: revoked}, 4},
		{catalog.Catalog{Sequence: 5, MemberCount: 3}, 4},
		{catalog.Catalog{Sequence: 6, MemberCount: 2, Revoked: revoked}, 4},
		{catalog.Catalog{Sequence: 5, MemberCount: 4, Revoked: revoked}, 5},
	} {
		signed, err := catalog.Sign(authority, step.content)
		if err == nil {
			err = cache.Accept(&wire.Document{Kind: wire.CatalogDocument, Data: signed.Signed()})
		}
		if err != nil {
			t.Fatal(err)
		}
		if actual := cache.Snapshot().Catalog.Sequence; actual != step.expectedSequence {
			t.Errorf("after %+v: actual sequence %d, expected %d", step.content, actual, step.expectedSequence)
		}
	}
}
