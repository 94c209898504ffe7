package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// publishSubdirectory publishes one directory of previous as the whole pack.
func publishSubdirectory(t testing.TB, previous *testPack, directory string, pieceSize int) *testPack {
	files := map[string][]byte{}
	for path, contents := range previous.files {
		if relativePath, isInside := strings.CutPrefix(path, directory+"/"); isInside {
			files[relativePath] = contents
		}
	}
	return publishPack(t, files, manifest.BuildOptions{Previous: previous.Source, PieceSize: pieceSize})
}

func TestUndoingAMistakenPublishFetchesAtMostTheTable(t *testing.T) {
	original := publishDefaultPack(t)
	for _, directory := range []string{"films", "stills"} {
		for _, pieceSize := range []int{testPieceSize, 4 * testPieceSize} {
			mistake := publishSubdirectory(t, original, directory, pieceSize)
			for expectedCount, undo := range []*testPack{
				original.republish(3), publishPack(t, original.files, manifest.BuildOptions{Previous: mistake.Source, PieceSize: 2 * testPieceSize}),
			} {
				t.Run(fmt.Sprintf("%s, piece sizes %d and %d", directory, pieceSize, undo.Header().PieceSize), func(t *testing.T) {
					runOnBothDisks(t, func(_ *testing.T, m *member) {
						m.completeDownload()
						m.switchVersion(mistake)
						m.expectFetchedCount(1)
						m.expectOutput(mistake.files)
						m.switchVersion(undo)
						m.expectFetchedCount(expectedCount)
						m.expectOutput(original.files)
					})
				})
			}
		}
	}
}

func TestUndoingAMistakenPublishRestoresPartialFiles(t *testing.T) {
	original, held := publishDefaultPack(t), []int{0, 1, 4, 7, 13, 14, 15, 20}
	for _, directory := range []string{"films", "stills"} {
		m := newMember(t, disktest.New(), original)
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(held...))
		m.switchVersion(publishSubdirectory(t, original, directory, 0))
		requireSuccess(t, m.deliverPieces(0))
		m.switchVersion(original.republish(3))
		requireSuccess(t, errors.Join(m.Flush(), m.checkHeldPieces()))
		if actual := slices.Collect(m.Held().All()); !slices.Equal(actual, held) {
			t.Errorf("%s: held pieces = %v, expected %v", directory, actual, held)
		}
	}
}

func TestUndoingAReplacementFetchesNothing(t *testing.T) {
	original := publishDefaultPack(t)
	for _, path := range []string{"a.srt", filmPath} {
		for _, sizeChange := range []int{0, 100} {
			m := newCompleteMember(t, disktest.New(), original)
			m.switchVersion(original.publishChange(t, path, generateBytes("mistake", len(original.files[path])+sizeChange)))
			m.completeDownload()
			m.switchVersion(original.republish(3))
			m.expectFetchedCount(0)
			m.expectOutput(original.files)
		}
	}
}

func TestRetainedDataIsDeletedAfterTheRetentionPeriod(t *testing.T) {
	original := publishDefaultPack(t)
	corrected := original.publishChange(t, filmPath, nil)
	synctest.Test(t, func(t *testing.T) {
		m := newCompleteMember(t, disktest.New(), original)
		superseded := m.version
		m.switchVersion(corrected)
		m.completeDownload()
		time.Sleep(correction.RetentionPeriod - time.Minute)
		m.reopenStore()
		requireSuccess(t, errors.Join(m.Flush(), m.checkSupersededPieces(original, []int{5})))
		time.Sleep(time.Minute)
		m.expectFetchedCount(0)
		for _, directory := range []string{superseded.Directory, superseded.PartialDirectory} {
			if _, err := superseded.Lstat(directory); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("Lstat(%s) = %v, expected it to be removed", directory, err)
			}
		}
	})
}

