package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
)

// takeDownWithoutSealedTarget signs a takedown whose paths only the private table has, as earlier releases do.
func takeDownWithoutSealedTarget(t *testing.T, directory *Directory, path string, at time.Time) {
	t.Helper()
	takeDown(t, directory, path, at)
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		removeSealedTargets(next)
		return nil
	}))
}

func TestLostCorrectionsArePublishedDespiteAScheduledTakedown(t *testing.T) {
	for isSealed, schedule := range map[bool]func(*testing.T, *Directory, string, time.Time){true: takeDown, false: takeDownWithoutSealedTarget} {
		original, at := initDirectory(t), time.Now().Add(time.Hour)
		runTakedownStep(t, original, "publish one film=A x=B")
		recovered := recoverCopy(t, original, 0)
		for _, step := range []string{"publish two y=C", "publish three z=D"} {
			runTakedownStep(t, original, step)
		}
		schedule(t, original, "one/film", at)
		runTakedownStep(t, recovered, "publish one film=E x=B")
		version := recovered.Catalog().NewestVersion()
		recoverFrom(t, recovered, original)
		for _, step := range []string{"publish two y=F", "publish three z=G"} {
			runTakedownStep(t, recovered, step)
		}
		if actual := recovered.Catalog().Takedowns[0].MayLackFiles; actual == isSealed {
			t.Errorf("actual MayLackFiles %t, expected %t", actual, !isSealed)
		}
		if !isSealed {
			takeDown(t, recovered, "one/film", at)
		}
		expectDeleted(t, recovered, version, "film")
	}
}

func TestReplacementOfALostVersionMarksATakedownWithoutPaths(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	runTakedownStep(t, original, "publish one film=A x=B")
	takeDownWithoutSealedTarget(t, original, "one/film", distantTime)
	recoverFrom(t, backup, original)
	if runTakedownStep(t, backup, "publish one film=C x=B"); !backup.Catalog().Takedowns[0].MayLackFiles {
		t.Error("the takedown counts as complete without the new cut")
	}
}

func TestRecoveredTakedownSparesAFileThatALostVersionMovedAway(t *testing.T) {
	original := initDirectory(t)
	publishFiles(t, original, PackOptions{}, sourceFiles{"day/winner": "A", "day/film": "B"})
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{}, sourceFiles{"winner": "A", "day/film": "B"})
	takeDown(t, original, "day", time.Now().Add(time.Hour))
	recoverFrom(t, backup, original)
	publishFiles(t, backup, PackOptions{}, sourceFiles{"winner": "A", "day/film": "B", "notes": "C"})
	expectDeleted(t, backup, backup.Catalog().PackVersion(), "day/film")
}

func TestSealedTargetsNeverFillTheCatalog(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{}
	var paths []string
	for index := range 50 {
		path := fmt.Sprintf("%0200d", index)
		files[path], paths = path, append(paths, path)
	}
	publishFiles(t, directory, PackOptions{}, files)
	plan, err := directory.PlanTakedown(paths)
	requireNoError(t, err)
	requireNoError(t, directory.AddTakedown(plan, distantTime))
	takeDown(t, directory, paths[0], distantTime)
	if actual := directory.Catalog().Takedowns; actual[0].SealedTarget != nil || actual[1].SealedTarget == nil {
		t.Fatalf("actual takedowns %+v, expected a sealed target only in the second", actual)
	}
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		next.Groups = map[string]catalog.MemberSet{strings.Repeat("g", (catalog.MaxSize-len(next.Signed()))/2): nil} // History repeats the name.
		return nil
	}))
}

func runTakedownSteps(t *testing.T, directory *Directory, steps ...string) {
	t.Helper()
	for _, step := range steps {
		runTakedownStep(t, directory, step)
	}
}

func expectMayLackFiles(t *testing.T, directory *Directory, expected bool) {
	t.Helper()
	takedowns := directory.Catalog().Takedowns
	if actual := takedowns[len(takedowns)-1].MayLackFiles; actual != expected {
		t.Errorf("actual MayLackFiles %t, expected %t", actual, expected)
	}
}

func TestTakedownKeepsAFileThatAMissedVersionRenamed(t *testing.T) {
	for _, at := range []time.Time{{}, time.Now().Add(-time.Second), time.Now().Add(time.Hour)} {
		original := initDirectory(t)
		runTakedownStep(t, original, "publish one film=A x=B")
		recovered := recoverCopy(t, original, 0)
		runTakedownStep(t, original, "publish one renamed=A x=B")
		runTakedownStep(t, recovered, "publish two y=C")
		takeDown(t, recovered, "one/film", at)
		recoverFrom(t, recovered, original)
		for _, step := range []string{"publish one renamed=A x=B", "publish one renamed=A x=B", "publish two y=D"} {
			runTakedownStep(t, recovered, step)
			expectDeleted(t, recovered, 2, "renamed")
			expectMayLackFiles(t, recovered, false)
		}
	}
}

