package takedown_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// expectDeleted takes the paths of version that a member without any key deletes once every takedown is due.
func expectDeleted(t *testing.T, directory *operator.Directory, version uint64, expected ...string) {
	t.Helper()
	record, err := directory.ReadPackRecord(version)
	operatortest.RequireNoError(t, err)
	source, err := directory.OpenSource(&record.Header)
	operatortest.RequireNoError(t, err)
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

func TestTakedownCoversEveryFormOfItsContents(t *testing.T) {
	for _, isClearCopyWithdrawn := range []bool{false, true} {
		directory := operatortest.InitDirectory(t)
		operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"film": "A", "x": "B"})
		operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Premiere", Embargoes: []string{"*"}}, operatortest.SourceFiles{"film": "A"})
		if isClearCopyWithdrawn {
			operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"x": "B"})
			operatortest.TakeDown(t, directory, "Screeners/x", time.Time{})
		} else {
			operatortest.TakeDown(t, directory, "Screeners", time.Time{})
		}
		expectDeleted(t, directory, 1, "x")
		operatortest.TakeDown(t, directory, "Premiere", time.Time{})
		expectDeleted(t, directory, 1, "film", "x")
		expectDeleted(t, directory, 2, "film")
	}
}

func TestEmbargoRefusesContentsThatAreTakenDownInTheClear(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"film": "A"})
	operatortest.TakeDown(t, directory, "Screeners", time.Time{})
	_, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{Name: "Premiere", Embargoes: []string{"*"}}, operatortest.SourceFiles{"film": "A"})
	operatortest.AssertErrorContains(t, err, "taken down")
}

func TestExpirySparesEveryFormOfContentsThatArePublishedElsewhere(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Day 1", Embargoes: []string{"film"}}, operatortest.SourceFiles{"film": "A", "x": "B"})
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(directory, 1))
	operatortest.TakeDown(t, directory, "Day 1", time.Now().Add(time.Hour))
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Winners"}, operatortest.SourceFiles{"film": "A"})
	expectDeleted(t, directory, 1, "x")
	expectDeleted(t, directory, 2)
}

func TestTakedownSparesAFileThatReplacedATakenDownOne(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Trailer": "wrong", "Press/kit": "B"})
	operatortest.TakeDown(t, directory, "Trailer", time.Time{})
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Trailer": "right", "Press/Trailer": "right", "Press/kit": "B"})
	operatortest.TakeDown(t, directory, "Press", time.Time{})
	expectDeleted(t, directory, 2, "Press/kit")
}

func TestExpiryFollowsNoAmbiguousDuplicate(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Day 1/film": "A", "Day 1/sponsors": "S", "Day 2/sponsors": "S"})
	operatortest.TakeDown(t, directory, "Day 1", time.Now().Add(time.Hour))
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Day 1/film": "A", "Renamed/sponsors": "S"})
	expectDeleted(t, directory, 2, "Day 1/film")
}

func TestScheduledTakedownSurvivesALostVersion(t *testing.T) {
	original := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"film": "A", "x": "B"})
	operatortest.TakeDown(t, original, "film", time.Now().Add(time.Hour))
	backup := operatortest.CopyDirectory(t, original)
	operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"film": "new cut", "x": "B"})
	files := operatortest.SourceFiles{"renamed": "new cut", "x": "B"}
	operatortest.PublishFiles(t, original, publish.PackOptions{}, files)
	operatortest.RecoverFrom(t, backup, original)
	files["y"] = "C"
	operatortest.PublishFiles(t, backup, publish.PackOptions{}, files)
	expectDeleted(t, backup, backup.Catalog().PackVersion(), "renamed")
}

func TestCorrectionWaitsForTheLostPathsOfAScheduledTakedown(t *testing.T) {
	original, at := operatortest.InitDirectory(t), time.Now().Add(time.Hour)
	operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"film": "A", "x": "B"})
	backup := operatortest.CopyDirectory(t, original)
	operatortest.TakeDown(t, original, "film", at)
	operatortest.RecoverFrom(t, backup, original)
	files := operatortest.SourceFiles{"film": "new cut", "x": "B"}
	_, err := operatortest.PublishEmbargoed(t, backup, publish.PackOptions{}, files)
	operatortest.AssertErrorContains(t, err, "lost the paths of the scheduled takedown 1")
	operatortest.TakeDown(t, backup, "film", at)
	operatortest.RequireNoError(t, takedown.Cancel(backup, 1))
	operatortest.PublishFiles(t, backup, publish.PackOptions{}, files)
	expectDeleted(t, backup, backup.Catalog().PackVersion(), "film")
}

