package peer

import (
	"fmt"
	"testing"

	"pollen/internal/peer/store"
)

func TestSmallFileFollowsItsOriginal(t *testing.T) {
	t.Parallel()
	ready, pending := store.FileProgress{IsReady: true}, store.FileProgress{Size: 2, HeldBytes: 1}
	for name, test := range map[string]struct {
		small, original store.FileProgress
		isInUse         bool
		expected        string
	}{
		"both are pending":             {pending, pending, false, "{false false false map[]}"},
		"the small one is ready":       {ready, pending, false, "{true false false map[]}"},
		"the original is ready":        {pending, ready, false, "{true false false map[remove:[Small/a.mp4]]}"},
		"both are ready":               {ready, ready, false, "{true true false map[remove:[Small/a.mp4]]}"},
		"the small one is playing":     {ready, ready, true, "{true false true map[]}"},
		"the original is skipped":      {pending, store.FileProgress{Preference: store.PreferSkip}, false, "{false false false map[skip:[Small/a.mp4]]}"},
		"it was skipped afterwards":    {ready, store.FileProgress{Preference: store.PreferSkip}, false, "{true false false map[]}"},
		"the original is removed":      {ready, store.FileProgress{Preference: store.PreferRemove}, false, "{true false false map[remove:[Small/a.mp4]]}"},
		"its takedown may be undone":   {pending, store.FileProgress{Preference: store.PreferRemove, IsTakenDown: true}, false, "{false false false map[]}"},
		"the member has skipped small": {store.FileProgress{Preference: store.PreferSkip}, pending, false, "{false false false map[]}"},
	} {
		test.small.Path, test.small.Original, test.original.Path = "Small/a.mp4", "a.mkv", "a.mkv"
		comparison := compareFiles([]store.FileProgress{test.small, test.original}, "Small", func(string) bool { return test.isInUse })
		if actual := fmt.Sprint(comparison); actual != test.expected {
			t.Errorf("%s: actual %s, expected %s", name, actual, test.expected)
		}
	}
}
