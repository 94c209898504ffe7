package takedown_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
)

var takedownSeedCount = flag.Int("takedown-seeds", 24, "number of histories in TestTakedownHistories")

func runTakedownSteps(t *testing.T, directory *operator.Directory, steps ...string) {
	t.Helper()
	for _, step := range steps {
		operatortest.RunTakedownStep(t, directory, step)
	}
}

// mergeMissedSteps returns a directory that published "one film=A x=B", ran ownSteps after a recovery, and then learned the catalog of missedSteps.
func mergeMissedSteps(t *testing.T, missedSteps, ownSteps string) *operator.Directory {
	t.Helper()
	original := operatortest.InitDirectory(t)
	operatortest.RunTakedownStep(t, original, "publish one film=A x=B")
	recovered := operatortest.RecoverCopy(t, original, 0)
	runTakedownSteps(t, original, strings.Split(missedSteps, ";")...)
	runTakedownSteps(t, recovered, strings.Split(ownSteps, ";")...)
	operatortest.RecoverFrom(t, recovered, original)
	return recovered
}

func TestTakedownThatMissedAVersionSaysSoAndItsRepetitionIsExact(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ missedSteps, lastStep, repetition, expected string }{
		{"publish one film=C x=B", "publish one film=C x=B", "one/film", "AC"},
		{"publish one film=C x=B", "publish one x=B", "one/film", "A"},
		{"publish one renamed=A x=B", "publish one renamed=A x=B", "one/film one/renamed", "A"},
		{"publish one film=C x=B; publish one renamed=C x=B", "publish one renamed=C x=B", "one/film one/renamed", "AC"},
		{"publish one film=A winner=A x=B", "publish one film=A winner=A x=B", "", ""},
		{"publish one film=A winner=A x=B", "publish one winner=A x=B", "", ""},
		{"publish two winner=A y=C", "publish two winner=A y=D", "", ""},
	} {
		for _, verb := range []string{"now", "later"} {
			t.Run(fmt.Sprint(verb, " ", test), func(t *testing.T) {
				t.Parallel()
				directory := mergeMissedSteps(t, test.missedSteps, verb+" one/film")
				runTakedownSteps(t, directory, test.lastStep, "publish three z=E")
				if actual := operatortest.ListDeletedContents(directory); verb == "now" && actual != "A" || !directory.Catalog().Takedowns[0].MayLackFiles {
					t.Fatalf("actual deleted contents %q of %+v, expected the signed A and MayLackFiles", actual, directory.Catalog().Takedowns)
				}
				if test.repetition != "" {
					operatortest.RunTakedownStep(t, directory, verb+" "+test.repetition)
				}
				operatortest.RunTakedownStep(t, directory, "cancel")
				isIncomplete := slices.ContainsFunc(directory.Catalog().Takedowns, func(takedown catalog.Takedown) bool { return takedown.MayLackFiles })
				if actual := operatortest.ListDeletedContents(directory); actual != test.expected || isIncomplete {
					t.Errorf("actual deleted contents %q and MayLackFiles %t, expected %q and false", actual, isIncomplete, test.expected)
				}
			})
		}
	}
}

func TestListNamesAMissedCopyThatATakedownDeletes(t *testing.T) {
	for _, lastStep := range []string{"publish one film=A winner=A x=B", "publish one winner=A x=B"} {
		directory := mergeMissedSteps(t, "publish one film=A winner=A x=B", "now one/film")
		operatortest.RunTakedownStep(t, directory, lastStep)
		exceptions, err := takedown.ListExceptions(directory)
		if actual := exceptions[directory.Catalog().Takedowns[0].ID].OutsidePaths; err != nil || !slices.Equal(actual, []string{"one/winner"}) {
			t.Errorf("%s: actual OutsidePaths %q and error %v, expected the copy", lastStep, actual, err)
		}
	}
}

func TestPendingTakedownSparesAMissedCopyBesideItsOriginal(t *testing.T) {
	for _, step := range []string{"publish one film=A winner=A x=B", "publish two winner=A y=C"} {
		directory := mergeMissedSteps(t, step, "later one/film")
		if operatortest.RunTakedownStep(t, directory, step); operatortest.ListDeletedContents(directory) != "" {
			t.Errorf("%s: actual deleted contents %q, expected none", step, operatortest.ListDeletedContents(directory))
		}
	}
}

