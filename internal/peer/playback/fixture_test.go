package playback

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

const testPieceSize = 1 << 10

var testKey = embargo.Key{1}

// fixture is a Member with one pack in a real store, whose pieces the test delivers.
type fixture struct {
	Library
	t             *testing.T
	config        store.Config
	source        *manifest.Source
	embargoedPath string
	closeStore    func()

	stateMutex        sync.Mutex
	pack              Pack
	takenDown         []manifest.Digest
	otherPacks        []Pack
	tableRequestCount int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, closeStore: func() {}}
	f.config = store.Config{Host: host.Host{FileSystem: disktest.UnsyncedOS{}}, StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(), CommitInterval: time.Millisecond}
	f.Attach(f)
	t.Cleanup(func() { f.closeStore() })
	return f
}

func drawBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}

func (f *fixture) ListPacks() ([]Pack, bool) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	return append([]Pack{f.pack}, f.otherPacks...), true
}

func (f *fixture) RequestFileTables() { f.updateState(func() { f.tableRequestCount++ }) }

func (f *fixture) NotifyPositions() {}

func (f *fixture) IsTakenDown(file manifest.File) bool {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	return slices.Contains(f.takenDown, file.Digest)
}

func (f *fixture) getPack() Pack {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	return f.pack
}

func (f *fixture) getStore() *store.Store { return f.getPack().Store.(*store.Store) }

func (f *fixture) updateState(change func()) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	change()
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// publishFiles opens the store for the next version, and delivers its file table.
func (f *fixture) publishFiles(files map[string][]byte) {
	directory, contents := filepath.Join(f.t.TempDir(), "source"), fstest.MapFS{}
	for path, data := range files {
		contents[path] = &fstest.MapFile{Data: data}
	}
	f.requireSuccess(os.CopyFS(directory, contents))
	source, err := manifest.Build(f.t.Context(), directory, manifest.BuildOptions{
		Previous: f.source, PieceSize: testPieceSize, Published: time.Now(), Deadline: time.Now().Add(time.Hour),
		SelectEmbargo: func(file manifest.File) (*embargo.Key, error) {
			if file.Path == f.embargoedPath {
				return &testKey, nil
			}
			return nil, nil
		},
	})
	f.requireSuccess(err)
	f.source, f.config.Header = source, source.Header()
	f.reopenStore()
	f.deliverPieces(0, source.Header().TablePieceCount())
	waittest.Until(f.t, "the file table is loaded", func() bool { return f.getPack().Store.Selection() != nil })
}

func (f *fixture) reopenStore() {
	f.closeStore()
	opened, err := store.Open(f.config)
	f.requireSuccess(err)
	stop := wait.StartTask(f.t.Context(), opened.Run)
	f.closeStore = sync.OnceFunc(func() {
		f.updateState(func() { f.pack.Store = nil })
		stop()
		f.requireSuccess(opened.Close())
	})
	f.updateState(func() { f.pack.Header, f.pack.Store = f.config.Header, opened })
}

// deliverPieces returns once the pieces first <= index < end are held.
func (f *fixture) deliverPieces(first, end int) {
	target := f.getStore()
	for index := first; index < end; index++ {
		proof, data, err := f.source.ReadPiece(index, nil)
		f.requireSuccess(err)
		f.requireSuccess(target.WritePiece(index, proof, data))
	}
	waittest.Until(f.t, "the pieces are held", func() bool { return target.Held().CountRange(first, end) == end-first })
}

func (f *fixture) deliverAll() { f.deliverPieces(0, f.config.Header.PieceCount()) }

func (f *fixture) getEntry(path string) manifest.File {
	index, _ := f.source.Table().FindPath(path)
	return f.source.Table().Files[index]
}

func (f *fixture) getPieces(path string) (first, end int) {
	return f.config.Header.PieceRange(f.getEntry(path))
}

func (f *fixture) openReader(path string) *Reader {
	f.t.Helper()
	reader, err := f.Open(f.t.Context(), File{Path: path})
	f.requireSuccess(err)
	f.t.Cleanup(func() { reader.Close() })
	return reader
}

func (f *fixture) listPositions() []download.Position {
	return f.ListPositions(f.config.Header.ContentID())
}

// awaitPosition waits until the most urgent position is at piece.
func (f *fixture) awaitPosition(piece int) {
	waittest.Until(f.t, "the reader has reached the piece", func() bool {
		positions := f.listPositions()
		return len(positions) > 0 && positions[0].First == piece
	})
}
