package catalogsync

import (
	"slices"
	"strings"
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

func TestFragmentsGiveOnlyACompleteCatalogOfTheOperator(t *testing.T) {
	signFragments := func(authority *identity.Authority) [][]byte {
		large := catalog.Catalog{Sequence: 1, Coordinators: slices.Repeat([]string{strings.Repeat("a", 50) + ".example.org:7400"}, 6400)}
		signed, err := catalog.Sign(authority, large)
		if err != nil {
			t.Fatal(err)
		}
		return splitCatalog(signed.Signed())
	}
	authority := identitytest.NewAuthority(t)
	receiver, fragments := &FragmentReceiver{Catalogs: catalog.NewHolder(authority.PublicKey())}, signFragments(authority)
	for _, fragment := range signFragments(identitytest.NewAuthority(t)) {
		receiver.addFragment(fragment)
	}
	for size := range len(fragmentPrefix) + 20 {
		receiver.addFragment(fragments[1][:size])
	}
	for _, fragment := range slices.Backward(fragments[1:]) {
		receiver.addFragment(fragment)
	}
	if receiver.Catalogs.Current() != nil {
		t.Fatal("the receiver has accepted an incomplete or a foreign catalog")
	}
	if receiver.addFragment(fragments[0]); receiver.Catalogs.Current() == nil {
		t.Errorf("the receiver has no catalog after all %d fragments", len(fragments))
	}
}
