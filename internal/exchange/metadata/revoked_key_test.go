package metadata

import (
	"errors"
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

func TestStreamOfARevokedFeedIsDroppedWhateverItsVersion(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	leaked, leakedErr := authority.NewServer(identity.RoleFeed)
	replacement, replacementErr := authority.NewNamedServer(identity.RoleFeed, "", 1)
	revocation, signErr := catalog.Sign(authority, catalog.Catalog{Sequence: 1, RevokedKeys: []identity.DeviceKey{leaked.DeviceKey()}})
	cache := NewCache(authority.PublicKey())
	if err := errors.Join(leakedErr, replacementErr, signErr, cache.Accept(SignStream(leaked, 100, []byte("before")))); err != nil {
		t.Fatal(err)
	}
	cache.AddCatalog(revocation)
	err := errors.Join(cache.Accept(SignStream(replacement, 1, []byte("valid"))), cache.Accept(SignStream(leaked, 101, []byte("after"))))
	if actual := string(cache.Snapshot().Stream); actual != "valid" || err != nil {
		t.Errorf("stream: actual %q, %v, expected the replacement's", actual, err)
	}
}
