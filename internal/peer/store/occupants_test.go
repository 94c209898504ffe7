package store

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// expectLockedOutput is expectOutput, which also reads a locked file.
func (m *member) expectLockedOutput(fileSystem *disktest.FS, expected map[string][]byte) {
	m.t.Helper()
	unlocked := *m
	unlocked.settings.FileSystem = fileSystem.Clone()
	unlocked.expectOutput(expected)
}

func TestOpenFileDelaysOnlyItsOwnReplacement(t *testing.T) {
	original := publishDefaultPack(t)
	for _, size := range []int{0, 12_345, 9000} { // 0 is a repair
		fileSystem := disktest.New()
		m := newCompleteMember(t, fileSystem, original)
		files, visible := changeFile(original.files, "notes", []byte("notes")), original.files[filmPath]
		expected := changeFile(files, filmPath, generateBytes("corrected", size))
		if size == 0 {
			visible = generateBytes("edit", len(visible))
			m.saveFile(filmPath, visible)
			expected = changeFile(files, layout.GetEditedPath(filmPath, 1), visible)
		} else {
			files = expected
		}
		fileSystem.OpenElsewhere(m.getPath(filmPath), false)
		m.followCorrection(files)
		for range 2 {
			m.fetchSelection()
			m.expectOutput(changeFile(files, filmPath, visible))
			if status := m.Status(); status.State != Verifying || !slices.Equal(status.LockedFiles, []string{filmPath}) {
				t.Errorf("size %d: status = %+v, expected every piece and one locked file", size, status)
			}
			m.reopenStore()
		}
		fileSystem.OpenElsewhere("", false)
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
				fileSystem := disktest.New()
				m := newCompleteMember(t, fileSystem, original)
				fileSystem.OpenElsewhere(m.getPath(filmPath), isExclusive)
				for _, files := range []map[string][]byte{test.files, changeFile(test.files, "notes", []byte("notes"))} {
					m.switchVersion(publishPack(t, files, manifest.BuildOptions{Previous: m.source.Source}))
					if count := m.fetchSelection(); count > 2 && !isExclusive {
						t.Errorf("fetched %d pieces, expected the film's to be imported", count)
					}
					m.expectLockedOutput(fileSystem, changeFile(changeFile(files, test.delayedPath, nil), filmPath, film))
					if status := m.Status(); !slices.Contains(status.LockedFiles, filmPath) || status.State != Verifying {
						t.Errorf("status = %+v, expected Verifying with %s locked", status, filmPath)
					}
				}
				fileSystem.OpenElsewhere("", false)
				m.expectFetchedCount(0)
				m.expectOutput(m.source.files)
			})
		}
	}
}

func TestUnreadableFileDoesNotDelayTheCorrectionOfItsNeighbour(t *testing.T) {
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	fileSystem.OpenElsewhere(m.getPath(filmPath), true)
	m.followCorrection(changeFile(m.source.files, "a.srt", generateBytes("corrected", 700)))
	m.expectLockedOutput(fileSystem, m.source.files)
	m.expectState(Verifying)
	fileSystem.OpenElsewhere("", false)
	m.expectFetchedCount(0)
}

func TestTakedownOfALockedWithdrawnFileIsConfirmedOnlyAfterItsDeletion(t *testing.T) {
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	index, _ := m.pack.FindFile(filmPath)
	takedowns, retainedPath := takedown.Set{ID: 1, Digests: []manifest.Digest{m.pack.Table.Files[index].Digest}}, m.pack.GetPartialPath(index)
	fileSystem.OpenElsewhere(m.getPath(filmPath), false)
	requireSuccess(t, purge.SetTakedowns(fileSystem, m.settings.StateDirectory, takedowns, nil))
	if m.followCorrection(changeFile(m.source.files, filmPath, nil)); m.Status().TakedownsID != 0 {
		t.Error("the takedown was confirmed while its file was locked")
	}
	fileSystem.OpenElsewhere("", false)
	requireSuccess(t, m.Flush())
	m.expectOutput(m.source.files)
	if _, err := fileSystem.Lstat(retainedPath); err == nil || m.Status().TakedownsID != 1 {
		t.Errorf("Lstat(%s) = %v with status %+v, expected a confirmed deletion", retainedPath, err, m.Status())
	}
}

// immutableDisk treats its file as Linux does after "chattr +i".
type immutableDisk struct{ pinnedDisk }

func (d *immutableDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if path == d.path && flag != os.O_RDONLY {
		return nil, syscall.EPERM
	}
	return d.FS.OpenFile(path, flag, permissions)
}

func (d *immutableDisk) Rename(oldPath, newPath string) error {
	if oldPath == newPath {
		return nil
	}
	return d.pinnedDisk.Rename(oldPath, newPath)
}

func TestRemovalOfAnImmutableFileDoesNotPauseThePack(t *testing.T) {
	fileSystem := &immutableDisk{pinnedDisk{FS: disktest.New()}}
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	fileSystem.path = m.getPath(filmPath)
	if m.applyPreference(selection.PreferRemove, filmPath); !slices.Equal(m.Status().LockedFiles, []string{filmPath}) {
		t.Errorf("status = %+v, expected %s locked", m.Status(), filmPath)
	}
	fileSystem.path = ""
	requireSuccess(t, m.Flush())
	m.expectAllFilesExcept(filmPath)
}

func TestEditBeyondTheLimitOfCopiesKeepsItsPath(t *testing.T) {
	film := generateBytes("film", edits.EditedCopiesSize/2)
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

func TestSkippedFileReturnsAfterItWasWithdrawnWhileLocked(t *testing.T) {
	original := publishDefaultPack(t)
	for _, hasPatch := range []bool{false, true} {
		fileSystem := disktest.New()
		m := newCompleteMember(t, fileSystem, original)
		fileSystem.OpenElsewhere(m.getPath(filmPath), false)
		m.followCorrection(changeFile(original.files, filmPath, nil))
		m.applyPreference(selection.PreferSkip, ".")
		base := m.source.Table()
		if m.switchVersion(m.source.publishChange(t, "renamed", original.files[filmPath])); hasPatch {
			requireSuccess(t, m.ApplyPatch(m.source.BuildPatch(base)))
		}
		m.fetchSelection()
		fileSystem.OpenElsewhere("", false)
		m.fetchSelection()
		m.expectAllFilesExcept()
	}
}
