package playback

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/manifest"
)

func (f *fixture) expectFindError(path string, expected error) {
	f.t.Helper()
	if _, actual := f.FindFile(path); !errors.Is(actual, expected) {
		f.t.Errorf("FindFile(%q): actual %v, expected %v", path, actual, expected)
	}
}

func TestMissingFileTableAffectsOnlyItsOwnPack(t *testing.T) {
	f := newFixture(t)
	f.publishFiles(map[string][]byte{"film.mp4": drawBytes(1, 100)})
	f.otherPacks = []Pack{{Name: "Day 2"}}
	if f.expectFindError("withdrawn.mp4", ErrNotFound); f.tableRequestCount != 0 {
		t.Error("a file of another pack has requested the table")
	}
	if f.expectFindError("day 2/film.mp4", ErrUnavailable); f.tableRequestCount == 0 {
		t.Error("a file of the pack has not requested the table")
	}
}

func TestFinishedFileIsReadFromDiskWhileTheStoreIsClosedAndItsFilesMove(t *testing.T) {
	f, film := newFixture(t), drawBytes(2, 5*testPieceSize+7)
	f.publishFiles(map[string][]byte{"a.txt": drawBytes(1, 100), "film.mp4": film, "unfinished.mp4": drawBytes(3, 5*testPieceSize)})
	_, end := f.getPieces("film.mp4")
	f.deliverPieces(f.config.Header.TablePieceCount(), end)
	filmPath, targetDirectory := filepath.Join(f.config.OutputDirectory, "film.mp4"), t.TempDir()
	waittest.Until(t, "the film is finished", func() bool { _, err := os.Stat(filmPath); return err == nil })
	f.closeStore()
	stored, err := store.ReadStoredFiles(layout.Location{FS: disk.OS{}, StateDirectory: f.config.StateDirectory, OutputDirectory: targetDirectory})
	f.requireSuccess(err)
	f.pack = Pack{Header: stored.Header(), Store: stored, IsStandIn: true}

	f.requireSuccess(os.Rename(filmPath, filepath.Join(targetDirectory, "film.mp4"))) // Its first and last pieces now span two directories.
	if actual, err := io.ReadAll(f.openReader("film.mp4")); err != nil || !bytes.Equal(actual, film) {
		t.Errorf("actual %d bytes and error %v, expected the film's %d", len(actual), err, len(film))
	}
	f.expectFindError("unfinished.mp4", ErrUnavailable)
	f.expectFindError("added.mp4", ErrUnavailable)
	f.takenDown = []manifest.Digest{f.getEntry("film.mp4").Digest}
	f.expectFindError("film.mp4", ErrTakenDown)
}

func TestStandInAnswersForATakenDownOrDeletedFile(t *testing.T) {
	f := newFixture(t)
	f.publishFiles(map[string][]byte{"deleted.mp4": drawBytes(1, 2*testPieceSize), "unfinished.mp4": drawBytes(2, 5*testPieceSize)})
	_, end := f.getPieces("deleted.mp4")
	f.deliverPieces(f.config.Header.TablePieceCount(), end)
	deletedPath := filepath.Join(f.config.OutputDirectory, "deleted.mp4")
	waittest.Until(t, "the film is finished", func() bool { _, err := os.Stat(deletedPath); return err == nil })
	unfinished, err := f.FindFile("unfinished.mp4")
	f.requireSuccess(err)
	f.closeStore()
	stored, err := store.ReadStoredFiles(layout.Location{FS: disk.OS{}, StateDirectory: f.config.StateDirectory, OutputDirectory: f.config.OutputDirectory})
	f.requireSuccess(err)
	f.pack, f.takenDown = Pack{Header: stored.Header(), Store: stored, IsStandIn: true}, []manifest.Digest{f.getEntry("unfinished.mp4").Digest}
	if _, err := f.locateFile(unfinished); !errors.Is(err, ErrTakenDown) {
		t.Errorf("a taken-down file that is not on disk: actual %v, expected %v", err, ErrTakenDown)
	}

	reader := f.openReader("deleted.mp4")
	f.requireSuccess(os.Remove(deletedPath))
	reader.offset = testPieceSize // Open has read the first piece.
	for _, expected := range []error{nil, ErrUnavailable} {
		if isLoaded, err := reader.loadContents(); isLoaded || !errors.Is(err, expected) {
			t.Errorf("a deleted file: actual %v and %v, expected false and %v", isLoaded, err, expected)
		}
		reader.faultStart = reader.faultStart.Add(-startTimeout)
	}
}
