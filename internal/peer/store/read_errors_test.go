package store

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity/identitytest"
)

// failingReadDisk fails every read of the files at paths with a medium error.
type failingReadDisk struct {
	disk.FS
	paths []string
}

type failingReadFile struct {
	disk.File
	fileSystem *failingReadDisk
	path       string
}

func (d *failingReadDisk) OpenFile(path string, flag int, permissions os.FileMode) (disk.File, error) {
	file, err := d.FS.OpenFile(path, flag, permissions)
	if err != nil {
		return nil, err
	}
	return failingReadFile{file, d, filepath.Clean(path)}, nil
}

func (f failingReadFile) ReadAt(data []byte, offset int64) (int, error) {
	const windowsCRCError = syscall.Errno(23)
	switch {
	case !slices.Contains(f.fileSystem.paths, f.path):
		return f.File.ReadAt(data, offset)
	case runtime.GOOS == "windows":
		return 0, windowsCRCError
	}
	return 0, syscall.EIO
}

func TestReadErrorDuringACorrectionMakesNoEditedCopy(t *testing.T) {
	for _, isEdited := range []bool{false, true} {
		fileSystem := &failingReadDisk{FS: disktest.New()}
		m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
		correction := m.source.publishChange(t, "z.mp4", []byte("new cut"))
		expected := correction.files
		if isEdited {
			edit := generateBytes("edit", len(m.source.files["z.mp4"]))
			m.overwriteFile(m.getPath("z.mp4"), 0, edit)
			expected = changeFile(expected, "z (edited).mp4", edit)
		}
		fileSystem.paths = []string{m.getPath("z.mp4"), m.version.GetStatePath(edits.StampsFileName)}
		m.switchVersion(correction)
		m.fetchSelection()
		if actual := m.Status().LockedFiles; !slices.Equal(actual, []string{"z.mp4"}) {
			t.Errorf("LockedFiles: actual %q, expected z.mp4", actual)
		}
		fileSystem.paths = nil
		requireSuccess(t, m.Flush())
		m.completeDownload()
		m.expectOutput(expected)
	}
}

func TestReadErrorDuringARepairMakesNoEditedCopy(t *testing.T) {
	for _, hasNewTimestamps := range []bool{false, true} {
		fileSystem := &failingReadDisk{FS: disktest.New()}
		m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
		if hasNewTimestamps {
			m.overwriteFile(m.getPath(filmPath), 0, m.source.files[filmPath])
		}
		fileIndex, _ := m.pack.FindFile(filmPath)
		piece := m.pack.AppendPieces(nil, fileIndex)[1]
		fileSystem.paths = []string{m.getPath(filmPath)}
		requireSuccess(t, m.withdrawPieces([]int{piece}))
		m.fetchSelection()
		if !hasNewTimestamps {
			m.expectState(Complete)
		}
		fileSystem.paths = nil
		requireSuccess(t, m.Flush())
		m.completeDownload()
		m.expectOutput(m.source.files)
	}
}

func TestReadErrorOnlyDelaysATakedown(t *testing.T) {
	t.Parallel()
	for name, volume := range map[string]disk.FS{"new timestamps": disktest.New(), "no change time": fixedTimesDisk{disktest.New()}} {
		t.Run(name, func(t *testing.T) {
			fileSystem := &failingReadDisk{FS: volume}
			m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
			if name == "new timestamps" { // A file that lacks a piece is not hashed again.
				fileIndex, _ := m.pack.FindFile(filmPath)
				m.overwriteFile(m.getPath(filmPath), 0, m.source.files[filmPath])
				requireSuccess(t, m.withdrawPieces(m.pack.AppendPieces(nil, fileIndex)[1:2]))
			}
			fileSystem.paths = []string{m.getPath(filmPath)}
			m.takeDown(m.source.getDigest(filmPath))
			requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			if status := m.Status(); status.TakedownsID != 0 || !slices.Equal(status.LockedFiles, []string{filmPath}) {
				t.Errorf("TakedownsID and LockedFiles: actual %d and %q, expected 0 and the film", status.TakedownsID, status.LockedFiles)
			}
			fileSystem.paths = nil
			requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			m.expectTakedown(true, true)
		})
	}
}

