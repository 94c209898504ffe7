package operator_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func TestSecondRecoveryUnderAnEarlierClockKeepsAHold(t *testing.T) {
	backup := newConflict(t, time.Hour, func(*operator.Directory) {}).original
	c := &conflict{t, operatortest.RecoverCopy(t, backup, 2*time.Hour), operatortest.RecoverCopy(t, backup, time.Hour)}
	operatortest.RequireNoError(t, keyrelease.ScheduleRelease(c.original, 1, operatortest.DistantTime.Add(time.Hour)))
	operatortest.RequireNoError(t, keyrelease.ScheduleRelease(c.recovered, 1, time.Time{}))
	c.checkBothMerges(checkHeld)
}

func TestMergedRevisionDoesNotHideAHoldUnderAnEarlierClock(t *testing.T) {
	backup := newConflict(t, time.Hour, func(*operator.Directory) {}).original
	first, second := operatortest.RecoverCopy(t, backup, 2*time.Hour), operatortest.RecoverCopy(t, backup, time.Hour)
	operatortest.RequireNoError(t, keyrelease.ScheduleRelease(first, 1, operatortest.DistantTime.Add(time.Hour)))
	beforeHold := second.Catalog()
	operatortest.RequireNoError(t, keyrelease.ScheduleRelease(second, 1, time.Time{}))
	c := &conflict{t, second, operatortest.RecoverCopy(t, backup, 3*time.Hour, first.Catalog(), beforeHold)}
	c.checkBothMerges(checkHeld)
}

func TestRecoveryKeepsALowerBudgetThatWasSignedUnderAnEarlierClock(t *testing.T) {
	backup := operatortest.InitDirectory(t)
	applyBudget := func(budget string, clockOffset time.Duration) *operator.Directory {
		directory := editConfig(t, operatortest.RecoverCopy(t, backup, clockOffset), operator.DefaultBudget, budget)
		operatortest.RequireNoError(t, directory.Apply())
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
	original := newConflict(t, time.Hour, func(original *operator.Directory) {
		operatortest.RequireNoError(t, operatortest.RecoverAt(original, time.Now().Add(24*time.Hour)))
	}).original
	c := &conflict{t, original, operatortest.RecoverCopy(t, original, 0)}
	_, err := roster.SetGroup(original, "press", roster.Reference("#1"), true)
	operatortest.RequireNoError(t, err)
	for directory, member := range map[*operator.Directory]string{original: "#1", c.recovered: "#2"} {
		_, err := roster.SetGroup(directory, "jury", roster.Reference(member), false)
		operatortest.RequireNoError(t, err)
	}
	operatortest.PublishFiles(t, c.recovered, publish.PackOptions{Name: "screeners"}, operatortest.SourceFiles{"screener": "E"})
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if actual := current.Groups["jury"]; len(actual) > 0 {
			t.Errorf("actual jury %v, expected both removals", actual)
		}
		return nil
	})
}

func TestMissedEmbargoOfTheSameFilmIsHeldUnderAnEarlierClock(t *testing.T) {
	original := operatortest.InitDirectory(t)
	c, source := &conflict{t, original, operatortest.RecoverCopy(t, original, -time.Hour)}, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "A"))
	_, err := publish.Pack(t.Context(), original, publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: operatortest.DistantTime}, source, manifest.BuildOptions{Published: time.Now()})
	operatortest.RequireNoError(t, err)
	_, err = publish.Pack(t.Context(), c.recovered, publish.PackOptions{Embargoes: []string{"film"}}, source, manifest.BuildOptions{Published: time.Now().Add(-time.Hour)})
	operatortest.RequireNoError(t, err)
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
		laterOffsets                               operator.ClockOffsets
		mayBeReleased                              bool
	}{
		"fast operator":                      {5 * time.Hour, day, 0, operator.ClockOffsets{0}, false},
		"fast operator, then silent servers": {5 * time.Hour, day, 0, nil, true},
		"fast server":                        {5 * time.Hour, 0, day, operator.ClockOffsets{0}, true},
		"slow server":                        {-time.Hour, 0, -day, operator.ClockOffsets{-day}, true},
	} {
		directory, now := operatortest.InitDirectory(t), time.Now()
		target := publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: now.Add(test.releaseDelay)}
		_, err := publish.Pack(t.Context(), directory, target, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "A")), manifest.BuildOptions{Published: now.Add(-2 * day)})
		operatortest.RequireNoError(t, err)
		directory.ClockOffsets = operator.ClockOffsets{test.serverOffset - test.operatorOffset}
		operatortest.RequireNoError(t, operatortest.RecoverAt(directory, now.Add(test.operatorOffset)))
		directory.ClockOffsets = test.laterOffsets
		operatortest.RequireNoError(t, directory.Apply())
		if entry := directory.Catalog().Embargoes[0]; entry.Time != 0 || entry.MayBeReleased != test.mayBeReleased {
			t.Errorf("%s: actual Time %d and MayBeReleased %v, expected 0 and %v", name, entry.Time, entry.MayBeReleased, test.mayBeReleased)
		}
	}
}

func TestCorrectedClockClearsAReleaseThatWasRecoveredWithoutAServer(t *testing.T) {
	for releaseDelay, expected := range map[time.Duration]bool{5 * time.Hour: false, -time.Hour: true} {
		directory, now := operatortest.InitDirectory(t), time.Now()
		target := publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: now.Add(releaseDelay)}
		_, err := publish.Pack(t.Context(), directory, target, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "A")), manifest.BuildOptions{Published: now.Add(-48 * time.Hour)})
		operatortest.RequireNoError(t, err)
		operatortest.RequireNoError(t, operatortest.RecoverAt(directory, now.Add(24*time.Hour)))
		directory.ClockOffsets = operator.ClockOffsets{0}
		operatortest.RequireNoError(t, directory.Apply())
		if actual := directory.Catalog().Embargoes[0].MayBeReleased; actual != expected {
			t.Errorf("releaseDelay %v: actual MayBeReleased %v, expected %v", releaseDelay, actual, expected)
		}
	}
}
