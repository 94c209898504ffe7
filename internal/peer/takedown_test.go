package peer

import (
	"testing"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func TestTakedownIsAppliedOnlyWhenEveryPackHasDeletedItsDigests(t *testing.T) {
	state := takedownState{isApplied: true, packNames: []string{""}}
	for index, digests := range [][]manifest.Digest{{1, 2}, {1}, {1, 2, 3}} { // The second cancels a digest.
		state.saved = appendTakedowns(state.saved, store.Takedowns{ID: uint64(index + 1), Digests: digests})
	}
	takedowns := []catalog.Takedown{
		{Digests: []manifest.Digest{3}}, {Digests: []manifest.Digest{1}}, {Digests: []manifest.Digest{2}},
		{Digests: []manifest.Digest{1, 4}}, {}, {Digests: []manifest.Digest{1}, Time: 2},
	}
	for id, expected := range map[uint64]uint64{0: 0, 1: 0b010, 2: 0b010, 3: 0b111} {
		packs := []packProgress{{Status: download.Status{TakedownsID: id}}}
		if actual := state.findApplied(takedowns, packs, time.Unix(1, 0)); actual != expected {
			t.Errorf("TakedownsID %d: actual mask %b, expected %b", id, actual, expected)
		}
	}
	if actual := state.findApplied(takedowns, nil, time.Unix(1, 0)); actual != 0 {
		t.Errorf("before the purge of a former pack: actual mask %b, expected 0", actual)
	}
}
