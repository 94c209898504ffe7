package operator

import (
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// recordTakedownSizes sets the Sizes of each of takedowns, or clears them if histories lack one of its digests.
func recordTakedownSizes(takedowns []catalog.Takedown, histories []*fileHistory) {
	sizes := map[manifest.Digest]int64{}
	for _, history := range histories {
		for _, revision := range history.revisions {
			sizes[revision.publicDigest] = revision.Size
		}
	}
	sizes[0] = 0 // The digest of a takedown without files.
	for index := range takedowns {
		takedown := &takedowns[index]
		takedown.Sizes = nil
		for _, digest := range takedown.Digests {
			size, isKnown := sizes[digest]
			if !isKnown {
				takedown.Sizes = nil
				break
			}
			takedown.Sizes = append(takedown.Sizes, size)
		}
	}
}
