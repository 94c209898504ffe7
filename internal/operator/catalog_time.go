package operator

import (
	"maps"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
)

// ReadCatalogTime returns when the result of Catalog was written to the directory, or zero if it was not.
func (d *Directory) ReadCatalogTime() time.Time {
	if current := d.State(); current.Catalog != nil && current.Catalog.Sequence == d.Catalog().Sequence {
		return time.Unix(current.Time, 0)
	}
	return time.Time{}
}

// hasMemberChange reports whether next needs a new MemberChangeTime.
func hasMemberChange(current, next *catalog.Catalog) bool {
	hasOtherGroup := func(pack catalog.Pack) bool {
		former, exists := current.FindPack(pack.Name)
		return exists && former.Group != pack.Group
	}
	return current.MemberCount != next.MemberCount || !slices.Equal(current.Revoked, next.Revoked) ||
		!maps.EqualFunc(current.Groups, next.Groups, slices.Equal) || slices.ContainsFunc(next.Packs, hasOtherGroup)
}
