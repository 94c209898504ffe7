package store

import (
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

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

// It passes only while its bug exists (journal/bug-search-for-copies.md).
func TestKnownIssueTakedownIsConfirmedWhileAKnownCopyIsUnplugged(t *testing.T) {
	m := newImportingMember(t, disk.OS{}, publishDefaultPack(t))
	former := m.settings.OutputDirectory
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.applyTakedowns(t.TempDir()))
	reconnect := unplugDirectory(t, former)
	if !m.isConfirmed() {
		t.Errorf("actual copies %q, expected a confirmation", m.listCopies())
	}
	reconnect()
	if actual, expected := m.listCopies(), []string{filepath.Join(former, filmPath)}; !slices.Equal(actual, expected) {
		t.Errorf("copies: actual %q, expected %q", actual, expected)
	}
}

// It passes only while its bug exists (journal/bug-search-for-copies.md).
func TestKnownIssueTakedownIsConfirmedBesideAWithdrawnFileWithoutADigest(t *testing.T) {
	m := newUpgradedMember(t, publishDefaultPack(t).removeDigests(t))
	m.completeVersion(m.source.publishChange(t, filmPath, nil))
	m.takeDown(0) // The operator signs this digest if the paths have had no file with one.
	requireSuccess(t, m.applyTakedowns(m.settings.OutputDirectory))
	m.expectTakedown(false, true)
}
