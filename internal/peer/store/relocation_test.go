package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
)

func TestRestoredPartialFileDoesNotDisplaceTheFinishedOne(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	index, _ := m.pack.FindFile(filmPath)
	m.closeStore()
	requireSuccess(t, os.MkdirAll(m.version.PartialDirectory, 0o700))
	m.overwriteFile(m.version.GetPartialPath(index), 0, m.source.files[filmPath][:2000])
	m.reopenStore()
	m.expectFetchedCount(0)
	m.expectOutput(m.source.files)
}

func TestBackupFromBeforeACorrectionBecomesTheOutput(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	backup := m.copyOutput()
	m.switchVersion(m.source.publishChange(t, "a.srt", []byte("replaced")))
	m.completeDownload()
	m.closeStore()
	requireSuccess(t, errors.Join(os.RemoveAll(m.settings.OutputDirectory), m.moveOutput(backup)))
	m.reopenStore()
	m.completeDownload()
	m.expectOutput(m.source.files)
}

func TestVisibleFilesThatWereMovedByHandNeedNoSkippedFile(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.reopenStore()
	m.deliverTable()
	m.applyPreference(selection.PreferSkip, filmPath)
	m.fetchSelection()
	m.closeStore()
	requireSuccess(t, os.RemoveAll(m.getPath(layout.DefaultStateName)))
	m.moveByCopying()
	m.reopenStore()
	m.fetchSelection()
	m.expectAllFilesExcept(filmPath)
}

func TestMoveContinuesInARenamedTarget(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	target := filepath.Join(t.TempDir(), "target")
	m.interruptMove(target)
	requireSuccess(t, errors.Join(os.Rename(target, target+"-renamed"), m.moveOutput(target+"-renamed")))
	m.expectProgress(expected)
}

func TestTargetIsClaimedAgainOnlyBeforeItHasFiles(t *testing.T) {
	m, _ := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	target := t.TempDir()
	m.interruptMove(target)
	unplugDirectory(t, target)
	requireSuccess(t, errors.Join(os.Mkdir(target, 0o700), output.PrepareMove(disk.OS{}, m.settings.StateDirectory, target)))
	expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
}

func TestMoveLeavesNoOrphanedPartialFile(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	orphanPath := m.version.NewVersion(9).GetPartialPath(0)
	requireSuccess(t, os.MkdirAll(filepath.Dir(orphanPath), 0o700))
	m.overwriteFile(orphanPath, 0, []byte("film"))
	requireSuccess(t, m.moveOutput(t.TempDir()))
	_, err := os.Lstat(orphanPath)
	expectError(t, err, fs.ErrNotExist)
}

func TestMoveWaitsForAnUnpluggedSourceThatHasOnlySkippedFiles(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t).publishChange(t, "empty", nil))
	m.reopenStore()
	m.deliverTable()
	m.applyPreference(selection.PreferSkip, ".")
	requireSuccess(t, errors.Join(m.deliverPieces(3, 4, 5, 6), m.Close()))
	target := t.TempDir()
	requireSuccess(t, output.PrepareMove(disk.OS{}, m.settings.StateDirectory, target))
	unplugDirectory(t, m.settings.OutputDirectory)
	expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
}

func TestSkippedFileWhoseRenameWasUndoneReturnsAfterACopyByHand(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	index, _ := m.pack.FindFile(filmPath)
	m.applyPreference(selection.PreferSkip, ".")
	m.closeStore()
	requireSuccess(t, errors.Join(m.version.MakePartialDirectory(), os.Rename(m.getPath(filmPath), m.version.GetPartialPath(index))))
	m.moveByCopying()
	m.reopenStore()
	requireSuccess(t, m.Flush())
	m.expectOutput(m.source.files)
}

func TestRestoredPartialFileDoesNotDisplaceAFinishedOneWithANewModificationTime(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	index, _ := m.pack.FindFile(filmPath)
	m.closeStore()
	requireSuccess(t, errors.Join(m.version.MakePartialDirectory(), os.Chtimes(m.getPath(filmPath), time.Time{}, time.Now().Add(-time.Hour))))
	m.overwriteFile(m.version.GetPartialPath(index), 0, m.source.files[filmPath][:2000])
	m.reopenStore()
	m.expectFetchedCount(0)
	m.expectOutput(m.source.files)
}

func TestFilesAreMovedByHandToAPreparedTarget(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	former, target := m.settings.OutputDirectory, t.TempDir()
	requireSuccess(t, errors.Join(output.PrepareMove(disk.OS{}, m.settings.StateDirectory, target), os.RemoveAll(m.getPath(layout.DefaultStateName))))
	requireSuccess(t, errors.Join(os.CopyFS(target, os.DirFS(former)), os.RemoveAll(former)))
	requireSuccess(t, m.moveOutput(target))
	m.reopenStore()
	m.expectFetchedCount(0)
	m.expectOutput(m.source.files)
}
