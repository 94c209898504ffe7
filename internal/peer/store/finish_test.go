package store

import (
	"bytes"
	"io/fs"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

// observedFileDisk calls onEvent after each sync of the file at path, and after each rename to path.
type observedFileDisk struct {
	disk.FS
	path    string
	onEvent func()
}

type observedFile struct {
	disk.File
	onSync func()
}

func (f observedFile) Sync() error {
	defer f.onSync()
	return f.File.Sync()
}

func (d observedFileDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	file, err := d.FS.OpenFile(path, flag, permissions)
	if err == nil && path == d.path {
		return observedFile{file, d.onEvent}, nil
	}
	return file, err
}

func (d observedFileDisk) RenameExclusive(oldPath, newPath string) error {
	if newPath == d.path {
		defer d.onEvent()
	}
	return d.FS.RenameExclusive(oldPath, newPath)
}

func TestEditWhileAFileIsFinalizedIsKeptAndRepaired(t *testing.T) {
	for name, test := range map[string]struct{ isImport, isAppended bool }{
		"append after the comparison of an import":    {true, true},
		"overwrite after the comparison of an import": {true, false},
		"append after the rename of a download":       {false, true},
		"overwrite after the rename of a download":    {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			m, isEdited := newMember(t, disktest.New(), publishDefaultPack(t)), false
			if test.isImport {
				m.reopenStore()
				m.loseState()
			}
			offset := 5000
			if test.isAppended {
				offset = len(m.source.files["z.mp4"])
			}
			m.settings.FileSystem = observedFileDisk{m.settings.FileSystem, m.getPath("z.mp4"), func() {
				if !isEdited {
					isEdited = true
					m.overwriteFile(m.getPath("z.mp4"), int64(offset), []byte("edit"))
				}
			}}
			m.reopenStore()
			m.completeDownload()
			if edited, err := m.readOutput("z (edited).mp4"); err != nil || !bytes.HasPrefix(edited[offset:], []byte("edit")) {
				t.Errorf("the edited copy lacks the edit (read error: %v)", err)
			}
		})
	}
}
