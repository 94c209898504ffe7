package operator

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func takeDown(t *testing.T, directory *Directory, path string, at time.Time) {
	t.Helper()
	plan, err := directory.PlanTakedown([]string{path})
	requireNoError(t, errors.Join(err, directory.AddTakedown(plan, at)))
}

// expectDeleted takes the paths of version that a member without any key deletes once every takedown is due.
func expectDeleted(t *testing.T, directory *Directory, version uint64, expected ...string) {
	t.Helper()
	record, err := directory.readPackRecord(version)
	requireNoError(t, err)
	source, err := directory.OpenSource(&record.Header)
	requireNoError(t, err)
	_, digests := catalog.FindDueTakedowns(directory.Catalog().Takedowns, time.Now().AddDate(1, 0, 0))
	var actual []string
	for _, file := range source.Table().Files {
		if slices.Contains(digests, file.PublicDigest()) {
			actual = append(actual, file.Path)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("version %d: actual deleted files %q, expected %q", version, actual, expected)
	}
}

func publishFiles(t *testing.T, directory *Directory, target PackOptions, files sourceFiles) {
	t.Helper()
	_, err := publishEmbargoed(t, directory, target, files)
	requireNoError(t, err)
}

func TestTakedownCoversEveryFormOfItsContents(t *testing.T) {
	for _, isClearCopyWithdrawn := range []bool{false, true} {
		directory := initDirectory(t)
		publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"film": "A", "x": "B"})
		publishFiles(t, directory, PackOptions{Name: "Premiere", Embargoes: []string{"*"}}, sourceFiles{"film": "A"})
		if isClearCopyWithdrawn {
			publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"x": "B"})
			takeDown(t, directory, "Screeners/x", time.Time{})
		} else {
			takeDown(t, directory, "Screeners", time.Time{})
		}
		expectDeleted(t, directory, 1, "x")
		takeDown(t, directory, "Premiere", time.Time{})
		expectDeleted(t, directory, 1, "film", "x")
		expectDeleted(t, directory, 2, "film")
	}
}

func TestEmbargoRefusesContentsThatAreTakenDownInTheClear(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"film": "A"})
	takeDown(t, directory, "Screeners", time.Time{})
	_, err := publishEmbargoed(t, directory, PackOptions{Name: "Premiere", Embargoes: []string{"*"}}, sourceFiles{"film": "A"})
	assertErrorContains(t, err, "taken down")
}

func TestExpirySparesEveryFormOfContentsThatArePublishedElsewhere(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 1", Embargoes: []string{"film"}}, sourceFiles{"film": "A", "x": "B"})
	requireNoError(t, directory.ReleaseEmbargo(1))
	takeDown(t, directory, "Day 1", time.Now().Add(time.Hour))
	publishFiles(t, directory, PackOptions{Name: "Winners"}, sourceFiles{"film": "A"})
	expectDeleted(t, directory, 1, "x")
	expectDeleted(t, directory, 2)
}

func TestTakedownSparesAFileThatReplacedATakenDownOne(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"Trailer": "wrong", "Press/kit": "B"})
	takeDown(t, directory, "Trailer", time.Time{})
	publishFiles(t, directory, PackOptions{}, sourceFiles{"Trailer": "right", "Press/Trailer": "right", "Press/kit": "B"})
	takeDown(t, directory, "Press", time.Time{})
	expectDeleted(t, directory, 2, "Press/kit")
}

func TestExpiryFollowsNoAmbiguousDuplicate(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"Day 1/film": "A", "Day 1/sponsors": "S", "Day 2/sponsors": "S"})
	takeDown(t, directory, "Day 1", time.Now().Add(time.Hour))
	publishFiles(t, directory, PackOptions{}, sourceFiles{"Day 1/film": "A", "Renamed/sponsors": "S"})
	expectDeleted(t, directory, 2, "Day 1/film")
}

func TestScheduledTakedownSurvivesALostVersion(t *testing.T) {
	original := initDirectory(t)
	publishFiles(t, original, PackOptions{}, sourceFiles{"film": "A", "x": "B"})
	takeDown(t, original, "film", time.Now().Add(time.Hour))
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{}, sourceFiles{"film": "new cut", "x": "B"})
	files := sourceFiles{"renamed": "new cut", "x": "B"}
	publishFiles(t, original, PackOptions{}, files)
	recoverFrom(t, backup, original)
	files["y"] = "C"
	publishFiles(t, backup, PackOptions{}, files)
	expectDeleted(t, backup, backup.Catalog().PackVersion(), "renamed")
}

