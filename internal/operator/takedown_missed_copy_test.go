package operator

import (
	"testing"
	"time"
)

func TestPendingTakedownSparesACopyThatAMissedVersionAdded(t *testing.T) {
	for packName, files := range map[string]sourceFiles{
		"one": {"day/film": "A", "winner": "A", "x": "C"},
		"":    {"winner": "A", "x": "C"},
	} {
		original := initDirectory(t)
		publishFiles(t, original, PackOptions{Name: "one"}, sourceFiles{"day/film": "A", "day/short": "B"})
		recovered := recoverCopy(t, original, 0)
		publishFiles(t, original, PackOptions{Name: packName}, files)
		takeDown(t, recovered, "one/day", time.Now().Add(time.Hour))
		recoverFrom(t, recovered, original)
		files["x"] = "D"
		publishFiles(t, recovered, PackOptions{Name: packName}, files)
		expectDeleted(t, recovered, recovered.Catalog().NewestVersion())
		expectDeleted(t, recovered, 1, "day/short")
	}
}

// This is an expected failure: journal/bug-immediate-takedown-deletes-missed-copy.md.
func TestKnownIssueImmediateTakedownDeletesACopyThatAMissedVersionAdded(t *testing.T) {
	for isCopyMissed, expectedDeleted := range map[bool][]string{false: nil, true: {"day/film", "winner"}} {
		original, options := initDirectory(t), PackOptions{Name: "one"}
		publishFiles(t, original, options, sourceFiles{"day/film": "A", "day/short": "B"})
		files := sourceFiles{"day/film": "A", "winner": "A", "x": "C"}
		if !isCopyMissed {
			publishFiles(t, original, options, files)
		}
		recovered := recoverCopy(t, original, 0)
		if isCopyMissed {
			publishFiles(t, original, options, files)
		}
		takeDown(t, recovered, "one/day", time.Time{})
		recoverFrom(t, recovered, original)
		files["x"] = "D"
		publishFiles(t, recovered, options, files)
		expectDeleted(t, recovered, recovered.Catalog().NewestVersion(), expectedDeleted...)
	}
}
