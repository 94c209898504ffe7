package store

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
)

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueTakedownAfterALostStateWaitsForTheFileTable(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	m.loseStateAndHiddenFiles()
	m.reopenStore()
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	m.expectTakedown(false, false)
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueFileImportedByAnEarlierReleaseIsRetained(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	requireSuccess(t, m.version.Remove(m.version.getImportedPath())) // An earlier release wrote none.
	m.completeVersion(m.source.publishChange(t, filmPath, nil))
	m.expectOutput(m.source.files)
}
