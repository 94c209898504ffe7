package operator_test

import (
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/protocol/catalog"
)

func TestKeptVersionKeepsItsRecord(t *testing.T) {
	winner := operatortest.InitDirectory(t)
	loser := operatortest.CopyDirectory(t, winner)
	makeOriginal(t, loser)
	publishText(t, winner, "a")
	publishText(t, loser, "b") // It has the same version number, and a higher epoch.
	operatortest.RecoverWithLog(t, loser, winner)
	operatortest.RequireNoError(t, operatortest.RecoverAt(winner, time.Now().Add(time.Hour)))
	operatortest.RequireNoError(t, winner.UpdateCatalog(func(next *catalog.Catalog) error {
		header := *next.Manifest
		header.Deadline = header.Deadline.Add(time.Hour)
		next.Manifest = &header
		return nil
	}))
	if operatortest.RecoverWithLog(t, winner, loser); !hasEveryPackRecord(winner.State()) {
		t.Errorf("actual %s has the record of other files", winner.Catalog().Describe())
	}
}