func TestImmediateTakedownIsUnconfirmedIfAMissedVersionHasAnotherCut(t *testing.T) {
	for step, hasCut := range map[string]bool{"publish one film=C x=B": true, "publish one film=A x=C": false} {
		original := initDirectory(t)
		runTakedownStep(t, original, "publish one film=A x=B")
		recovered := recoverCopy(t, original, 0)
		runTakedownStep(t, original, step)
		takeDown(t, recovered, "one/film", time.Time{})
		recoverFrom(t, recovered, original)
		expectMayLackFiles(t, recovered, true)
		runTakedownStep(t, recovered, step)
		expectMayLackFiles(t, recovered, hasCut)
	}
}

func TestAppliedTakedownIsUnconfirmedIfACutReplacesALostVersion(t *testing.T) {
	original := initDirectory(t)
	runTakedownStep(t, original, "publish one film=A x=B")
	recovered := recoverCopy(t, original, 0)
	runTakedownStep(t, original, "publish one film=C x=B")
	takeDown(t, recovered, "one/film", time.Now().Add(-time.Second))
	recoverFrom(t, recovered, original)
	runTakedownStep(t, recovered, "publish one film=C x=D")
	version := recovered.Catalog().NewestVersion()
	expectDeleted(t, recovered, version)
	expectMayLackFiles(t, recovered, true)
	takeDown(t, recovered, "one/film", time.Time{})
	requireNoError(t, recovered.CancelTakedown(1))
	expectDeleted(t, recovered, version, "film")
	expectMayLackFiles(t, recovered, false)
}

func TestAppliedTakedownIsUnconfirmedIfALostVersionOfItsPackIsReplaced(t *testing.T) {
	for _, at := range []time.Time{{}, time.Now().Add(-time.Second)} {
		for _, test := range []struct {
			missedStep, replacementStep string
			mayLackFiles                bool
		}{
			{"publish one film=C x=B", "publish one x=B", true},
			{"publish one film=C x=B", "publish one film=A x=B", true},
			{"publish two y=C", "publish two y=D", false},
		} {
			original := initDirectory(t)
			runTakedownStep(t, original, "publish one film=A x=B")
			recovered := recoverCopy(t, original, 0)
			runTakedownStep(t, original, test.missedStep)
			takeDown(t, recovered, "one/film", at)
			recoverFrom(t, recovered, original)
			runTakedownSteps(t, recovered, test.replacementStep, "publish three z=E")
			expectMayLackFiles(t, recovered, test.mayLackFiles)
			takeDown(t, recovered, "one/film", time.Time{})
			expectMayLackFiles(t, recovered, false)
		}
	}
}

func TestLostVersionsOfTwoExpiringPacksAreReplacedInTurn(t *testing.T) {
	original := initDirectory(t)
	runTakedownSteps(t, original, "publish one a=A", "publish two b=B")
	recovered := recoverCopy(t, original, 0)
	runTakedownSteps(t, original, "publish one a=A x=C", "publish two b=B y=D")
	takeDown(t, recovered, "one", time.Now().Add(time.Hour))
	takeDown(t, recovered, "two", time.Now().Add(time.Hour))
	recoverFrom(t, recovered, original)
	runTakedownSteps(t, recovered, "publish one a=A x=E", "publish two b=B y=F")
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion()-1, "a", "x")
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion(), "b", "y")
	expectMayLackFiles(t, recovered, false)
}

// mergeMissedVersions returns a directory that took one/film down without knowledge of missedSteps, and then merged their catalog.
func mergeMissedVersions(t *testing.T, at time.Time, missedSteps ...string) *Directory {
	t.Helper()
	original := initDirectory(t)
	runTakedownStep(t, original, "publish one film=A x=B")
	recovered := recoverCopy(t, original, 0)
	runTakedownSteps(t, original, missedSteps...)
	takeDown(t, recovered, "one/film", at)
	recoverFrom(t, recovered, original)
	return recovered
}

func TestTakedownIsUnconfirmedIfMissedVersionsMayHaveRenamedACut(t *testing.T) {
	for _, at := range []time.Time{{}, time.Now().Add(time.Hour)} {
		for lastStep, mayLackFiles := range map[string]bool{"publish one renamed=C x=B": true, "publish one x=B": false, "publish one film=A x=B y=C": false} {
			recovered := mergeMissedVersions(t, at, "publish one film=C x=B", lastStep)
			runTakedownStep(t, recovered, lastStep)
			if mayLackFiles {
				expectDeleted(t, recovered, recovered.Catalog().NewestVersion())
			}
			runTakedownStep(t, recovered, "publish two z=D")
			expectDeleted(t, recovered, 1, "film")
			expectMayLackFiles(t, recovered, mayLackFiles)
		}
	}
}

func TestPendingTakedownSparesACopyInAMissedPack(t *testing.T) {
	original := initDirectory(t)
	runTakedownStep(t, original, "publish one film=A x=B")
	recovered := recoverCopy(t, original, 0)
	runTakedownStep(t, original, "publish two winner=A y=C")
	takeDown(t, recovered, "one", time.Now().Add(time.Hour))
	recoverFrom(t, recovered, original)
	runTakedownStep(t, recovered, "publish two winner=A y=D")
	expectDeleted(t, recovered, 1, "x")
}
