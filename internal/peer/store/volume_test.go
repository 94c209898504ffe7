package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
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
		{func() { m.setPreference(selection.PreferRemove, "z.mp4") }, Partial},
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
		return output.CheckTarget(fileSystem, m.settings.StateDirectory, m.settings.OutputDirectory+suffix)
	}
	requireSuccess(t, errors.Join(check(smallDisk{m.settings.FS()}, "-renamed"), check(m.settings.FS(), otherVolumeSuffix)))
	expectError(t, check(smallDisk{m.settings.FS()}, otherVolumeSuffix), space.ErrNoSpace)
	if err := check(fatDisk{m.settings.FS()}, otherVolumeSuffix); !errors.As(err, new(*space.FileSizeError)) {
		t.Errorf("CheckOutput = %v, expected a FileSizeError", err)
	}
}

func TestZerosAreWrittenInBoundedStepsWhileTheirPiecesAreHeld(t *testing.T) {
	const pieceSize = 64 << 10
	source := publishPack(t, map[string][]byte{"film": generateBytes("film", 3*extensionSize)}, manifest.BuildOptions{PieceSize: pieceSize})
	fileSystem, last := disktest.New(), len(source.pieces)-1
	m := newMember(t, fileSystem, source)
	m.reopenStore()
	for _, piece := range []int{last, 0, last - 1} { // before and after the file table
		requireSuccess(t, errors.Join(m.writePiece(piece), m.commitPending()))
		fileSystem.LosePower(nil)
		m.reopenStore()
	}
	for step := range int64(3) {
		fileSystem.LosePower(nil)
		m.reopenStore()
		if size, heldCount := m.pack.getPartialSize(0), m.Held().Count(); size != step*extensionSize || heldCount != 3 {
			t.Fatalf("after %d steps: %d durable bytes and %d held pieces, expected %d and 3", step, size, heldCount, step*extensionSize)
		}
		requireSuccess(t, errors.Join(m.checkHeldPieces(), m.runStep(true)))
	}
	requireSuccess(t, m.deliverPieces(slices.Collect(m.Held().Missing())...))
	m.expectFetchedCount(0)
	if info, err := m.version.Lstat(m.version.GetStatePath(layout.SpoolFileName)); info.Size > 0 || err != nil {
		t.Errorf("the spool of a complete pack has %d bytes (error: %v), expected none", info.Size, err)
	}
}

func TestPartialIsReportedOnlyWhenTheNamesAreDurable(t *testing.T) {
	fileSystem := disktest.New()
	m, _ := openWithTable(t, fileSystem, publishDefaultPack(t))
	m.applyPreference(selection.PreferSkip, "z.mp4")
	m.fetchSelection()
	m.expectState(Partial)
	fileSystem.LosePower(nil)
	m.expectOutput(changeFile(m.source.files, "z.mp4", nil))
}
