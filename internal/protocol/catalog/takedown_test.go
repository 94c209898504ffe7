package catalog

import (
	"testing"

	"pollen/internal/protocol/manifest"
)

func TestStaleCatalogCannotDropATakedown(t *testing.T) {
	current := &Catalog{Sequence: 2, Takedowns: []Takedown{{ID: 1}, {ID: 2, Digests: []manifest.Digest{3}}}}
	stale := &Catalog{Sequence: 3, Takedowns: []Takedown{{ID: 1, Digests: []manifest.Digest{1}}, {ID: 3, Digests: []manifest.Digest{5}}}}
	if stale.Supersedes(current) {
		t.Error("a catalog without a takedown supersedes the one that has it")
	}
}
