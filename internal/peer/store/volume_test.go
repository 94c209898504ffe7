package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// lockingDisk refuses to open or rename the file at path.
type lockingDisk struct {
	disk.FS
	path string
}

func (d *lockingDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if path == d.path {
		return nil, fs.ErrPermission
	}
	return d.FS.OpenFile(path, flag, permissions)
}

func (d *lockingDisk) RenameExclusive(oldPath, newPath string) error {
	if newPath == d.path {
		return fs.ErrPermission
	}
	return d.FS.RenameExclusive(oldPath, newPath)
}

func TestLockedFileDelaysOnlyItself(t *testing.T) {
	fileSystem := &lockingDisk{FS: disktest.New()}
	m := newMember(t, fileSystem, publishDefaultPack(t))
	m.reopenStore()
	for index, step := range []struct {
		run      func()
		expected State
	}{
		{func() { m.fetchSelection() }, Complete},
		{m.reopenStore, Complete},
		{func() { m.setPreference(PreferRemove, "z.mp4") }, Partial},
	} {
		fileSystem.path = m.getPath("z.mp4")
		step.run()
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		if status := m.Status(); !slices.Equal(status.LockedFiles, []string{"z.mp4"}) || status.FinishedFileCount < 5 || !m.Held().IsFull() {
			t.Errorf("step %d: status = %+v, expected one locked file, every piece, and all but its neighbour finished", index, status)
		}
		fileSystem.path = ""
		requireSuccess(t, m.Flush())
		if m.expectState(step.expected); len(m.Status().LockedFiles) > 0 {
			t.Errorf("step %d: %q is still locked", index, m.Status().LockedFiles)
		}
	}
}

type fatDisk struct{ disk.FS }

func (fatDisk) MaxFileSize(string) int64 { return 10_000 }

func TestFileOverTheLimitOfTheVolumeIsNamed(t *testing.T) {
	m := newMember(t, fatDisk{disktest.New()}, publishDefaultPack(t))
	m.reopenStore()
	m.deliverTable()
	requireSuccess(t, m.Flush())
	if m.expectState(Paused); !strings.Contains(m.Status().Cause.Error(), filmPath) {
		t.Errorf("cause = %v, expected it to name %s", m.Status().Cause, filmPath)
	}
}

func TestOutputIsCheckedBeforeAMove(t *testing.T) {
	m := newCompleteMember(t, twoVolumeDisk{disktest.New()}, publishDefaultPack(t))
	check := func(fileSystem disk.FS, suffix string) error {
		requireSuccess(t, disk.MakeDirectories(fileSystem, m.settings.OutputDirectory+suffix, 0o700))
		return CheckOutput(fileSystem, m.settings.StateDirectory, m.settings.OutputDirectory+suffix)
	}
	requireSuccess(t, errors.Join(check(smallDisk{m.settings.FS()}, "-renamed"), check(m.settings.FS(), otherVolumeSuffix)))
	expectError(t, check(smallDisk{m.settings.FS()}, otherVolumeSuffix), ErrNoSpace)
	if err := check(fatDisk{m.settings.FS()}, otherVolumeSuffix); !errors.As(err, new(*FileSizeError)) {
		t.Errorf("CheckOutput = %v, expected a FileSizeError", err)
	}
}

func TestWritePieceDoesNotWaitForZerosWithoutSparseFiles(t *testing.T) {
	source := publishPack(t, map[string][]byte{"film": generateBytes("film", 5*maxExtension/2)}, manifest.BuildOptions{PieceSize: manifest.MaxPieceSize})
	m, pieces := openWithTable(t, disktest.New(), source)
	requireSuccess(t, m.writePiece(pieces[len(pieces)-1]))
	if size := m.pack.getPartialSize(0); size > 0 {
		t.Errorf("WritePiece extended the file to %d bytes, expected it to leave that to Run", size)
	}
	m.expectFetchedCount(len(pieces) - 1)
}

func TestPartialIsReportedOnlyWhenTheNamesAreDurable(t *testing.T) {
	fileSystem := disktest.New()
	m, _ := openWithTable(t, fileSystem, publishDefaultPack(t))
	m.applyPreference(PreferSkip, "z.mp4")
	m.fetchSelection()
	m.expectState(Partial)
	fileSystem.LosePower(nil)
	m.expectOutput(changeFile(m.source.files, "z.mp4", nil))
}

// playerDisk refuses to rename the file at path, as Windows does while a player has it open.
type playerDisk struct{ pinnedDisk }

func (d *playerDisk) Rename(oldPath, newPath string) error {
	return d.markLocked(oldPath, d.pinnedDisk.Rename(oldPath, newPath))
}

func (d *playerDisk) RenameExclusive(oldPath, newPath string) error {
	return d.markLocked(oldPath, d.pinnedDisk.RenameExclusive(oldPath, newPath))
}

func (d *playerDisk) markLocked(path string, err error) error {
	if path == d.path {
		return errors.Join(err, fs.ErrPermission)
	}
	return err
}

func TestOpenFileDelaysOnlyItsOwnReplacement(t *testing.T) {
	original := publishDefaultPack(t)
	for _, size := range []int{0, 12_345, 9000} { // 0 is a repair
		fileSystem := &playerDisk{pinnedDisk{FS: disktest.New()}}
		m := newCompleteMember(t, fileSystem, original)
		files, visible := changeFile(original.files, "notes", []byte("notes")), original.files[filmPath]
		expected := changeFile(files, filmPath, generateBytes("corrected", size))
		if size == 0 {
			visible = generateBytes("edit", len(visible))
			m.saveFile(filmPath, visible)
			expected = changeFile(files, getEditedPath(filmPath, 1), visible)
		} else {
			files = expected
		}
		fileSystem.path = m.getPath(filmPath)
		m.followCorrection(files)
		for range 2 {
			m.fetchSelection()
			m.expectOutput(changeFile(files, filmPath, visible))
			if status := m.Status(); status.State != Verifying || !slices.Equal(status.LockedFiles, []string{filmPath}) {
				t.Errorf("size %d: status = %+v, expected every piece and one locked file", size, status)
			}
			m.reopenStore()
		}
		fileSystem.path = ""
		m.expectFetchedCount(0)
		m.expectOutput(expected)
	}
}
