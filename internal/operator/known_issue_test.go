package operator

import (
	"testing"
	"time"
)

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueSecondRecoveryUnderAnEarlierClockLosesAHold(t *testing.T) {
	c := newConflict(t, time.Hour, func(*Directory) {})
	first, second := copyDirectory(t, c.original), copyDirectory(t, c.original)
	for directory, recoveryTime := range map[*Directory]time.Time{first: time.Now().Add(time.Hour), second: time.Now()} {
		directory.MinSequence = uint64(recoveryTime.UnixMilli())
		requireNoError(t, directory.Recover(recoveryTime))
	}
	releaseTime := distantTime.Add(time.Hour)
	requireNoError(t, first.ScheduleRelease(1, releaseTime))
	requireNoError(t, second.ScheduleRelease(1, time.Time{}))
	second.Catalogs.Add(first.Catalog())
	if actual := second.Catalog().Embargoes[0].Time; actual != releaseTime.Unix() {
		t.Errorf("actual release time %d, expected the known return of %d in place of the later hold", actual, releaseTime.Unix())
	}
}
