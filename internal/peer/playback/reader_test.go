package playback

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/embargo"
)

const filmPath = "films/Film.mkv"

var film = drawBytes(1, 20*testPieceSize+123)

func startFilmFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t)
	f.publishFiles(map[string][]byte{"a.txt": drawBytes(2, 700), "empty": nil, filmPath: film, "z.html": drawBytes(3, 300)})
	return f
}

// startReading reads reader to its end. The result waits for that, and checks the bytes and the error.
func startReading(t *testing.T, reader io.Reader) (check func(expected []byte, expectedErr error)) {
	var actual []byte
	done := make(chan error, 1)
	go func() {
		var err error
		actual, err = io.ReadAll(reader)
		done <- err
	}()
	return func(expected []byte, expectedErr error) {
		t.Helper()
		err := <-done
		if !errors.Is(err, expectedErr) || !bytes.HasPrefix(expected, actual) || (len(actual) == len(expected)) != (expectedErr == nil) {
			t.Fatalf("actual %d bytes (a prefix: %v) and error %v; expected %d bytes and error %v", len(actual), bytes.HasPrefix(expected, actual), err, len(expected), expectedErr)
		}
	}
}

// startHalfReading returns once a reader of the film waits for its piece at index startPieceCount.
func (f *fixture) startHalfReading() (check func(expected []byte, expectedErr error)) {
	first, _ := f.getPieces(filmPath)
	f.deliverPieces(first, first+startPieceCount)
	check = startReading(f.t, f.openReader(filmPath))
	f.awaitPosition(first + startPieceCount)
	return check
}

func TestReaderWaitsForMissingPiecesAndSeeks(t *testing.T) {
	f := startFilmFixture(t)
	check := f.startHalfReading()
	f.deliverAll()
	check(film, nil)
	f.requireSuccess(iotest.TestReader(f.openReader("FILMS/film.MKV"), film))
	f.requireSuccess(iotest.TestReader(f.openReader("empty"), nil))
}

func TestReaderFollowsItsContentsThroughRestartAndRename(t *testing.T) {
	f := startFilmFixture(t)
	check := f.startHalfReading()
	f.Attach(f)()
	f.reopenStore()
	f.Attach(f)
	f.publishFiles(map[string][]byte{"renamed.mkv": film, filmPath: drawBytes(4, len(film))})
	f.deliverAll()
	check(film, nil)
}

func TestCorrectionEndsAReaderOfOtherContents(t *testing.T) {
	f := startFilmFixture(t)
	check := f.startHalfReading()
	f.publishFiles(map[string][]byte{filmPath: slices.Concat(film[:len(film)-1], []byte{^film[len(film)-1]})})
	f.deliverAll()
	check(film, ErrReplaced)
}

func TestTakedownEndsAReaderWithinItsPiece(t *testing.T) {
	f := startFilmFixture(t)
	f.deliverAll()
	reader := f.openReader(filmPath)
	_, err := reader.Read(make([]byte, 1))
	f.requireSuccess(err)
	f.updateState(func() { f.takenDown = append(f.takenDown, f.getEntry(filmPath).Digest) })
	if count, err := reader.Read(make([]byte, 1)); count != 0 || !errors.Is(err, ErrTakenDown) {
		t.Errorf("actual %d bytes and error %v, expected none and %v", count, err, ErrTakenDown)
	}
}

func TestEmbargoedFilmIsUnknownUntilItsRelease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.embargoedPath = filmPath
	f.publishFiles(map[string][]byte{"a.txt": drawBytes(2, 700), filmPath: film})
	first, _ := f.getPieces(filmPath)
	f.deliverPieces(first, first+15)
	for _, file := range f.getPack().Store.Selection().Files {
		if _, err := f.Open(t.Context(), File{Path: file.Path}); errors.Is(err, ErrNotFound) != file.IsEmbargoed() {
			t.Errorf("open %q: actual %v, expected an error only under embargo", file.Path, err)
		}
	}
	if _, err := f.FindFile(filmPath); !errors.Is(err, ErrNotFound) {
		t.Errorf("actual %v, expected %v", err, ErrNotFound)
	}
	f.getStore().SetEmbargoKeys([]embargo.Key{testKey})
	waittest.Until(t, "the film is unlocked", func() bool { _, err := f.FindFile(filmPath); return err == nil })
	check := startReading(t, f.openReader(filmPath))
	f.deliverAll()
	check(film, nil)
}