func TestMissedTakedownIsIncompleteOnlyAfterAnotherVersion(t *testing.T) {
	for ownStep, expected := range map[string]bool{"publish one film=C x=B": true, "now one/x": false} {
		takedowns := mergeMissedSteps(t, "later one/film", ownStep).Catalog().Takedowns
		if actual := slices.ContainsFunc(takedowns, func(takedown catalog.Takedown) bool { return takedown.MayLackFiles }); actual != expected {
			t.Errorf("%s: actual MayLackFiles %t, expected %t", ownStep, actual, expected)
		}
	}
}

// trackedFile is a file of TestTakedownHistories, which knows its true identity.
type trackedFile struct {
	contents string
	// isExpiring means that it has been in the directory "day" since the takedown of that was scheduled.
	isExpiring bool
}

// TestTakedownHistories renames, replaces, copies and withdraws files under a scheduled takedown, and loses
// versions. Without a loss it must delete exactly the expiring contents, and otherwise it must say that it may not.
func TestTakedownHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*takedownSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, directory := rand.New(rand.NewPCG(seed, 0)), operatortest.InitDirectory(t)
			files := map[string]trackedFile{"day/0": {"A", true}, "day/1": {"B", true}, "other/2": {"C", false}}
			publishTrackedFiles(t, directory, files)
			operatortest.TakeDown(t, directory, "day", time.Now().Add(time.Hour))
			backup, hasLoss := operatortest.CopyDirectory(t, directory), false
			for step := range 12 {
				changeTrackedFile(random, files, fmt.Sprint([]string{"day/", "other/"}[random.IntN(2)], 3+step), string(rune('D'+step)))
				if publishTrackedFiles(t, directory, files); seed%3 != 0 && step == 5 {
					if hasLoss = seed%2 == 0; !hasLoss {
						operatortest.AddServerCopy(t, backup, directory)
					}
					operatortest.RecoverFrom(t, backup, directory)
					directory = backup
					publishTrackedFiles(t, directory, files)
				}
				isFlagged, deleted := directory.Catalog().Takedowns[0].MayLackFiles, operatortest.ListDeletedContents(directory)
				for path, file := range files {
					expected := !slices.Contains(slices.Collect(maps.Values(files)), trackedFile{file.contents, false})
					if actual := strings.Contains(deleted, file.contents); isFlagged && !hasLoss || !isFlagged && actual != expected {
						t.Fatalf("step %d of %v: %q is deleted: %t, expected %t; MayLackFiles is %t", step, files, path, actual, expected, isFlagged)
					}
				}
			}
		})
	}
}

func changeTrackedFile(random *rand.Rand, files map[string]trackedFile, newPath, newContents string) {
	path, isInDay := slices.Sorted(maps.Keys(files))[random.IntN(len(files))], strings.HasPrefix(newPath, "day/")
	switch file := files[path]; random.IntN(5) {
	case 0:
		delete(files, path)
		files[newPath] = trackedFile{file.contents, file.isExpiring || isInDay}
	case 1:
		files[path] = trackedFile{newContents, file.isExpiring}
	case 2:
		files[newPath] = trackedFile{file.contents, isInDay}
	case 3:
		if len(files) > 1 {
			delete(files, path)
		}
	default:
		files[newPath] = trackedFile{newContents, isInDay}
	}
}

func publishTrackedFiles(t *testing.T, directory *operator.Directory, files map[string]trackedFile) {
	source := operatortest.SourceFiles{}
	for path, file := range files {
		source[path] = file.contents
	}
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, source)
}

func TestTakedownSparesACopyThatAServersLogHas(t *testing.T) {
	for _, lastStep := range []string{"publish one film=A winner=A x=C", "publish one winner=A x=C"} {
		original := operatortest.InitDirectory(t)
		operatortest.RunTakedownStep(t, original, "publish one film=A x=B")
		backup := operatortest.CopyDirectory(t, original)
		operatortest.RunTakedownStep(t, original, "publish one film=A winner=A x=B")
		operatortest.RecoverWithLog(t, backup, original)
		runTakedownSteps(t, backup, "now one/film one/x", lastStep)
		if actual := operatortest.ListDeletedContents(backup); actual != "B" || backup.Catalog().Takedowns[0].MayLackFiles {
			t.Errorf("%s: actual deleted contents %q of %+v, expected a complete takedown of B", lastStep, actual, backup.Catalog().Takedowns)
		}
	}
}
