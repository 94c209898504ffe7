package operator

import (
	"fmt"
	"testing"
	"time"
)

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

func TestMissedTakedownAddsNoFileThatItSpared(t *testing.T) {
	for name, test := range map[string]struct {
		first, second  sourceFiles
		secondPackName string
	}{
		"move":       {sourceFiles{"day/winner": "A", "day/film": "B"}, sourceFiles{"winner": "A", "day/film": "B"}, "one"},
		"duplicates": {sourceFiles{"day/a": "A", "day/b": "A", "day/film": "B"}, sourceFiles{"a": "A", "b": "A", "day/film": "B"}, "one"},
		"copy":       {sourceFiles{"day/winner": "A", "day/film": "B"}, sourceFiles{"winner": "A"}, "two"},
	} {
		for _, delay := range []time.Duration{-time.Second, time.Hour} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				original := initDirectory(t)
				publishFiles(t, original, PackOptions{Name: "one"}, test.first)
				recovered := recoverCopy(t, original, 0)
				publishFiles(t, original, PackOptions{Name: test.secondPackName}, test.second)
				takeDown(t, original, "one/day", time.Now().Add(delay))
				publishFiles(t, recovered, PackOptions{Name: test.secondPackName}, test.second)
				recoverFrom(t, recovered, original)
				expectDeleted(t, recovered, 1, "day/film")
			})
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
}

func TestMissedTakedownSparesACutThatWasPublishedAfterItsTime(t *testing.T) {
	original := initDirectory(t)
	runTakedownStep(t, original, "publish one film=A x=B")
	recovered := recoverCopy(t, original, 0)
	takeDown(t, original, "one/film", time.Now().Add(-time.Second))
	runTakedownStep(t, recovered, "publish one film=C x=B")
	recoverFrom(t, recovered, original)
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion())
}
