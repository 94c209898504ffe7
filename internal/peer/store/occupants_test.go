package store

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// playerDisk refuses to write, rename or remove the file at path, as Windows does while a player
// has it open. If isExclusive, it also refuses to read it, as during a virus scan.
type playerDisk struct {
	disk.FS
	path        string
	isExclusive bool
}

func (d *playerDisk) runUnlessLocked(operation func() error, paths ...string) error {
	if info, err := d.Lstat(d.path); err == nil && info.Type.IsRegular() && slices.Contains(paths, d.path) {
		return &fs.PathError{Op: "access", Path: d.path, Err: fs.ErrPermission}
	}
	return operation()
}

func (d *playerDisk) OpenFile(path string, flag int, permissions fs.FileMode) (file disk.File, err error) {
	if flag == os.O_RDONLY && !d.isExclusive {
		return d.FS.OpenFile(path, flag, permissions)
	}
	err = d.runUnlessLocked(func() error {
		file, err = d.FS.OpenFile(path, flag, permissions)
		return err
	}, path)
	return file, err
}

func (d *playerDisk) Rename(oldPath, newPath string) error {
	return d.runUnlessLocked(func() error { return d.FS.Rename(oldPath, newPath) }, oldPath, newPath)
}

func (d *playerDisk) RenameExclusive(oldPath, newPath string) error {
	return d.runUnlessLocked(func() error { return d.FS.RenameExclusive(oldPath, newPath) }, oldPath)
}

func (d *playerDisk) Remove(path string) error {
	return d.runUnlessLocked(func() error { return d.FS.Remove(path) }, path)
}

// expectOutput is m.expectOutput, which also reads the locked file.
func (d *playerDisk) expectOutput(m *member, expected map[string][]byte) {
	m.t.Helper()
	unlocked := *m
	unlocked.settings.FileSystem = d.FS
	unlocked.expectOutput(expected)
}

func TestOpenFileDelaysOnlyItsOwnReplacement(t *testing.T) {
	original := publishDefaultPack(t)
	for _, size := range []int{0, 12_345, 9000} { // 0 is a repair
		fileSystem := &playerDisk{FS: disktest.New()}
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

func TestLockedFileDelaysOnlyTheFilesThatNeedItsPath(t *testing.T) {
	original := publishDefaultPack(t)
	film, other := original.files[filmPath], original.files["z.mp4"]
	withdrawn := map[string][]byte{"a.srt": []byte("corrected"), "z.mp4": other}
	for name, test := range map[string]struct {
		files       map[string][]byte
		delayedPath string
	}{
		"withdrawn":               {withdrawn, ""},
		"renamed":                 {changeFile(withdrawn, "day 1/film", film), ""},
		"renamed in letter case":  {changeFile(withdrawn, strings.ToUpper(filmPath), film), strings.ToUpper(filmPath)},
		"exchanged":               {map[string][]byte{filmPath: other, "z.mp4": film}, filmPath},
		"replaced by a directory": {changeFile(withdrawn, filmPath+"/reel", film), filmPath + "/reel"},
		"parent replaced by it":   {changeFile(withdrawn, "films", film), "films"},
	} {
		for _, isExclusive := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, exclusive %v", name, isExclusive), func(t *testing.T) {
				fileSystem := &playerDisk{FS: disktest.New(), isExclusive: isExclusive}
				m := newCompleteMember(t, fileSystem, original)
				fileSystem.path = m.getPath(filmPath)
				for _, files := range []map[string][]byte{test.files, changeFile(test.files, "notes", []byte("notes"))} {
					m.switchVersion(publishPack(t, files, manifest.BuildOptions{Previous: m.source.Source}))
					if count := m.fetchSelection(); count > 2 && !isExclusive {
						t.Errorf("fetched %d pieces, expected the film's to be imported", count)
					}
					fileSystem.expectOutput(m, changeFile(changeFile(files, test.delayedPath, nil), filmPath, film))
					if status := m.Status(); !slices.Contains(status.LockedFiles, filmPath) || (status.State == Complete) != (test.delayedPath == "") {
						t.Errorf("status = %+v, expected %s to be locked and to delay only %q", status, filmPath, test.delayedPath)
					}
				}
				fileSystem.path = ""
				m.expectFetchedCount(0)
				m.expectOutput(m.source.files)
			})
		}
	}
}

func TestUnreadableFileDoesNotDelayTheCorrectionOfItsNeighbour(t *testing.T) {
	fileSystem := &playerDisk{FS: disktest.New(), isExclusive: true}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	fileSystem.path = m.getPath(filmPath)
	m.followCorrection(changeFile(m.source.files, "a.srt", generateBytes("corrected", 700)))
	fileSystem.expectOutput(m, m.source.files)
	m.expectState(Verifying)
	fileSystem.path = ""
	m.expectFetchedCount(0)
}

func TestTakedownOfALockedWithdrawnFileIsConfirmedOnlyAfterItsDeletion(t *testing.T) {
	fileSystem := &playerDisk{FS: disktest.New()}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	index, _ := m.pack.findFile(filmPath)
	takedowns, retainedPath := Takedowns{1, []manifest.Digest{m.pack.table.Files[index].Digest}}, m.pack.getPartialPath(index)
	fileSystem.path = m.getPath(filmPath)
	requireSuccess(t, SetTakedowns(fileSystem, m.settings.StateDirectory, takedowns, nil))
	if m.followCorrection(changeFile(m.source.files, filmPath, nil)); m.Status().TakedownsID != 0 {
		t.Error("the takedown was confirmed while its file was locked")
	}
	fileSystem.path = ""
	requireSuccess(t, m.Flush())
	m.expectOutput(m.source.files)
	if _, err := fileSystem.Lstat(retainedPath); err == nil || m.Status().TakedownsID != 1 {
		t.Errorf("Lstat(%s) = %v with status %+v, expected a confirmed deletion", retainedPath, err, m.Status())
	}
}

func TestEditBeyondTheLimitOfCopiesKeepsItsPath(t *testing.T) {
	film := generateBytes("film", editedCopiesSize/2)
	m := newCompleteMember(t, disktest.New(), publishPack(t, map[string][]byte{"film": film}, manifest.BuildOptions{PieceSize: manifest.MaxPieceSize}))
	addTag := func(number int) []byte { return slices.Concat(fmt.Append(nil, "tag", number), film[4:]) }
	for number := range 6 {
		m.saveFile("film", addTag(number))
		m.fetchSelection()
		m.reopenStore()
	}
	m.fetchSelection()
	m.expectOutput(map[string][]byte{"film (edited)": addTag(0), "film (edited 2)": addTag(1), "film": addTag(5)})
	if status := m.Status(); status.State != Verifying || !slices.Equal(status.EditedFiles, []string{"film"}) || len(status.LockedFiles) > 0 {
		t.Errorf("status = %+v, expected Verifying with one edited file", status)
	}
	requireSuccess(t, m.version.Remove(m.getPath("film (edited)")))
	m.expectFetchedCount(0)
	m.expectOutput(map[string][]byte{"film (edited)": addTag(5), "film (edited 2)": addTag(1), "film": film})
}

func TestStorageReloadsBeforeTheFileTable(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, m.reloadStorage())
	m.completeDownload()
}