func TestCorrectionWaitsForTheLostPathsOfAScheduledTakedown(t *testing.T) {
	original, at := initDirectory(t), time.Now().Add(time.Hour)
	publishFiles(t, original, PackOptions{}, sourceFiles{"film": "A", "x": "B"})
	backup := copyDirectory(t, original)
	takeDown(t, original, "film", at)
	recoverFrom(t, backup, original)
	files := sourceFiles{"film": "new cut", "x": "B"}
	_, err := publishEmbargoed(t, backup, PackOptions{}, files)
	assertErrorContains(t, err, "lost the paths of the scheduled takedown 1")
	takeDown(t, backup, "film", at)
	requireNoError(t, backup.CancelTakedown(1))
	publishFiles(t, backup, PackOptions{}, files)
	expectDeleted(t, backup, backup.Catalog().PackVersion(), "film")
}

func TestCancellationRestoresContentsThatALaterTakedownShares(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"one/film": "A", "one/x": "B", "two/film": "A", "two/y": "C"})
	takeDown(t, directory, "one", time.Time{})
	takeDown(t, directory, "two", time.Time{})
	requireNoError(t, directory.CancelTakedown(1))
	expectDeleted(t, directory, 1, "two/y")
}

func TestPlanStatesWhatSharedPiecesKeep(t *testing.T) {
	for layout, expected := range map[manifest.Layout]int64{0: 0, manifest.Packed: 1<<20 + 5} {
		directory, files := initDirectory(t), sourceFiles{"a": "1234", "film": strings.Repeat("A", 3<<20+5), "z": "1234"}
		_, err := directory.Publish(t.Context(), writeSourceFiles(t, files), manifest.BuildOptions{PieceSize: 1 << 20, Layout: layout})
		requireNoError(t, err)
		if plan, err := directory.PlanTakedown([]string{"film"}); err != nil || plan.MaxKeptSize != expected {
			t.Errorf("layout %d: actual MaxKeptSize %d, %v, expected %d", layout, plan.MaxKeptSize, err, expected)
		}
	}
}

func TestCancellationKeepsContentsThatWereTakenDownBeforeItsCopy(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 1"}, sourceFiles{"film": "A", "x": "B"})
	takeDown(t, directory, "Day 1/film", time.Time{})
	publishFiles(t, directory, PackOptions{Name: "Best of"}, sourceFiles{"film": "A", "y": "C"})
	takeDown(t, directory, "Best of", time.Time{})
	requireNoError(t, directory.CancelTakedown(2))
	expectDeleted(t, directory, 1, "film")
	expectDeleted(t, directory, 2, "film")
}

func TestCancellationKeepsContentsThatAnUndoBroughtBack(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 1"}, sourceFiles{"film": "A", "x": "B"})
	publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"film": "A", "y": "C"})
	publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"film": "new cut", "y": "C"})
	takeDown(t, directory, "Day 1/film", time.Time{})
	publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"film": "A", "y": "C"})
	takeDown(t, directory, "Screeners", time.Time{})
	requireNoError(t, directory.CancelTakedown(2))
	expectDeleted(t, directory, 1, "film")
}

func TestSparedFileStaysListedAfterItsCopyIsWithdrawn(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 1"}, sourceFiles{"film": "A", "x": "B"})
	publishFiles(t, directory, PackOptions{Name: "Day 2"}, sourceFiles{"film": "A", "y": "C"})
	takeDown(t, directory, "Day 1", time.Time{})
	publishFiles(t, directory, PackOptions{Name: "Day 2"}, sourceFiles{"y": "C"})
	expectDeleted(t, directory, 1, "x")
	spared, err := directory.ListTakedownExceptions()
	if actual := spared[directory.Catalog().Takedowns[0].ID].SparedPaths; err != nil || !slices.Equal(actual, []string{"Day 1/film"}) {
		t.Errorf("actual spared paths %q, %v, expected the film", actual, err)
	}
}