func TestCancellationRestoresContentsThatALaterTakedownShares(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"one/film": "A", "one/x": "B", "two/film": "A", "two/y": "C"})
	operatortest.TakeDown(t, directory, "one", time.Time{})
	operatortest.TakeDown(t, directory, "two", time.Time{})
	operatortest.RequireNoError(t, takedown.Cancel(directory, 1))
	expectDeleted(t, directory, 1, "two/y")
}

func TestPlanStatesWhatSharedPiecesKeep(t *testing.T) {
	for layout, expected := range map[manifest.Layout]int64{0: 0, manifest.Packed: 1<<20 + 5} {
		directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"a": "1234", "film": strings.Repeat("A", 3<<20+5), "z": "1234"}
		_, err := publish.DefaultPack(t.Context(), directory, operatortest.WriteSourceFiles(t, files), manifest.BuildOptions{PieceSize: 1 << 20, Layout: layout})
		operatortest.RequireNoError(t, err)
		if plan, err := takedown.NewPlan(directory, []string{"film"}); err != nil || plan.MaxKeptSize != expected {
			t.Errorf("layout %d: actual MaxKeptSize %d, %v, expected %d", layout, plan.MaxKeptSize, err, expected)
		}
	}
}

func TestCancellationKeepsContentsThatWereTakenDownBeforeItsCopy(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Day 1"}, operatortest.SourceFiles{"film": "A", "x": "B"})
	operatortest.TakeDown(t, directory, "Day 1/film", time.Time{})
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Best of"}, operatortest.SourceFiles{"film": "A", "y": "C"})
	operatortest.TakeDown(t, directory, "Best of", time.Time{})
	operatortest.RequireNoError(t, takedown.Cancel(directory, 2))
	expectDeleted(t, directory, 1, "film")
	expectDeleted(t, directory, 2, "film")
}

func TestCancellationKeepsContentsThatAnUndoBroughtBack(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Day 1"}, operatortest.SourceFiles{"film": "A", "x": "B"})
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"film": "A", "y": "C"})
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"film": "new cut", "y": "C"})
	operatortest.TakeDown(t, directory, "Day 1/film", time.Time{})
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"film": "A", "y": "C"})
	operatortest.TakeDown(t, directory, "Screeners", time.Time{})
	operatortest.RequireNoError(t, takedown.Cancel(directory, 2))
	expectDeleted(t, directory, 1, "film")
}

func TestSparedFileStaysListedAfterItsCopyIsWithdrawn(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Day 1"}, operatortest.SourceFiles{"film": "A", "x": "B"})
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Day 2"}, operatortest.SourceFiles{"film": "A", "y": "C"})
	operatortest.TakeDown(t, directory, "Day 1", time.Time{})
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Day 2"}, operatortest.SourceFiles{"y": "C"})
	expectDeleted(t, directory, 1, "x")
	spared, err := takedown.ListExceptions(directory)
	if actual := spared[directory.Catalog().Takedowns[0].ID].SparedPaths; err != nil || !slices.Equal(actual, []string{"Day 1/film"}) {
		t.Errorf("actual spared paths %q, %v, expected the film", actual, err)
	}
}

func TestRenamedFilmStaysInItsTakedownAfterAMistakenWithdrawal(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitDirectory(t)
	runTakedownSteps(t, directory, "publish one film=A x=B", "later one/film", "publish one renamed=A x=B", "publish one x=B", "publish one renamed=A x=B")
	expectDeleted(t, directory, 4, "renamed")
}

func TestSecondOfTwoSimultaneousTakedownsDeletesTheSharedFilm(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitDirectory(t)
	runTakedownSteps(t, directory, "publish one film=A x=B", "publish two film=A y=C")
	plan, err := takedown.NewPlan(directory, []string{"one"})
	operatortest.RequireNoError(t, err)
	runTakedownSteps(t, directory, "now two")
	operatortest.RequireNoError(t, takedown.Add(directory, plan, time.Time{}))
	expectDeleted(t, directory, 1, "film", "x")
}
