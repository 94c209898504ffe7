package catalog

import (
	"testing"

	"pollen/internal/protocol/identity/identitytest"
)

func TestHolderPrefersTheCatalogWithItsUnlistedMembers(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	signed, err := Sign(authority, Catalog{Sequence: 1, MemberCount: 2, UnlistedCount: 1, Coordinators: []string{"a.example.org:7400"}})
	if err != nil {
		t.Fatal(err)
	}
	completed := *signed
	completed.SetMemberRanges([]MemberRange{{First: 1, Count: 1}, {First: 5_000_001, Count: 1}})
	for _, arrivals := range [][]*Catalog{{signed, &completed}, {&completed, signed}} {
		holder := NewHolder(authority.PublicKey())
		for _, added := range arrivals {
			holder.Add(added)
		}
		if !holder.Current().HasMember(5_000_001) || len(holder.List()) != 1 {
			t.Errorf("actual %d catalogs and the ranges %v, expected one with both ranges", len(holder.List()), holder.Current().ListMemberRanges())
		}
	}
}
