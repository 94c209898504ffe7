package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// loseState completes the download and then replaces the state directory by an empty one.
func (m *member) loseState() {
	m.completeDownload()
	m.closeStore()
	m.settings.StateDirectory += "-new"
}

func (m *member) expectFetchedCount(expected int) {
	m.t.Helper()
	if actual := m.completeDownload(); actual != expected {
		m.t.Errorf("fetched %d pieces, expected %d", actual, expected)
	}
}

func TestExistingFilesAreImportedWithoutSpaceForASecondPack(t *testing.T) {
	runOnBothDisks(t, func(_ *testing.T, m *member) {
		m.loseState()
		m.settings.FileSystem = smallDisk{m.settings.FileSystem}
		m.reopenStore()
		m.expectFetchedCount(m.source.Header().TablePieceCount())
	})
}

func TestImportKeepsTheValidPiecesOfADamagedFile(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		m.loseState()
		m.overwriteFile(m.getPath("z.mp4"), 5000, []byte("edit"))
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(0))
		requireSuccess(t, m.checkHeldPieces())
		if actual, err := m.readOutput("z.mp4"); err != nil || string(actual[5000:5004]) != "edit" {
			t.Fatalf("the unowned file changed: %v", err)
		}
		requireSuccess(t, m.version.Remove(m.getPath("z.mp4")))
		m.expectFetchedCount(1)
	})
}

func TestCrashAtEveryWriteOfAnImport(t *testing.T) {
	t.Parallel()
	source := publishDefaultPack(t)
	for writeNumber, crashed := 1, true; crashed; writeNumber++ {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, source)
		m.reopenStore()
		m.loseState()
		m.reopenStore()
		fileSystem.CrashAt(writeNumber)
		crashed = errors.Is(m.deliverPieces(0), disktest.ErrCrashed)
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		requireSuccess(t, m.compareOutput())
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(0))
		m.expectFetchedCount(0)
	}
}

func TestCorrectionAndRepairLeaveTheMembersOwnCopyUnchanged(t *testing.T) {
	original := publishDefaultPack(t)
	files := maps.Clone(original.files)
	files["z.mp4"] = slices.Concat(files["z.mp4"][:8000], generateBytes("corrected", 1000))
	corrected := publishPack(t, files, manifest.BuildOptions{Previous: original.Source})
	for name, test := range map[string]struct {
		ownContents []byte
		source      *testPack
	}{
		"correction": {original.files["z.mp4"], corrected},
		"repair":     {corrected.files["z.mp4"], original},
	} {
		t.Run(name, func(t *testing.T) {
			m, ownPath := newMember(t, disk.OS{}, original), filepath.Join(t.TempDir(), "own.mp4")
			m.reopenStore()
			m.completeDownload()
			requireSuccess(t, errors.Join(os.WriteFile(ownPath, test.ownContents, 0o600), os.Remove(m.getPath("z.mp4")), os.Link(ownPath, m.getPath("z.mp4"))))
			m.source = test.source
			m.reopenStore()
			if count := m.completeDownload(); count > 4 {
				t.Errorf("fetched %d pieces, expected at most the table and the changed ones", count)
			}
			if actual, err := os.ReadFile(ownPath); !bytes.Equal(actual, test.ownContents) {
				t.Errorf("the hard link outside the output directory has changed (read error: %v)", err)
			}
		})
	}
}

// readOnlyDisk refuses to open a file without write permission for writing, even as root.
type readOnlyDisk struct{ disk.OS }

func (d readOnlyDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if info, err := os.Stat(path); err == nil && flag != os.O_RDONLY && info.Mode()&0o200 == 0 {
		return nil, fs.ErrPermission
	}
	return d.OS.OpenFile(path, flag, permissions)
}

func TestReadOnlyFileIsImportedAndCorrected(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.settings.FileSystem = readOnlyDisk{}
	m.reopenStore()
	m.loseState()
	for path := range m.source.files {
		requireSuccess(t, os.Chmod(m.getPath(path), 0o400))
	}
	m.reopenStore()
	m.expectFetchedCount(m.source.Header().TablePieceCount())
	m.source = publishCorrection(t, m.source)
	m.reopenStore()
	m.completeDownload()
}

func TestFileThatReturnsWhileTheStoreRunsIsImported(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		m.completeDownload()
		film, elsewhere := m.getPath("z.mp4"), m.getPath("elsewhere")
		moveOut := func() { requireSuccess(t, m.version.Rename(film, elsewhere)) }
		moveBack := func() { requireSuccess(t, m.version.Rename(elsewhere, film)) }
		editFile := func() { m.overwriteFile(film, 5000, []byte("edit")) }
		restoreBytes := func() { m.overwriteFile(film, 0, m.source.files["z.mp4"]) }
		for index, change := range []struct{ apply, undo func() }{
			{moveOut, moveBack}, {moveOut, moveBack}, {editFile, restoreBytes}, {moveOut, restoreBytes},
		} {
			change.apply()
			requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			m.expectState(Downloading)
			requireSuccess(t, m.scanOutput())
			if m.Status().IsImporting {
				t.Errorf("change %d: unchanged files are imported again", index)
			}
			change.undo()
			m.expectFetchedCount(0)
		}
	})
}

func TestImportOnASmallDiskDeletesEachCopyBeforeItMakesTheNext(t *testing.T) {
	files := map[string][]byte{}
	for _, name := range []string{"a", "b", "c", "d"} {
		files[name] = bytes.Repeat([]byte(name), hashBatchSize)
	}
	m := newMember(t, disk.OS{}, publishPack(t, files, manifest.BuildOptions{PieceSize: hashBatchSize / 16}))
	m.settings.FileSystem = smallDisk{disk.OS{}}
	m.reopenStore()
	for name, contents := range files {
		m.saveFile(name, contents)
	}
	requireSuccess(t, errors.Join(m.writePiece(0), m.runStep(true)))
	for m.pack.countImportPieces() > 0 {
		requireSuccess(t, m.runStep(false)) // as within one CommitInterval
		if actual := fileio.ListEntryPaths(m.version.FS, m.version.PartialDirectory); len(actual) > 2 {
			t.Fatalf("copies: actual %q, expected at most the two that a batch covers", actual)
		}
	}
	m.expectFetchedCount(0)
}
