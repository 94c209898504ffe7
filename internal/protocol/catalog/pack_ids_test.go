package catalog

import (
	"testing"

	"pollen/internal/protocol/manifest"
)

// Corrections that are undone leave the roots of both packs as they were.
func TestCombinedContentIDDiffersForEachPairOfVersions(t *testing.T) {
	const versionCount = 64
	seen := map[uint64][2]uint64{}
	for index := range uint64(versionCount * versionCount) {
		versions := [2]uint64{index / versionCount, index % versionCount}
		current := Catalog{Manifest: &manifest.Header{Version: versions[0]}, Packs: []Pack{{Name: "Day 1", Manifest: manifest.Header{Version: versions[1]}}}}
		if other, exists := seen[current.CombinedContentID()]; exists {
			t.Fatalf("the versions %d and %d have the same ID, expected distinct ones", other, versions)
		}
		seen[current.CombinedContentID()] = versions
	}
}
