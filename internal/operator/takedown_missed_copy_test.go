package operator

import (
	"testing"
	"time"
)

func TestPendingTakedownSparesACopyThatAMissedVersionAdded(t *testing.T) {
	for packName, files := range map[string]sourceFiles{
		"one": {"day/film": "A", "winner": "A", "x": "C"},
		"":    {"winner": "A", "x": "C"},
	} {
		original := initDirectory(t)
		publishFiles(t, original, PackOptions{Name: "one"}, sourceFiles{"day/film": "A", "day/short": "B"})
		recovered := recoverCopy(t, original, 0)
		publishFiles(t, original, PackOptions{Name: packName}, files)
		takeDown(t, recovered, "one/day", time.Now().Add(time.Hour))
		recoverFrom(t, recovered, original)
		files["x"] = "D"
		publishFiles(t, recovered, PackOptions{Name: packName}, files)
		expectDeleted(t, recovered, recovered.Catalog().NewestVersion())
		expectDeleted(t, recovered, 1, "day/short")
	}
}

func TestAppliedTakedownSparesACopyThatAMissedVersionAdded(t *testing.T) {
	for _, at := range []time.Time{{}, time.Now().Add(-time.Second)} {
		for _, steps := range [][2]string{
			{"publish one film=A winner=A x=B", "publish one film=A winner=A x=B"},
			{"publish one film=A winner=A x=B", "publish one film=A winner=A x=C"},
			{"publish two winner=A y=C", "publish two winner=A y=D"},
		} {
			recovered := mergeMissedVersions(t, at, steps[0])
			for _, step := range []string{steps[1], "publish three z=E"} {
				runTakedownStep(t, recovered, step)
				expectDeleted(t, recovered, 1)
				expectMayLackFiles(t, recovered, true)
			}
		}
	}
}

func TestAppliedTakedownCoversACopyThatFollowsTheMissedVersion(t *testing.T) {
	recovered := mergeMissedVersions(t, time.Time{}, "publish one film=A x=C")
	runTakedownSteps(t, recovered, "publish one film=A x=D", "publish one film=A winner=A x=D")
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion(), "film", "winner")
}

// This is an expected failure: journal/bug-immediate-takedown-deletes-missed-copy.md.
func TestKnownIssueMissedCopyWithoutItsOriginalCountsAsRenamed(t *testing.T) {
	recovered := mergeMissedVersions(t, time.Time{}, "publish one film=A winner=A x=B")
	runTakedownStep(t, recovered, "publish one winner=A x=B")
	expectDeleted(t, recovered, recovered.Catalog().NewestVersion(), "winner")
}

func TestImmediateTakedownOfADirectoryKeepsACopyThatAMissedVersionAdded(t *testing.T) {
	for _, isCopyMissed := range []bool{false, true} {
		original, options := initDirectory(t), PackOptions{Name: "one"}
		publishFiles(t, original, options, sourceFiles{"day/film": "A", "day/short": "B"})
		files := sourceFiles{"day/film": "A", "winner": "A", "x": "C"}
		if !isCopyMissed {
			publishFiles(t, original, options, files)
		}
		recovered := recoverCopy(t, original, 0)
		if isCopyMissed {
			publishFiles(t, original, options, files)
		}
		takeDown(t, recovered, "one/day", time.Time{})
		recoverFrom(t, recovered, original)
		files["x"] = "D"
		publishFiles(t, recovered, options, files)
		expectDeleted(t, recovered, recovered.Catalog().NewestVersion())
	}
}
