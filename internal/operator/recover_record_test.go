package operator

import (
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
)

func TestKeptVersionKeepsItsRecord(t *testing.T) {
	winner := initDirectory(t)
	loser := copyDirectory(t, winner)
	makeOriginal(t, loser)
	publishText(t, winner, "a")
	publishText(t, loser, "b") // It has the same version number, and a higher epoch.
	recoverWithLog(t, loser, winner)
	requireNoError(t, winner.recoverAt(time.Now().Add(time.Hour)))
	requireNoError(t, winner.updateCatalog(func(next *catalog.Catalog) error {
		header := *next.Manifest
		header.Deadline = header.Deadline.Add(time.Hour)
		next.Manifest = &header
		return nil
	}))
	if recoverWithLog(t, winner, loser); !hasEveryPackRecord(winner.State()) {
		t.Errorf("actual %s has the record of other files", winner.Catalog().Describe())
	}
}
