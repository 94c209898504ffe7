package catalog

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

func TestStaleCatalogCannotDropATakedown(t *testing.T) {
	current := &Catalog{Sequence: 2, Takedowns: []Takedown{{ID: 1}, {ID: 2, Digests: []manifest.Digest{3}}}}
	stale := &Catalog{Sequence: 3, Takedowns: []Takedown{{ID: 1, Digests: []manifest.Digest{1}}, {ID: 3, Digests: []manifest.Digest{5}}}}
	merged := Merge([]*Catalog{stale, current})
	merged.Sequence++
	if stale.Supersedes(current) || !merged.Supersedes(current) || !merged.Supersedes(stale) {
		t.Error("expected only the merged catalog to supersede the others")
	}
	if _, actual := FindDueTakedowns(merged.Takedowns, time.Now()); !slices.Equal(actual, []manifest.Digest{3, 5}) {
		t.Errorf("due digests: actual %v, expected [3 5]", actual)
	}
}