func TestSkippingEndsAReaderThatNeedsAPiece(t *testing.T) {
	f := startFilmFixture(t)
	check := f.startHalfReading()
	f.requireSuccess(selection.SetPreference(f.config.FS(), f.config.StateDirectory, selection.PreferSkip, filmPath))
	f.getStore().ReloadPreferences()
	check(film, ErrSkipped)
	if _, err := f.Open(t.Context(), File{Path: filmPath}); !errors.Is(err, ErrSkipped) {
		t.Errorf("actual %v, expected %v", err, ErrSkipped)
	}
}

func TestDamagedPieceIsFetchedAgainAndNeverServed(t *testing.T) {
	f := startFilmFixture(t)
	first, _ := f.getPieces(filmPath)
	f.deliverPieces(first, first+startPieceCount)
	partialPaths, _ := filepath.Glob(filepath.Join(f.config.OutputDirectory, ".pollen", "partial-1", "2"))
	damaged, err := os.OpenFile(partialPaths[0], os.O_WRONLY, 0)
	f.requireSuccess(err)
	_, err = damaged.WriteAt([]byte("damage"), 5*testPieceSize)
	f.requireSuccess(errors.Join(err, damaged.Close()))
	check := startReading(t, f.openReader(filmPath))
	waittest.Until(t, "the piece is withdrawn", func() bool {
		return f.getPack().Store.Held().CountRange(first, first+startPieceCount) < startPieceCount
	})
	f.deliverAll()
	check(film, nil)
}

func TestLastPositionOutlastsItsReader(t *testing.T) {
	f := startFilmFixture(t)
	f.deliverAll()
	first, end := f.getPieces(filmPath)
	for _, pieceCount := range []int{5, 12} {
		reader := f.openReader(filmPath)
		_, seekErr := reader.Seek(int64(pieceCount*testPieceSize), io.SeekStart)
		_, err := reader.Read(make([]byte, 1))
		f.requireSuccess(errors.Join(seekErr, err, reader.Close()))
		if actual, expected := f.listPositions(), []download.Position{{PieceRange: picker.PieceRange{First: first + pieceCount, End: end}, IsIdle: true}}; !slices.Equal(actual, expected) {
			t.Errorf("actual %v, expected %v", actual, expected)
		}
	}
}

func TestFirstReadWaitsForABufferOrItsTimeout(t *testing.T) {
	f := startFilmFixture(t)
	first, _ := f.getPieces(filmPath)
	f.deliverPieces(first, first+startPieceCount-1)
	reader := f.openReader(filmPath)
	reader.bufferingStart = time.Now().Add(time.Hour)
	if isServed, err := reader.loadContents(); !isServed || err != nil {
		t.Errorf("served a held header: actual %v and error %v, expected true", isServed, err)
	}
	_, err := reader.Seek(testPieceSize, io.SeekStart)
	f.requireSuccess(err)
	for _, expected := range []bool{false, true} {
		if reader.bufferingStart = time.Now().Add(time.Hour); expected {
			reader.bufferingStart = time.Now().Add(-maxBufferingTime)
		}
		if actual, err := reader.loadContents(); actual != expected || err != nil {
			t.Errorf("served with a short buffer: actual %v and error %v, expected %v", actual, err, expected)
		}
	}
	if f.requireSuccess(reader.Close()); !f.IsInUse(filmPath) || f.IsInUse("a.txt") {
		t.Error("expected only the film to be in use")
	}
}

func TestReaderCountIsLimited(t *testing.T) {
	f := startFilmFixture(t)
	for range maxReaderCount {
		f.openReader(filmPath)
	}
	if _, err := f.Open(t.Context(), File{Path: filmPath}); !errors.Is(err, ErrTooManyReaders) {
		t.Errorf("actual %v, expected %v", err, ErrTooManyReaders)
	}
}

func TestPublicReaderEndsWhenItsPackIsRestricted(t *testing.T) {
	f := newFixture(t)
	f.publishFiles(map[string][]byte{"film.mp4": drawBytes(1, 4*testPieceSize)})
	f.deliverAll()
	reader, err := f.Open(t.Context(), File{Path: "film.mp4", IsPublicOnly: true})
	f.requireSuccess(err)
	defer reader.Close()
	_, err = reader.Read(make([]byte, 1))
	f.requireSuccess(err)
	f.updateState(func() { f.pack.IsRestricted = true })
	if count, err := reader.Read(make([]byte, 1)); count > 0 || err == nil {
		t.Errorf("Read: actual %d bytes and error %v, expected only an error", count, err)
	}
	if _, err := f.Open(t.Context(), reader.File()); !errors.Is(err, ErrNotFound) {
		t.Errorf("Open: actual %v, expected %v", err, ErrNotFound)
	}
	f.openReader("film.mp4")
}
