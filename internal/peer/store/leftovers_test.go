package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

// readOnlySourceDisk can rename and delete nothing below directory.
type readOnlySourceDisk struct {
	disk.OS
	directory string
}

func (d readOnlySourceDisk) Remove(path string) error {
	if strings.HasPrefix(path, d.directory) {
		return fs.ErrPermission
	}
	return d.OS.Remove(path)
}

func (d readOnlySourceDisk) RenameExclusive(oldPath, newPath string) error {
	if strings.HasPrefix(oldPath, d.directory) {
		return fs.ErrPermission
	}
	return d.OS.RenameExclusive(oldPath, newPath)
}

// newMemberWithLeftovers returns a complete member that has moved from former, and could delete nothing there.
func newMemberWithLeftovers(t *testing.T) (m *member, former string) {
	m = newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	former = m.settings.OutputDirectory
	m.settings.FileSystem = readOnlySourceDisk{directory: former}
	requireSuccess(t, m.moveOutput(t.TempDir()))
	return m, former
}

func TestLeftoversThatLeadToTheMovedFilesAreNotDeleted(t *testing.T) {
	m, former := newMemberWithLeftovers(t)
	root := layout.Location{FS: disk.OS{}, StateDirectory: m.settings.StateDirectory, OutputDirectory: m.settings.OutputDirectory}
	requireSuccess(t, errors.Join(os.RemoveAll(former), os.Truncate(root.GetReservedPath(layout.MarkerFileName), 0)))
	if err := createSymbolicLink(root.OutputDirectory, former); err != nil {
		t.Skipf("no symbolic links: %v", err)
	}
	output.RemoveLeftovers(root)
	m.expectOutput(m.source.files)
}

func TestLeftoverOnAnUnpluggedDriveWithholdsOnlyItsOwnTakedown(t *testing.T) {
	m, former := newMemberWithLeftovers(t)
	m.reopenStore()
	m.takeDown(1)
	if requireSuccess(t, errors.Join(m.Flush(), m.Flush())); !m.isConfirmed() {
		t.Error("an unrelated takedown is not confirmed")
	}
	reconnect := unplugDirectory(t, former)
	requireSuccess(t, os.Mkdir(former, 0o700))
	m.takeDown(m.source.getDigest(filmPath))
	if requireSuccess(t, errors.Join(m.Flush(), m.Flush())); m.isConfirmed() {
		t.Error("the takedown is confirmed while the drive is unplugged")
	}
	requireSuccess(t, os.Remove(former))
	reconnect()
	m.settings.FileSystem = disk.OS{}
	m.reopenStore()
	requireSuccess(t, m.Flush())
	if _, err := os.Lstat(filepath.Join(former, filmPath)); err == nil || !m.isConfirmed() {
		t.Errorf("Lstat = %v with status %+v, expected a true confirmation", err, m.Status())
	}
}

func TestLeftoversThatAnotherDownloadHasImportedAreNotDeleted(t *testing.T) {
	first, former := newMemberWithLeftovers(t)
	second := newMember(t, disk.OS{}, first.source)
	second.settings.OutputDirectory = former
	second.reopenStore()
	second.completeDownload()
	first.settings.FileSystem = disk.OS{}
	first.reopenStore()
	first.takeDown(first.source.getDigest(filmPath))
	if requireSuccess(t, errors.Join(first.Flush(), first.Flush())); first.isConfirmed() {
		t.Error("the takedown is confirmed while a leftover has the film")
	}
	second.expectOutput(second.source.files)
}

func TestLeftoverIsDeletedIfItsMarkerNamesAnEarlierMountPoint(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	remounted := layout.Location{FS: disk.OS{}, StateDirectory: m.settings.StateDirectory, OutputDirectory: filepath.Join(t.TempDir(), "remounted")}
	requireSuccess(t, errors.Join(os.Rename(m.settings.OutputDirectory, remounted.OutputDirectory), remounted.WriteOutputFile()))
	m.settings.FileSystem = readOnlyMarkerDisk{readOnlySourceDisk{directory: remounted.OutputDirectory}}
	requireSuccess(t, m.moveOutput(t.TempDir()))
	m.settings.FileSystem = disk.OS{}
	m.reopenStore()
	_, err := os.Lstat(remounted.GetOutputPath(filmPath))
	expectError(t, err, fs.ErrNotExist)
}

func TestLeftoverOutlastsAFailedReadOfItsMarker(t *testing.T) {
	m, former := newMemberWithLeftovers(t)
	root := layout.Location{StateDirectory: m.settings.StateDirectory, OutputDirectory: m.settings.OutputDirectory}
	root.FS = disktest.Intercept(disk.OS{}, func(call disktest.Call) error {
		if strings.HasPrefix(call.Path, former) && call.Operation != disktest.OperationStat {
			return syscall.EIO // The drive is unplugged, and the kernel still has its names in a cache.
		}
		return nil
	})
	output.RemoveLeftovers(root)
	root.FS = disk.OS{}
	output.RemoveLeftovers(root)
	_, err := os.Lstat(filepath.Join(former, filmPath))
	expectError(t, err, fs.ErrNotExist)
}

