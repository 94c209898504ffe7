package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestHiddenFilesOfAnyPackYieldTheirSpace(t *testing.T) {
	const filmSize = 2 * space.MinFreeBytes
	options := manifest.BuildOptions{PieceSize: manifest.MaxPieceSize}
	hidden := publishPack(t, map[string][]byte{"a": generateBytes("a", 10), "old": generateBytes("old", filmSize)}, options)
	withdrawal := hidden.publishChange(t, "old", nil)
	added := publishPack(t, map[string][]byte{"new": generateBytes("new", filmSize-1)}, options)
	for name, hideFiles := range map[string]func(*member){
		"retained": func(m *member) {
			m.switchVersion(withdrawal)
			m.fetchSelection()
		},
		"inactive": func(m *member) {
			_, err := layout.SetActivePacks(m.settings.FS(), m.settings.StateDirectory, nil)
			requireSuccess(t, err)
		},
		"lost state": func(m *member) {
			requireSuccess(t, m.version.Remove(filepath.Join(m.settings.StateDirectory, layout.OutputFileName)))
			m.settings.StateDirectory += "-new"
			m.switchVersion(withdrawal)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t, disktest.New(), hidden)
			m.settings.PackName = "jury"
			m.reopenStore()
			for piece := range len(hidden.pieces) - 1 {
				requireSuccess(t, m.deliverPieces(piece))
			}
			m.closeStore()
			hideFiles(m)
			m.limitFreeSpace(0)
			m.settings.PackName = ""
			m.switchVersion(added)
			m.deliverTable()
			m.expectState(Downloading)
			m.completeDownload()
			if freeBytes, _ := m.version.FreeSpace(m.settings.OutputDirectory); freeBytes < 0 {
				t.Errorf("%d bytes are free, expected at least 0", freeBytes)
			}
		})
	}
}

// protectedDirectoryDisk has read-only files in a read-only directory.
type protectedDirectoryDisk struct {
	disk.FS
	directory string
}

func (d protectedDirectoryDisk) CountLinks(string) (int, error) { return 2, nil }

func (d protectedDirectoryDisk) Remove(path string) error {
	if filepath.Dir(path) == d.directory {
		return fs.ErrPermission
	}
	return d.FS.Remove(path)
}

func TestFileThatCannotBeDeletedDelaysOnlyItself(t *testing.T) {
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	m.settings.FileSystem = protectedDirectoryDisk{fileSystem, m.getPath("films")}
	m.reopenStore()
	m.applyPreference(selection.PreferRemove, filmPath, "z.mp4")
	m.expectOutput(changeFile(m.source.files, "z.mp4", nil))
	if actual := m.Status().LockedFiles; len(actual) != 1 || actual[0] != filmPath {
		t.Errorf("locked files: actual %q, expected %q", actual, filmPath)
	}
	m.settings.FileSystem = fileSystem
	m.reopenStore()
	requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
	m.expectAllFilesExcept(filmPath, "z.mp4")
}

func TestSpaceReserveSparesTheRetainedFilesOfAnotherPack(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original)
	other := *m
	other.settings.PackName = "Day 2"
	other.reopenStore()
	other.fetchSelection()
	other.switchVersion(original.publishChange(t, "z.mp4", nil))
	other.fetchSelection()
	m.switchVersion(original.publishChange(t, "added", []byte("added")))
	m.completeDownload()
	limited := &quotaDisk{m.settings.FileSystem, m.settings.OutputDirectory, 1 << 40}
	m.settings.FileSystem = limited
	m.reopenStore()
	limited.capacity = limited.measureUsage(limited.root)
	requireSuccess(t, m.Flush())
	if actual := measureRetainedSpace(other.superseded[0]); actual == 0 {
		t.Error("the other pack retains nothing, expected its withdrawn file")
	}
}
