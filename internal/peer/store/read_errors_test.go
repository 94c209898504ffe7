package store

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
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
		fileSystem.paths = []string{m.getPath("z.mp4"), m.version.getStatePath(metadataFileName)}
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
		fileIndex, _ := m.pack.findFile(filmPath)
		piece := m.pack.appendPieces(nil, fileIndex)[1]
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
