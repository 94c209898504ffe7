package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// fullDisk refuses the writes that would enlarge a file beyond the quota.
type fullDisk struct{ quotaDisk }

type fullDiskFile struct {
	disk.File
	volume fullDisk
	path   string
}

func (d fullDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	file, err := d.FS.OpenFile(path, flag, permissions)
	return fullDiskFile{file, d, path}, err
}

func (f fullDiskFile) WriteAt(data []byte, offset int64) (int, error) {
	info, _ := f.volume.Lstat(f.path)
	if freeBytes, _ := f.volume.FreeSpace(f.path); offset+int64(len(data)) > info.Size && freeBytes < int64(len(data)) {
		return 0, disk.ErrFull
	}
	return f.File.WriteAt(data, offset)
}

// fillDisk leaves no free space, from the next start on.
func (m *member) fillDisk() {
	limited := quotaDisk{FS: m.settings.FileSystem, root: filepath.Dir(m.settings.OutputDirectory)}
	limited.capacity = limited.measureUsage(limited.root)
	m.settings.FileSystem = fullDisk{limited}
}

// publishLargePieces returns a pack whose pieces are larger than its reserve file.
func publishLargePieces(t *testing.T) *testPack {
	files := map[string][]byte{"a": generateBytes("a", 100), "film": generateBytes("film", 500_000), "z": generateBytes("z", 100)}
	return publishPack(t, files, manifest.BuildOptions{PieceSize: 64 << 10})
}

func TestSmallDiskPausesAfterTheTableUntilTheRestFits(t *testing.T) {
	m := newMember(t, smallDisk{disktest.New()}, publishDefaultPack(t))
	m.reopenStore()
	m.deliverTable()
	for _, path := range []string{filmPath, "z.mp4"} {
		m.reopenStore()
		m.expectState(Paused)
		expectError(t, m.Status().Cause, space.ErrNoSpace)
		m.applyPreference(selection.PreferSkip, path)
	}
	m.fetchSelection()
	m.expectAllFilesExcept(filmPath, "z.mp4")
}

func TestRemovalNeedsNoFreeSpace(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishLargePieces(t))
	m.skipWithoutSparseFiles()
	m.fillDisk()
	m.reopenStore()
	m.applyPreference(selection.PreferRemove, "film")
	m.expectAllFilesExcept("film")
	if freeBytes, _ := m.version.FreeSpace(""); freeBytes < 300_000 {
		t.Errorf("%d bytes are free, expected the film's except for two pieces", freeBytes)
	}
}

func TestRemovalWorksWhenAFullDiskRefusesACorrection(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishLargePieces(t))
	m.fillDisk()
	m.closeStore()
	m.source = m.source.publishChange(t, "a", []byte("corrected"))
	expectError(t, m.openStore(), space.ErrNoSpace)
	requireSuccess(t, selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferRemove, "film"))
	purge.ReclaimSpace(m.settings.FS(), m.settings.StateDirectory, nil)
	_, err := m.readOutput("film")
	expectError(t, err, fs.ErrNotExist)
	m.reopenStore()
	m.fetchSelection()
	m.expectAllFilesExcept("film")
}

func TestReclaimSpaceLeavesThePiecesOfAnOpenPack(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishLargePieces(t))
	m.closeStore() // Its own removal would race with the comparison.
	requireSuccess(t, selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferRemove, "film"))
	purge.ReclaimSpace(m.settings.FS(), m.settings.StateDirectory, nil, m.settings.PackName)
	requireSuccess(t, m.compareOutput())
	purge.ReclaimSpace(m.settings.FS(), m.settings.StateDirectory, nil, "another pack")
	expectError(t, m.compareOutput(), fs.ErrNotExist)
}

func TestRemovalOfAHardLinkedFileCopiesOnlySharedPieces(t *testing.T) {
	m, link := newCompleteMember(t, disk.OS{}, publishDefaultPack(t)), "../link"
	requireSuccess(t, os.Link(m.getPath(filmPath), m.getPath(link)))
	m.settings.FileSystem = smallDisk{disk.OS{}}
	m.reopenStore()
	m.completeDownload()
	m.applyPreference(selection.PreferRemove, filmPath)
	m.expectAllFilesExcept(filmPath)
	m.expectStoredFilmPieces(m.getFilmPieces())
	requireSuccess(t, m.compareFiles(map[string][]byte{link: m.source.files[filmPath]}))
}

func TestRemovalDeletesEarlierVersionsExceptOwedPieces(t *testing.T) {
	owedPiece, isSettled := 5, false
	original := publishDefaultPack(t)
	m := newCompleteMember(t, sparseFS{disktest.New()}, original)
	m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
		owed := bitmap.New(header.PieceCount())
		if header.Version == 1 && !isSettled {
			owed.Set(owedPiece)
		}
		return owed, false
	}
	m.followCorrection(changeFile(m.source.files, filmPath, generateBytes("second", 13_000)))
	m.followCorrection(changeFile(m.source.files, filmPath, generateBytes("third", 14_000)))
	m.followCorrection(renameFiles(m.source.files, filmPath, "films/B.mp4"))
	m.applyPreference(selection.PreferRemove, "films/B.mp4")
	requireSuccess(t, m.checkSupersededPieces(original, []int{owedPiece}))
	expectError(t, m.checkSupersededPieces(original, []int{owedPiece - 1}), ErrNotHeld)
	isSettled = true
	requireSuccess(t, m.Flush())
	expectError(t, m.checkSupersededPieces(original, []int{owedPiece}), ErrNotHeld)
	if size := measureRetainedSpace(m.superseded[1]); size >= 13_000 {
		t.Errorf("version 2 retains %d bytes, expected no film", size)
	}
}

func TestRetainedFilesAreReclaimedWhateverTheirAllocatedSize(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishLargePieces(t))
	m.limitFreeSpace(200_000 - space.MinFreeBytes)
	m.settings.FileSystem = sparseFS{m.settings.FileSystem}
	m.followCorrection(map[string][]byte{"other": generateBytes("other", 400_000)})
	m.expectState(Complete)
}

func TestRetainedFilesDoNotPreventAMove(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.followCorrection(map[string][]byte{"notes": []byte("notes")})
	m.settings.FileSystem = smallDisk{twoVolumeDisk{m.settings.FileSystem}}
	requireSuccess(t, errors.Join(m.Close(), m.moveOutput(m.settings.OutputDirectory+otherVolumeSuffix)))
	m.expectProgress(m.Held())
}

func TestRemovalMakesSpaceForTheTableOfACorrection(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishLargePieces(t))
	m.limitFreeSpace(-space.MinFreeBytes)
	m.switchVersion(m.source.publishChange(t, "a", []byte("corrected")))
	m.expectState(Paused)
	m.applyPreference(selection.PreferRemove, "film")
	m.expectState(Downloading)
}