func TestExpiryDuringADownloadDoesNotTurnADeliveredFileIntoAnEdit(t *testing.T) {
	original := publishDefaultPack(t)
	// The subtitle shares a piece with the film, which therefore stays unverified in second.
	second := original.publishChange(t, "a.srt", generateBytes("corrected", 700))
	third := second.publishChange(t, filmPath, nil)
	synctest.Test(t, func(t *testing.T) {
		m := newCompleteMember(t, disktest.New(), original)
		m.switchVersion(second)
		requireSuccess(t, m.deliverPieces(0))
		time.Sleep(correction.RetentionPeriod)
		requireSuccess(t, m.Flush())
		m.switchVersion(third)
		m.completeDownload()
		m.expectOutput(third.files)
	})
}

func TestManySmallCorrectionsDoNotEvictAWithdrawnFilm(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original)
	m.source = original.publishChange(t, filmPath, nil)
	for size := range maxRetainedVersions + 2 {
		m.switchVersion(m.source.publishChange(t, "notes", generateBytes("notes", 1+size)))
		m.completeDownload()
	}
	m.expectFetchedCount(0)
	if versions, err := m.version.ListSuperseded(); err != nil || len(versions) != maxRetainedVersions {
		t.Errorf("%d superseded versions, error %v, expected %d", len(versions), err, maxRetainedVersions)
	}
	notesIndex, _ := m.pack.FindFile("notes")
	if layouts, err := pieces.ReadSupplierLayouts(m.pack.Layout, m.superseded, []int{notesIndex}); err != nil || len(layouts) != 1 {
		t.Errorf("%d tables stay loaded for one file, error %v, expected 1", len(layouts), err)
	}
	m.switchVersion(original.republish(100))
	m.expectFetchedCount(0)
}

// quotaDisk reports as free what the files under root leave of capacity.
type quotaDisk struct {
	disk.FS
	root     string
	capacity int64
}

// limitFreeSpace leaves byteCount free beyond the reserve, from the next start on.
func (m *member) limitFreeSpace(byteCount int64) {
	limited := quotaDisk{FS: m.settings.FileSystem, root: m.settings.OutputDirectory}
	limited.capacity = limited.measureUsage(limited.root) + space.MinFreeBytes + byteCount
	m.settings.FileSystem = limited
}

func (d quotaDisk) FreeSpace(string) (int64, error) { return d.capacity - d.measureUsage(d.root), nil }

func (d quotaDisk) measureUsage(path string) int64 {
	usage, _ := d.AllocatedSize(path)
	names, _ := d.ListDirectory(path)
	for _, name := range names {
		usage += d.measureUsage(filepath.Join(path, name))
	}
	return usage
}

func TestRetainedFilesYieldTheirSpaceOnlyWhenItIsNeeded(t *testing.T) {
	const filmSize = 2 * space.MinFreeBytes
	options := manifest.BuildOptions{PieceSize: manifest.MaxPieceSize}
	original := publishPack(t, map[string][]byte{"a": generateBytes("a", filmSize), "b": generateBytes("b", filmSize)}, options)
	options.Previous = original.Source
	m := newCompleteMember(t, disktest.New(), original)
	m.limitFreeSpace(1000) // for the written list
	m.switchVersion(publishPack(t, map[string][]byte{"c": generateBytes("c", filmSize-1)}, options))
	requireSuccess(t, m.deliverPieces(0))
	requireSuccess(t, m.checkSupersededPieces(original, original.shufflePieces(1)))
	m.completeDownload()
	if actual := measureRetainedSpace(m.superseded[0]); actual != filmSize {
		t.Errorf("%d bytes are retained, expected %d", actual, filmSize)
	}
}

func TestChangedFileIsCorrectedInPlaceWithoutSpaceForACopy(t *testing.T) {
	original := publishDefaultPack(t)
	film := original.files[filmPath]
	for _, offset := range []int{0, 5000} { // in a shared and in an unshared piece
		m := newCompleteMember(t, disktest.New(), original)
		m.settings.FileSystem = smallDisk{m.settings.FileSystem}
		m.switchVersion(original.publishChange(t, filmPath, slices.Concat(film[:offset], []byte("edit"), film[offset+4:])))
		m.expectFetchedCount(2)
		m.expectOutput(m.source.files)
	}
}