// readOnlyMarkerDisk also cannot write the marker below directory.
type readOnlyMarkerDisk struct{ readOnlySourceDisk }

func (d readOnlyMarkerDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if strings.HasPrefix(path, d.directory) && filepath.Base(path) == layout.MarkerFileName && flag != os.O_RDONLY {
		return nil, fs.ErrPermission
	}
	return d.OS.OpenFile(path, flag, permissions)
}

// failingRemoveDisk fails with err to remove path.
type failingRemoveDisk struct {
	disk.FS
	path string
	err  error
}

func (d failingRemoveDisk) Remove(path string) error {
	if path == d.path {
		return d.err
	}
	return d.FS.Remove(path)
}

func TestOnlyALockedLeftoverIsAwaited(t *testing.T) {
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	expectAwaited := func(expected bool) {
		t.Helper()
		if m.expectState(Complete); m.Status().AwaitsLeftover != expected {
			t.Errorf("AwaitsLeftover: actual %t, expected %t", !expected, expected)
		}
	}
	m.closeStore()
	lockedPath := m.getPath(filmPath)
	fileSystem.OpenElsewhere(lockedPath, false)
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory+"-new"))
	fileSystem.OpenElsewhere("", false)
	m.settings.FileSystem = failingRemoveDisk{fileSystem, lockedPath, errors.New("the volume is read-only")}
	m.reopenStore()
	requireSuccess(t, m.Flush())
	expectAwaited(false)

	fileSystem.OpenElsewhere(lockedPath, false)
	m.settings.FileSystem = fileSystem
	m.reopenStore()
	requireSuccess(t, m.Flush())
	expectAwaited(true)
	fileSystem.OpenElsewhere("", false)
	requireSuccess(t, m.Flush())
	expectAwaited(false)
	_, err := fileSystem.Lstat(lockedPath)
	expectError(t, err, fs.ErrNotExist)
}

func TestLeftoverInTheOutputFollowsAMoveByHand(t *testing.T) {
	for _, isEdited := range []bool{false, true} {
		m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
		m.closeStore()
		original, digest := m.settings.OutputDirectory, m.source.getDigest(filmPath)
		m.settings.FileSystem = undeletableDisk{disk.OS{}, m.getPath(filmPath)}
		requireSuccess(t, m.moveOutput(t.TempDir()))
		m.switchVersion(m.source.publishChange(t, filmPath, nil))
		m.fetchSelection()
		m.closeStore()
		requireSuccess(t, m.moveOutput(original))
		if m.moveByCopying(); isEdited {
			m.overwriteFile(m.getPath(filmPath), 0, []byte("edit"))
		}
		m.takeDown(digest)
		m.completeVersion(m.source)
		requireSuccess(t, m.Flush())
		if _, err := os.Lstat(m.getPath(filmPath)); (err == nil) != isEdited || !isEdited && !m.isConfirmed() {
			t.Errorf("isEdited %v: Lstat = %v with TakedownsID %d, expected that only an edit remains", isEdited, err, m.Status().TakedownsID)
		}
	}
}

func TestWithdrawnLeftoverLeavesAfterADownloadAgainIntoItsDirectory(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	original, target := m.settings.OutputDirectory, t.TempDir()
	m.settings.FileSystem = undeletableDisk{disk.OS{}, m.getPath(filmPath)}
	requireSuccess(t, m.moveOutput(target))
	m.switchVersion(m.source.publishChange(t, filmPath, nil))
	m.fetchSelection()
	m.closeStore()
	requireSuccess(t, os.RemoveAll(target))
	m.settings.FileSystem, m.settings.OutputDirectory = disk.OS{}, original
	requireSuccess(t, output.Reset(disk.OS{}, m.settings.StateDirectory, original))
	m.completeVersion(m.source)
	m.expectOutput(m.source.files)
}

func TestCopyAtThePathOfAVanishedLeftoverIsTheMembersOwn(t *testing.T) {
	m, former := newMemberWithLeftovers(t)
	m.settings.FileSystem = disk.OS{}
	copyPath := filepath.Join(former, filmPath)
	requireSuccess(t, errors.Join(os.Remove(copyPath), output.EndAbsentFiles(disk.OS{}, m.settings.StateDirectory), os.WriteFile(copyPath, m.source.files[filmPath], 0o600)))
	m.reopenStore()
	if _, err := os.Lstat(copyPath); err != nil {
		t.Errorf("Lstat = %v, expected the member's copy", err)
	}
}
