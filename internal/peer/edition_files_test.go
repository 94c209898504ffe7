package peer

import (
	"fmt"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func TestSmallFileFollowsItsOriginal(t *testing.T) {
	t.Parallel()
	ready, pending := inventory.FileProgress{IsReady: true}, inventory.FileProgress{Size: 2, HeldBytes: 1}
	skipped, removed := inventory.FileProgress{Preference: selection.PreferSkip}, inventory.FileProgress{Preference: selection.PreferRemove}
	for name, test := range map[string]struct {
		small, original inventory.FileProgress
		isInUse         bool
		present         selection.Preference
		expected        string
	}{
		"both are pending":             {pending, pending, false, "", "{false false false map[]}"},
		"the small one is ready":       {ready, pending, false, "", "{true false false map[]}"},
		"the original is ready":        {pending, ready, false, "", "{true false false map[Small/a.mp4:remove]}"},
		"both are ready":               {ready, ready, false, "", "{true true false map[Small/a.mp4:remove]}"},
		"the small one is playing":     {ready, ready, true, "", "{true false true map[]}"},
		"the original is skipped":      {pending, skipped, false, "", "{false false false map[Small/a.mp4:skip]}"},
		"it was skipped afterwards":    {ready, skipped, false, "", "{true false false map[]}"},
		"the original is removed":      {pending, removed, false, "", "{false false false map[Small/a.mp4:skip]}"},
		"it was removed afterwards":    {ready, removed, false, "", "{true false false map[]}"},
		"the skip is undone":           {skipped, pending, false, selection.PreferSkip, "{false false false map[]}"},
		"the original is lost again":   {removed, pending, false, selection.PreferRemove, "{false false false map[]}"},
		"its takedown may be undone":   {pending, inventory.FileProgress{Preference: selection.PreferRemove, IsTakenDown: true}, false, "", "{false false false map[]}"},
		"the member has skipped small": {skipped, pending, false, "", "{false false false map[]}"},
	} {
		test.small.Path, test.small.Original, test.original.Path = "Small/a.mp4", "a.mkv", "a.mkv"
		present := map[string]selection.Preference{test.small.Path: test.present}
		comparison := compareFiles([]inventory.FileProgress{test.small}, []inventory.FileProgress{test.original}, present, func(string) bool { return test.isInUse })
		if actual := fmt.Sprint(comparison); actual != test.expected {
			t.Errorf("%s: actual %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestEditionYieldsOnlyTheSpaceThatAPackNeeds(t *testing.T) {
	t.Parallel()
	files := []inventory.FileProgress{
		{Path: "begun", Size: 10, HeldBytes: 5}, {Path: "playing", Size: 10, HeldBytes: 2}, {Path: "ready", Size: 10, HeldBytes: 10, IsReady: true},
	}
	header := manifest.Header{PieceSize: 10, TableSize: 10, TotalSize: 40}
	tableFiles := []manifest.File{{Path: "begun", Offset: 10, Size: 10}, {Path: "playing", Offset: 20, Size: 10}, {Path: "ready", Offset: 30, Size: 10}}
	for limit, expected := range map[editionLimit]string{
		{true, 40, true}:  "map[]",
		{true, 39, false}: "map[begun:skip]",
		{true, 39, true}:  "map[begun:remove]",
		{true, 0, false}:  "map[begun:skip]",
		{true, 0, true}:   "map[begun:remove ready:remove]",
	} {
		preferences := map[string]selection.Preference{}
		limit.restrictFiles(preferences, header, tableFiles, files, func(path string) bool { return path == "playing" })
		if actual := fmt.Sprint(preferences); actual != expected {
			t.Errorf("%+v: actual %s, expected %s", limit, actual, expected)
		}
	}
}

// The member held an earlier version, and the current one was suspended before its file table arrived.
func TestClosedEditionIsNoLongerHeld(t *testing.T) {
	t.Parallel()
	member := &Peer{config: Config{StateDirectory: t.TempDir()}}
	var full packProgress
	full.editionPlan = editionPlan{isHeld: true, hasReplacedFiles: true}
	if actual := member.planEdition(full, catalog.Pack{}, true, 0, nil); actual != (editionPlan{}) {
		t.Errorf("actual %+v, expected an empty plan", actual)
	}
}
