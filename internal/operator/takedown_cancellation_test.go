package operator

import (
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
)

// expectRestored checks whether the files of the first takedown, which must be cancelled, count as restored.
func expectRestored(t *testing.T, directory *Directory, expected bool) {
	t.Helper()
	takedowns := directory.Catalog().Takedowns
	if _, actual := catalog.FindCancellationTime(takedowns, 1); actual != expected || len(takedowns[0].Digests) > 0 {
		t.Errorf("actual isCancelled %t, expected %t for %+v", actual, expected, takedowns)
	}
}

func TestCancellationRestoresFilesOnlyWithTheLastTakedown(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A", "x": "B"})
	takeDown(t, directory, "film", distantTime)
	directory = recoverCopy(t, directory, 0)
	takeDown(t, directory, "film", time.Time{})
	for number := 1; number <= 2; number++ {
		requireNoError(t, directory.CancelTakedown(number))
		expectRestored(t, directory, number == 2)
	}
}

func TestCancellationTimeIsNotBeforeTheScheduledTime(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A", "x": "B"})
	takeDown(t, directory, "film", distantTime)
	requireNoError(t, directory.CancelTakedown(1))
	if actual := directory.Catalog().Takedowns[0].CancellationTime; actual != distantTime.Unix() {
		t.Errorf("actual CancellationTime %d, expected %d", actual, distantTime.Unix())
	}
}

func TestRepeatedTakedownRestoresNoFile(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A", "x": "B"})
	takeDown(t, directory, "film", time.Time{})
	directory = recoverCopy(t, directory, 0)
	takeDown(t, directory, "film", time.Time{})
	expectRestored(t, directory, false)
}

func TestOnlyAnImmediateTakedownOfTheSameFilesRepeatsACancelledOne(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A", "x": "B", "y": "C"})
	takeDown(t, directory, "film", time.Time{})
	requireNoError(t, directory.CancelTakedown(1))
	takeDown(t, directory, "x", time.Time{})
	takeDown(t, directory, "film", distantTime)
	takeDown(t, directory, "film", time.Time{})
	if takedowns := directory.Catalog().Takedowns; takedowns[0].RepetitionID != takedowns[3].ID || takedowns[0].RepetitionTime == 0 {
		t.Errorf("actual takedowns %+v, expected the fourth to repeat the first", takedowns)
	}
}

func TestTakedownOfADirectoryRepeatsThatOfItsFile(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"moth/film": "A", "moth/poster": "B", "x": "C"})
	takeDown(t, directory, "moth/film", time.Time{})
	requireNoError(t, directory.CancelTakedown(1))
	takeDown(t, directory, "moth", time.Time{})
	requireNoError(t, directory.CancelTakedown(2))
	takeDown(t, directory, "moth/film", time.Time{})
	if takedowns := directory.Catalog().Takedowns; takedowns[0].RepetitionID != takedowns[1].ID || takedowns[1].RepetitionTime != 0 {
		t.Errorf("actual takedowns %+v, expected only the second to repeat the first", takedowns)
	}
}
