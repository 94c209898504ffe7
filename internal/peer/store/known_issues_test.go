package store

import (
	"testing"
	"time"

	"pollen/internal/platform/disk/disktest"
)

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueEarlierImportWithTheTimestampsOfADownloadIsRetained(t *testing.T) {
	m := newUpgradedMember(t, publishDefaultPack(t), time.Hour, false) // as after "cp" and "mv"
	m.expectWithdrawal(filmPath, false)
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueDownloadWithoutAnyRecordOutlastsItsTakedown(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.loseStateAndHiddenFiles()
	m.completeVersion(m.source)
	m.expectWithdrawal(filmPath, true)
	m.expectKeptFilmAfterTakedown(true)
}
