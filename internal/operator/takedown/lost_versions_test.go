package takedown_test

import (
	"fmt"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
)

func TestRecoveredTakedownSparesAFileThatALostVersionMovedAway(t *testing.T) {
	original := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"day/winner": "A", "day/film": "B"})
	backup := operatortest.CopyDirectory(t, original)
	operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"winner": "A", "day/film": "B"})
	operatortest.TakeDown(t, original, "day", time.Now().Add(time.Hour))
	operatortest.RecoverFrom(t, backup, original)
	operatortest.PublishFiles(t, backup, publish.PackOptions{}, operatortest.SourceFiles{"winner": "A", "day/film": "B", "notes": "C"})
	expectDeleted(t, backup, backup.Catalog().PackVersion(), "day/film")
}

func TestMissedTakedownAddsNoFileThatItSpared(t *testing.T) {
	for name, test := range map[string]struct {
		first, second  operatortest.SourceFiles
		secondPackName string
	}{
		"move":       {operatortest.SourceFiles{"day/winner": "A", "day/film": "B"}, operatortest.SourceFiles{"winner": "A", "day/film": "B"}, "one"},
		"duplicates": {operatortest.SourceFiles{"day/a": "A", "day/b": "A", "day/film": "B"}, operatortest.SourceFiles{"a": "A", "b": "A", "day/film": "B"}, "one"},
		"copy":       {operatortest.SourceFiles{"day/winner": "A", "day/film": "B"}, operatortest.SourceFiles{"winner": "A"}, "two"},
	} {
		for _, delay := range []time.Duration{-time.Second, time.Hour} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				original := operatortest.InitDirectory(t)
				operatortest.PublishFiles(t, original, publish.PackOptions{Name: "one"}, test.first)
				recovered := operatortest.RecoverCopy(t, original, 0)
				operatortest.PublishFiles(t, original, publish.PackOptions{Name: test.secondPackName}, test.second)
				operatortest.TakeDown(t, original, "one/day", time.Now().Add(delay))
				operatortest.PublishFiles(t, recovered, publish.PackOptions{Name: test.secondPackName}, test.second)
				operatortest.RecoverFrom(t, recovered, original)
				expectDeleted(t, recovered, 1, "day/film")
			})
		}
	}
}

func TestLostVersionsOfTwoExpiringPacksAreReplacedInTurn(t *testing.T) {
	original := operatortest.InitDirectory(t)
	runTakedownSteps(t, original, "publish one a=A", "publish two b=B")
	recovered := operatortest.RecoverCopy(t, original, 0)
	runTakedownSteps(t, original, "publish one a=A x=C", "publish two b=B y=D")
	operatortest.TakeDown(t, recovered, "one", time.Now().Add(time.Hour))
	operatortest.TakeDown(t, recovered, "two", time.Now().Add(time.Hour))
	operatortest.RecoverFrom(t, recovered, original)
	runTakedownSteps(t, recovered, "publish one a=A x=E", "publish two b=B y=F")
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion()-1, "a", "x")
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion(), "b", "y")
}

func TestMissedTakedownSparesACutThatWasPublishedAfterItsTime(t *testing.T) {
	original := operatortest.InitDirectory(t)
	operatortest.RunTakedownStep(t, original, "publish one film=A x=B")
	recovered := operatortest.RecoverCopy(t, original, 0)
	operatortest.TakeDown(t, original, "one/film", time.Now().Add(-time.Second))
	operatortest.RunTakedownStep(t, recovered, "publish one film=C x=B")
	operatortest.RecoverFrom(t, recovered, original)
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion())
}
