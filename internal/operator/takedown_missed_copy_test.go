package operator

import (
	"testing"
	"time"
)

// It passes only while the takedown has "winner" (journal/bug-takedown-deletes-missed-copy.md).
func TestKnownIssueTakedownDeletesACopyThatAMissedVersionAdded(t *testing.T) {
	for packName, test := range map[string]struct {
		files           sourceFiles
		expectedDeleted []string
	}{
		"one": {sourceFiles{"day/film": "A", "winner": "A", "x": "C"}, []string{"day/film", "winner"}},
		"":    {sourceFiles{"winner": "A", "x": "C"}, []string{"winner"}},
	} {
		original := initDirectory(t)
		publishFiles(t, original, PackOptions{Name: "one"}, sourceFiles{"day/film": "A", "day/short": "B"})
		recovered := recoverCopy(t, original, 0)
		publishFiles(t, original, PackOptions{Name: packName}, test.files)
		takeDown(t, recovered, "one/day", time.Now().Add(time.Hour))
		recoverFrom(t, recovered, original)
		test.files["x"] = "D"
		publishFiles(t, recovered, PackOptions{Name: packName}, test.files)
		expectDeleted(t, recovered, recovered.Catalog().NewestVersion(), test.expectedDeleted...)
	}
}
