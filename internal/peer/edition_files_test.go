package peer

import (
	"fmt"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/catalog"
)

func TestSmallFileFollowsItsOriginal(t *testing.T) {
	t.Parallel()
	ready, pending := inventory.FileProgress{IsReady: true}, inventory.FileProgress{Size: 2, HeldBytes: 1}
	for name, test := range map[string]struct {
		small, original inventory.FileProgress
		isInUse         bool
		expected        string
	}{
		"both are pending":             {pending, pending, false, "{false false false map[]}"},
		"the small one is ready":       {ready, pending, false, "{true false false map[]}"},
		"the original is ready":        {pending, ready, false, "{true false false map[remove:[Small/a.mp4]]}"},
		"both are ready":               {ready, ready, false, "{true true false map[remove:[Small/a.mp4]]}"},
		"the small one is playing":     {ready, ready, true, "{true false true map[]}"},
		"the original is skipped":      {pending, inventory.FileProgress{Preference: selection.PreferSkip}, false, "{false false false map[skip:[Small/a.mp4]]}"},
		"it was skipped afterwards":    {ready, inventory.FileProgress{Preference: selection.PreferSkip}, false, "{true false false map[]}"},
		"the original is removed":      {ready, inventory.FileProgress{Preference: selection.PreferRemove}, false, "{true false false map[remove:[Small/a.mp4]]}"},
		"its takedown may be undone":   {pending, inventory.FileProgress{Preference: selection.PreferRemove, IsTakenDown: true}, false, "{false false false map[]}"},
		"the member has skipped small": {inventory.FileProgress{Preference: selection.PreferSkip}, pending, false, "{false false false map[]}"},
	} {
		test.small.Path, test.small.Original, test.original.Path = "Small/a.mp4", "a.mkv", "a.mkv"
		comparison := compareFiles([]inventory.FileProgress{test.small, test.original}, "Small", func(string) bool { return test.isInUse })
		if actual := fmt.Sprint(comparison); actual != test.expected {
			t.Errorf("%s: actual %s, expected %s", name, actual, test.expected)
		}
	}
}

// The member held an earlier version, and the current one was suspended before its file table arrived.
func TestClosedEditionIsNoLongerHeld(t *testing.T) {
	t.Parallel()
	member := &Peer{config: Config{StateDirectory: t.TempDir()}}
	var full packProgress
	full.editionPlan = editionPlan{isHeld: true, hasReplacedFiles: true}
	if actual := member.planEdition(full, catalog.Pack{}, true, 0); actual != (editionPlan{}) {
		t.Errorf("actual %+v, expected an empty plan", actual)
	}
}
