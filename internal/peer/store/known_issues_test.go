package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity/identitytest"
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
	m.expectFilmToOutlastItsTakedown()
}

func (m *member) expectFilmToOutlastItsTakedown() {
	m.t.Helper()
	m.completeVersion(m.source)
	m.expectWithdrawal(filmPath, true)
	m.expectKeptFilmAfterTakedown(true)
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueCopiedDownloadOutlastsItsTakedown(t *testing.T) {
	t.Parallel()
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	copied := m.copyOutput()
	requireSuccess(t, os.Chtimes(filepath.Join(copied, filmPath), time.Time{}, time.Now().Add(-time.Hour)))
	requireSuccess(t, errors.Join(os.RemoveAll(filepath.Join(copied, DefaultStateName)), os.RemoveAll(m.settings.OutputDirectory), m.moveOutput(copied)))
	m.expectFilmToOutlastItsTakedown()
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueEarlierDownloadOutlastsItsTakedown(t *testing.T) {
	t.Parallel()
	newUpgradedMember(t, publishDefaultPack(t), time.Minute, true).expectFilmToOutlastItsTakedown() // as after that release's move to another volume
	newReinstalledMember(t, time.Hour, 0, time.Second).expectFilmToOutlastItsTakedown()
	newReinstalledMember(t, time.Hour, time.Minute, time.Minute).expectFilmToOutlastItsTakedown() // as after "chmod -R"
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueDownloadOfAReplacedInvitationOutlastsItsTakedown(t *testing.T) {
	t.Parallel()
	original, authority := publishDefaultPack(t), identitytest.NewAuthority(t)
	withdrawal := original.publishChange(t, filmPath, nil)
	for _, first := range []*testPack{original, withdrawal} {
		m := newMember(t, disktest.New(), original)
		m.saveIdentity(authority, 1)
		m.reopenStore()
		m.loseState()
		m.saveIdentity(authority, 2)
		requireSuccess(t, m.version.Remove(filepath.Join(m.version.stateDirectory, outputFileName)))
		m.completeVersion(first)
		m.completeVersion(withdrawal)
		m.expectOutput(original.files)
		m.expectKeptFilmAfterTakedown(true)
	}
}

// deniedOpenDisk refuses to open the file at path.
type deniedOpenDisk struct {
	disk.FS
	path string
}

func (d *deniedOpenDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if path == d.path {
		return nil, fs.ErrPermission
	}
	return d.FS.OpenFile(path, flag, permissions)
}

// It passes only while its bug exists (journal/bug-unreadable-file-blocks-partners.md).
func TestKnownIssueLockedFileIsOfferedUntilAReadFails(t *testing.T) {
	fileSystem := &deniedOpenDisk{FS: disktest.New()}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	fileSystem.path = m.getPath(filmPath)
	piece, _ := m.getFilmPieces()
	for _, expected := range []bool{true, false} {
		requireSuccess(t, m.Flush())
		if actual := m.Status().UnreadablePieces == nil; actual != expected {
			t.Errorf("the film is offered: actual %v, expected %v", actual, expected)
		}
		_, _, err := m.ReadPiece(piece+1, nil)
		expectError(t, err, ErrUnreadable)
	}
}
