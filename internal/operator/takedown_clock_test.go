package operator

import (
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

// publishFilmAt publishes a pack with one file, on a machine whose clock shows now.
func publishFilmAt(t *testing.T, directory *Directory, packName, contents string, now time.Time) {
	t.Helper()
	source := filepath.Dir(writeTemporaryFile(t, "film", contents))
	_, err := directory.PublishPack(t.Context(), PackOptions{Name: packName}, source, manifest.BuildOptions{Published: now})
	requireNoError(t, err)
}

func expectOmitsLaterFiles(t *testing.T, directory *Directory, expected bool) {
	t.Helper()
	if actual := directory.Catalog().Takedowns[0].OmitsLaterFiles; actual != expected {
		t.Errorf("actual OmitsLaterFiles %v, expected %v", actual, expected)
	}
}

func TestCutUnderAFastClockMarksTheTakedownUntilItIsAdded(t *testing.T) {
	directory, fastTime := initDirectory(t), time.Now().Add(24*time.Hour)
	runTakedownSteps(t, directory, "publish one film=A", "later one/film")
	publishFilmAt(t, directory, "two", "B", fastTime)
	expectOmitsLaterFiles(t, directory, false)

	publishFilmAt(t, directory, "one", "C", fastTime)
	expectOmitsLaterFiles(t, directory, true)
	expectDeleted(t, directory, 3)
	spared, err := directory.ListTakedownExceptions()
	if actual := spared[directory.Catalog().Takedowns[0].ID].SparedPaths; err != nil || len(actual) > 0 {
		t.Errorf("actual spared paths %q and error %v, expected neither", actual, err)
	}

	publishFilmAt(t, directory, "one", "C", time.Now())
	expectOmitsLaterFiles(t, directory, false)
	expectDeleted(t, directory, 3, "film")
}

func TestLimitSlowClockAddsAReplacementToAnAppliedTakedown(t *testing.T) {
	directory, now := initDirectory(t), time.Now()
	publishFilmAt(t, directory, "one", "A", now.Add(-3*time.Hour))
	takeDown(t, directory, "one/film", now.Add(-time.Hour))
	publishFilmAt(t, directory, "one", "B", now.Add(-2*time.Hour))
	expectDeleted(t, directory, 2, "film")
}
