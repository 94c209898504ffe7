package operator

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// recoverCopy returns a recovered backup of original, on a machine whose clock is ahead by clockOffset. The servers have known.
func recoverCopy(t *testing.T, original *Directory, clockOffset time.Duration, known ...*catalog.Catalog) *Directory {
	t.Helper()
	recovered, now := copyDirectory(t, original), time.Now().Add(clockOffset)
	for _, held := range known {
		recovered.Catalogs.Add(held)
	}
	requireNoError(t, recovered.recoverAt(now))
	original.markNewest() // It is on another machine, so the recovery has not taken its marker.
	return recovered
}

func TestSecondRecoveryUnderAnEarlierClockKeepsAHold(t *testing.T) {
	backup := newConflict(t, time.Hour, func(*Directory) {}).original
	c := &conflict{t, recoverCopy(t, backup, 2*time.Hour), recoverCopy(t, backup, time.Hour)}
	requireNoError(t, c.original.ScheduleRelease(1, distantTime.Add(time.Hour)))
	requireNoError(t, c.recovered.ScheduleRelease(1, time.Time{}))
	c.checkBothMerges(checkHeld)
}

func TestMergedRevisionDoesNotHideAHoldUnderAnEarlierClock(t *testing.T) {
	backup := newConflict(t, time.Hour, func(*Directory) {}).original
	first, second := recoverCopy(t, backup, 2*time.Hour), recoverCopy(t, backup, time.Hour)
	requireNoError(t, first.ScheduleRelease(1, distantTime.Add(time.Hour)))
	beforeHold := second.Catalog()
	requireNoError(t, second.ScheduleRelease(1, time.Time{}))
	c := &conflict{t, second, recoverCopy(t, backup, 3*time.Hour, first.Catalog(), beforeHold)}
	c.checkBothMerges(checkHeld)
}

func TestRecoveryKeepsALowerBudgetThatWasSignedUnderAnEarlierClock(t *testing.T) {
	backup := initDirectory(t)
	applyBudget := func(budget string, clockOffset time.Duration) *Directory {
		directory := editConfig(t, recoverCopy(t, backup, clockOffset), DefaultBudget, budget)
		requireNoError(t, directory.Apply())
		return directory
	}
	first, second := applyBudget("2MB/s", 2*time.Hour), applyBudget("1MB/s", time.Hour)
	c := &conflict{t, second, first}
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if current.Budget != 1e6 {
			t.Errorf("actual budget %d, expected 1e6", current.Budget)
		}
		return nil
	})
}

func TestRecoveryKeepsAMissedRemovalWhileTheEpochIsAheadOfTheClock(t *testing.T) {
	original := newConflict(t, time.Hour, func(original *Directory) { requireNoError(t, original.recoverAt(time.Now().Add(24*time.Hour))) }).original
	c := &conflict{t, original, recoverCopy(t, original, 0)}
	_, err := original.SetGroup("press", Reference("#1"), true)
	requireNoError(t, err)
	for directory, member := range map[*Directory]string{original: "#1", c.recovered: "#2"} {
		_, err := directory.SetGroup("jury", Reference(member), false)
		requireNoError(t, err)
	}
	publishFiles(t, c.recovered, PackOptions{Name: "screeners"}, sourceFiles{"screener": "E"})
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if actual := current.Groups["jury"]; len(actual) > 0 {
			t.Errorf("actual jury %v, expected both removals", actual)
		}
		return nil
	})
}

func TestMissedEmbargoOfTheSameFilmIsHeldUnderAnEarlierClock(t *testing.T) {
	original := initDirectory(t)
	c, source := &conflict{t, original, recoverCopy(t, original, -time.Hour)}, filepath.Dir(writeTemporaryFile(t, "film", "A"))
	_, err := original.PublishPack(t.Context(), PackOptions{Embargoes: []string{"film"}, ReleaseTime: distantTime}, source, manifest.BuildOptions{Published: time.Now()})
	requireNoError(t, err)
	_, err = c.recovered.PublishPack(t.Context(), PackOptions{Embargoes: []string{"film"}}, source, manifest.BuildOptions{Published: time.Now().Add(-time.Hour)})
	requireNoError(t, err)
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if slices.ContainsFunc(current.Embargoes, func(entry catalog.Embargo) bool { return entry.Time != 0 }) {
			t.Errorf("actual embargoes %+v, expected no release time", current.Embargoes)
		}
		return nil
	})
}

func TestCorrectedClockClearsAReleaseThatOnlyItFoundOverdue(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		releaseDelay, operatorOffset, serverOffset time.Duration // from the actual time, at the recovery
		laterOffsets                               ClockOffsets
		mayBeReleased                              bool
	}{
		"fast operator":                      {5 * time.Hour, day, 0, ClockOffsets{0}, false},
		"fast operator, then silent servers": {5 * time.Hour, day, 0, nil, true},
		"fast server":                        {5 * time.Hour, 0, day, ClockOffsets{0}, true},
		"slow server":                        {-time.Hour, 0, -day, ClockOffsets{-day}, true},
	} {
		directory, now := initDirectory(t), time.Now()
		target := PackOptions{Embargoes: []string{"film"}, ReleaseTime: now.Add(test.releaseDelay)}
		_, err := directory.PublishPack(t.Context(), target, filepath.Dir(writeTemporaryFile(t, "film", "A")), manifest.BuildOptions{Published: now.Add(-2 * day)})
		requireNoError(t, err)
		directory.ClockOffsets = ClockOffsets{test.serverOffset - test.operatorOffset}
		requireNoError(t, directory.recoverAt(now.Add(test.operatorOffset)))
		directory.ClockOffsets = test.laterOffsets
		requireNoError(t, directory.Apply())
		if entry := directory.Catalog().Embargoes[0]; entry.Time != 0 || entry.MayBeReleased != test.mayBeReleased {
			t.Errorf("%s: actual Time %d and MayBeReleased %v, expected 0 and %v", name, entry.Time, entry.MayBeReleased, test.mayBeReleased)
		}
	}
}

func TestCorrectedClockClearsAReleaseThatWasRecoveredWithoutAServer(t *testing.T) {
	for releaseDelay, expected := range map[time.Duration]bool{5 * time.Hour: false, -time.Hour: true} {
		directory, now := initDirectory(t), time.Now()
		target := PackOptions{Embargoes: []string{"film"}, ReleaseTime: now.Add(releaseDelay)}
		_, err := directory.PublishPack(t.Context(), target, filepath.Dir(writeTemporaryFile(t, "film", "A")), manifest.BuildOptions{Published: now.Add(-48 * time.Hour)})
		requireNoError(t, err)
		requireNoError(t, directory.recoverAt(now.Add(24*time.Hour)))
		directory.ClockOffsets = ClockOffsets{0}
		requireNoError(t, directory.Apply())
		if actual := directory.Catalog().Embargoes[0].MayBeReleased; actual != expected {
			t.Errorf("releaseDelay %v: actual MayBeReleased %v, expected %v", releaseDelay, actual, expected)
		}
	}
}
