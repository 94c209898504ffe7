package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

// It passes only while its bug exists (journal/bug-copied-download-escapes-takedown.md).
func TestKnownIssueDownloadWithNewTimestampsOutlastsItsTakedown(t *testing.T) {
	moved := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	moved.closeStore()
	copied := moved.copyOutput()
	requireSuccess(t, os.Chtimes(filepath.Join(copied, filmPath), time.Time{}, time.Now().Add(-time.Hour)))
	requireSuccess(t, errors.Join(os.RemoveAll(filepath.Join(copied, DefaultStateName)), os.RemoveAll(moved.settings.OutputDirectory), moved.moveOutput(copied)))
	reinstalled := newReinstalledMember(t, time.Hour, time.Minute, time.Minute) // as after "chmod -R"
	for _, m := range []*member{moved, reinstalled} {
		digest := m.source.getDigest(filmPath)
		m.completeVersion(m.source)
		m.expectWithdrawal(filmPath, true)
		m.takeDown(digest)
		m.completeVersion(m.source)
		if _, err := os.Lstat(m.getPath(filmPath)); err != nil || m.Status().TakedownsID != 0 {
			t.Errorf("Lstat returned %v with status %+v, expected the known issue of a kept film and no confirmation", err, m.Status())
		}
	}
}

// It passes only while its bug exists (journal/bug-failed-move-makes-download-imported.md).
func TestKnownIssueFailedMoveMakesADownloadAnImport(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.closeStore()
	source, target := m.settings.OutputDirectory, m.limitTargetVolume(15_000)
	m.overwriteFile(filepath.Join(target, "a.srt"), 0, m.source.files["a.srt"])
	expectError(t, m.moveOutput(target), ErrNoSpace)
	requireSuccess(t, m.moveOutput(source))
	m.completeVersion(m.source)
	m.expectWithdrawal("a.srt", true)
}