func TestCorrectionReplacesAFileThatAReadErrorHidesAfterALostOwnership(t *testing.T) {
	t.Parallel()
	fileSystem := &failingReadDisk{FS: disktest.New()}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	m.closeStore()
	requireSuccess(t, output.RestrictOwnership(m.version.Location, func(*layout.Layout) ([]int, error) { return nil, nil }))
	fileSystem.paths = []string{m.getPath("z.mp4")}
	m.switchVersion(m.source.publishChange(t, "z.mp4", []byte("new cut")))
	m.fetchSelection()
	fileSystem.paths = nil
	requireSuccess(t, m.Flush())
	m.completeDownload()
	m.expectOutput(m.source.files)
}

func TestFileWithABadSectorAndNewTimestampsIsReplaced(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	for _, next := range []*testPack{original, original.publishChange(t, filmPath, []byte("new cut"))} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := &failingReadDisk{FS: disktest.New()}
			m, editedPath := newCompleteMember(t, fileSystem, original), layout.GetEditedPath(filmPath, 1)
			m.overwriteFile(m.getPath(filmPath), 0, original.files[filmPath])
			fileSystem.paths = []string{m.getPath(filmPath), m.getPath(editedPath)}
			m.switchVersion(next)
			m.fetchSelection()
			requireSuccess(t, m.Flush())
			time.Sleep(badSectorTimeout - time.Second)
			requireSuccess(t, m.Flush())
			m.expectState(Verifying)
			time.Sleep(time.Second)
			requireSuccess(t, m.scanOutput())
			_, err := fileSystem.Lstat(m.getPath(editedPath))
			requireSuccess(t, err)
			fileSystem.paths = fileSystem.paths[1:]
			m.completeDownload()
			m.source = original // for the size
			m.takeDown(original.getDigest(filmPath))
			requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			if actual := m.listCopies(); !slices.Equal(actual, []string{editedPath}) {
				t.Errorf("copies: actual %q, expected %q", actual, editedPath)
			}
		})
	}
}

// runDuringReadError opens the store with source and does what it can while reads of path fail.
func (m *member) runDuringReadError(path string, source *testPack) (status Status) {
	fileSystem := m.settings.FileSystem.(*failingReadDisk)
	m.closeStore()
	m.source, fileSystem.paths = source, []string{path}
	if m.openStore() == nil && m.deliverPieces(source.shufflePieces(1)...) == nil && m.Flush() == nil {
		status = m.Status()
	}
	fileSystem.paths = nil
	return status
}

func TestReadErrorOfTheWrittenListLosesNoOwnCopy(t *testing.T) {
	t.Parallel()
	m := newImportingMember(t, &failingReadDisk{FS: disktest.New()}, publishDefaultPack(t))
	expected := m.source.files
	m.runDuringReadError(getWrittenListPath(m.version.Location), m.source.publishChange(t, filmPath, nil))
	m.completeVersion(m.source)
	m.expectOutput(expected)
}

func TestReadErrorOfTheWrittenListConfirmsNoTakedown(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	for _, getPath := range []func(layout.Location) string{getWrittenListPath, ownership.GetIdentityPath} {
		fileSystem := &failingReadDisk{FS: disktest.New()}
		m, authority := newMember(t, fileSystem, original), identitytest.NewAuthority(t)
		m.saveIdentity(authority, 1)
		m.reopenStore()
		m.loseState()
		m.saveIdentity(authority, 1)
		m.completeVersion(original.publishChange(t, filmPath, nil))
		path := getPath(m.version.Location)
		fileSystem.paths = []string{path}
		m.takeDown(original.getDigest(filmPath))
		if err := m.Flush(); !disk.IsMediumError(err) || m.Status().TakedownsID != 0 || m.runDuringReadError(path, m.source).TakedownsID != 0 {
			t.Errorf("Flush returned %v while %s is unreadable, expected that error and no confirmation", err, path)
		}
		m.completeVersion(m.source)
		m.expectTakedown(true, true)
	}
}

func TestReadErrorOfTheTakedownsEndsNone(t *testing.T) {
	t.Parallel()
	fileSystem := &failingReadDisk{FS: disktest.New()}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	path, takedowns := takedown.GetPath(m.version.Location), takedown.Read(m.version.Location)
	m.runDuringReadError(path, m.source)
	if _, err := m.readOutput(filmPath); err == nil {
		t.Error("the film has returned")
	}
	fileSystem.paths = []string{path}
	_, searchErr := m.findCopies()
	if err := purge.SetTakedowns(fileSystem, m.settings.StateDirectory, takedowns, nil); !disk.IsMediumError(err) || !disk.IsMediumError(searchErr) {
		t.Errorf("SetTakedowns and FindCopies returned %v and %v, expected the read error", err, searchErr)
	}
}
