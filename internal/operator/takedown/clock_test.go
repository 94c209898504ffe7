package takedown_test

import (
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/manifest"
)

// publishFilmAt publishes a pack with one file, on a machine whose clock shows now.
func publishFilmAt(t *testing.T, directory *operator.Directory, packName, contents string, now time.Time) {
	t.Helper()
	source := filepath.Dir(operatortest.WriteTemporaryFile(t, "film", contents))
	_, err := publish.Pack(t.Context(), directory, publish.PackOptions{Name: packName}, source, manifest.BuildOptions{Published: now})
	operatortest.RequireNoError(t, err)
}

func expectOmitsLaterFiles(t *testing.T, directory *operator.Directory, expected bool) {
	t.Helper()
	if actual := directory.Catalog().Takedowns[0].OmitsLaterFiles; actual != expected {
		t.Errorf("actual OmitsLaterFiles %v, expected %v", actual, expected)
	}
}

func TestCutUnderAFastClockMarksTheTakedownUntilItIsAdded(t *testing.T) {
	t.Parallel()
	directory, fastTime := operatortest.InitDirectory(t), time.Now().Add(24*time.Hour)
	runTakedownSteps(t, directory, "publish one film=A", "later one/film")
	publishFilmAt(t, directory, "two", "B", fastTime)
	expectOmitsLaterFiles(t, directory, false)

	publishFilmAt(t, directory, "one", "C", fastTime)
	expectOmitsLaterFiles(t, directory, true)
	expectDeleted(t, directory, 3)
	spared, err := takedown.ListExceptions(directory)
	if actual := spared[directory.Catalog().Takedowns[0].ID].SparedPaths; err != nil || len(actual) > 0 {
		t.Errorf("actual spared paths %q and error %v, expected neither", actual, err)
	}

	publishFilmAt(t, directory, "one", "C", time.Now())
	expectOmitsLaterFiles(t, directory, false)
	expectDeleted(t, directory, 3, "film")
}
