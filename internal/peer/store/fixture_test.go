package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

const (
	testPieceSize = manifest.MinPieceSize
	// filmPath is a file of generateFiles that shares its first piece with "a.srt".
	filmPath = "films/Amélie.mp4"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateBytes(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data)
	return data
}

// generateFiles returns contents by path: empty, tiny, nested and many-piece files.
func generateFiles() map[string][]byte {
	files := map[string][]byte{}
	for path, size := range map[string]int{
		"a.srt": 700, "empty": 0, filmPath: 12_345, "films/extras/b": 1, "films/extras/c": 30, "stills/d": 2048, "z.mp4": 9000,
	} {
		files[path] = generateBytes(path, size)
	}
	return files
}

// testPack is a published pack with its pieces in memory.
type testPack struct {
	*manifest.Source
	header         manifest.Header
	files          map[string][]byte
	proofs, pieces [][]byte
}

func publishPack(t testing.TB, files map[string][]byte, options manifest.BuildOptions) *testPack {
	t.Helper()
	directory := t.TempDir()
	for path, data := range files {
		permissions := os.FileMode(0o600)
		if strings.HasSuffix(path, ".sh") {
			permissions = 0o700
		}
		requireSuccess(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
		requireSuccess(t, os.WriteFile(filepath.Join(directory, path), data, permissions))
	}
	source, err := manifest.Build(t.Context(), directory, options)
	requireSuccess(t, err)
	return newTestPack(t, source, files)
}

// removeDigests returns the pack with a table of format 1.
func (p *testPack) removeDigests(t testing.TB) *testPack {
	source, err := p.RemoveDigests()
	requireSuccess(t, err)
	return newTestPack(t, source, p.files)
}

func newTestPack(t testing.TB, source *manifest.Source, files map[string][]byte) *testPack {
	pack := &testPack{Source: source, header: source.Header(), files: files}
	for index := range source.Header().PieceCount() {
		proof, data, err := source.ReadPiece(index, nil)
		requireSuccess(t, err)
		pack.proofs, pack.pieces = append(pack.proofs, proof), append(pack.pieces, data)
	}
	return pack
}

func publishDefaultPack(t testing.TB) *testPack {
	return publishPack(t, generateFiles(), manifest.BuildOptions{PieceSize: testPieceSize})
}

func (p *testPack) Header() manifest.Header { return p.header }

// republish returns the same content under another version number.
func (p *testPack) republish(version uint64) *testPack {
	republished := *p
	republished.header.Version = version
	return &republished
}

// publishChange publishes a correction that sets the contents of path, or withdraws
// it if contents is nil.
func (p *testPack) publishChange(t testing.TB, path string, contents []byte) *testPack {
	return publishPack(t, changeFile(p.files, path, contents), manifest.BuildOptions{Previous: p.Source})
}

// changeFile returns a copy of files in which path has contents, or is absent for nil.
func changeFile(files map[string][]byte, path string, contents []byte) map[string][]byte {
	files = maps.Clone(files)
	files[path] = contents
	if contents == nil {
		delete(files, path)
	}
	return files
}

func (p *testPack) shufflePieces(seed uint64) []int {
	return rand.New(rand.NewPCG(seed, 0)).Perm(len(p.pieces))
}

// member is a store that can be reopened on the same directories.
type member struct {
	*Store
	t        testing.TB
	source   *testPack
	settings Config
}

func newMember(t testing.TB, fileSystem disk.FS, source *testPack) *member {
	directory := filepath.Join(os.TempDir(), "member")
	if _, isReal := fileSystem.(disk.OS); isReal {
		directory = t.TempDir()
	}
	requireSuccess(t, disk.MakeDirectories(fileSystem, directory, 0o700))
	m := &member{t: t, source: source, settings: Config{
		StateDirectory: filepath.Join(directory, "state"), OutputDirectory: filepath.Join(directory, "output"),
		Host: host.Host{FileSystem: fileSystem}, WorkerCount: 1,
	}}
	if _, isReal := fileSystem.(disk.OS); isReal {
		t.Cleanup(m.closeStore)
	}
	return m
}

func newCompleteMember(t testing.TB, fileSystem disk.FS, source *testPack) *member {
	m := newMember(t, fileSystem, source)
	m.reopenStore()
	m.completeDownload()
	return m
}

// runOnBothDisks runs test with an open store on the real and the fake disk.
func runOnBothDisks(t *testing.T, test func(t *testing.T, m *member)) {
	source := publishDefaultPack(t)
	for name, fileSystem := range map[string]disk.FS{"real": disk.OS{}, "fake": disktest.New()} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t, fileSystem, source)
			m.reopenStore()
			test(t, m)
		})
	}
}

func (m *member) openStore() (err error) {
	m.settings.Header = m.source.Header()
	m.Store = nil
	if err := disk.MakeDirectories(m.settings.FS(), m.settings.StateDirectory, 0o700); err != nil {
		return err
	}
	m.Store, err = Open(m.settings)
	return err
}

func (m *member) closeStore() {
	if m.Store != nil {
		_ = m.unloadStorage()
	}
}

func (m *member) reopenStore() {
	m.t.Helper()
	m.closeStore()
	requireSuccess(m.t, m.openStore())
}

func (m *member) switchVersion(source *testPack) {
	m.t.Helper()
	m.source = source
	m.reopenStore()
}

// startRun runs the store until the returned function is called.
func (m *member) startRun() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { m.Run(ctx) })
	return func() { cancel(); group.Wait() }
}

func (m *member) writePiece(piece int) error {
	return m.WritePiece(piece, m.source.proofs[piece], m.source.pieces[piece])
}

func (m *member) deliverPieces(pieces ...int) error {
	for _, piece := range pieces {
		if err := m.writePiece(piece); err != nil {
			return err
		}
	}
	return m.Flush()
}

// completeDownload fetches missing pieces, table first, and returns their count.
func (m *member) completeDownload() (fetchedCount int) {
	m.t.Helper()
	requireSuccess(m.t, m.Flush())
	for !m.Held().IsFull() {
		for piece := range m.Held().Missing() {
			requireSuccess(m.t, m.deliverPieces(piece))
			break
		}
		fetchedCount++
		if fetchedCount > 2*len(m.source.pieces) {
			m.t.Fatalf("not complete after fetching %d pieces", fetchedCount)
		}
	}
	m.expectState(Complete)
	requireSuccess(m.t, m.compareOutput())
	return fetchedCount
}

func (m *member) expectState(expected State) {
	m.t.Helper()
	if actual := m.Status(); actual.State != expected {
		m.t.Fatalf("status = %+v, expected state %s", actual, expected)
	}
}

func (m *member) getPath(path string) string { return filepath.Join(m.settings.OutputDirectory, path) }

func (m *member) readOutput(path string) ([]byte, error) {
	return disk.ReadFile(m.settings.FileSystem, m.getPath(path), 1<<30)
}

func (m *member) compareOutput() error { return m.compareFiles(m.source.files) }

func (m *member) compareFiles(files map[string][]byte) error {
	for path, expected := range files {
		if actual, err := m.readOutput(path); err != nil {
			return err
		} else if !bytes.Equal(actual, expected) {
			return fmt.Errorf("%s differs from the source", path)
		}
	}
	return nil
}

// listOutput returns the sorted paths of the files under a directory of the output.
func (m *member) listOutput(directory string) (paths []string) {
	names, _ := m.settings.FileSystem.ListDirectory(m.getPath(directory))
	for _, name := range names {
		entry := path.Join(directory, name)
		info, err := m.settings.FileSystem.Lstat(m.getPath(entry))
		requireSuccess(m.t, err)
		if !info.Type.IsDir() {
			paths = append(paths, entry)
		} else if entry != layout.DefaultStateName {
			paths = append(paths, m.listOutput(entry)...)
		}
	}
	return sorted.Unique(paths)
}

// expectOutput checks that the output directory has exactly the expected files.
func (m *member) expectOutput(expected map[string][]byte) {
	m.t.Helper()
	paths := slices.Sorted(maps.Keys(expected))
	if actual := m.listOutput("."); !slices.Equal(actual, paths) {
		m.t.Fatalf("output has %q, expected %q", actual, paths)
	}
	requireSuccess(m.t, m.compareFiles(expected))
}

// overwriteFile writes into a file in place, creating it if necessary.
func (m *member) overwriteFile(path string, offset int64, data []byte) {
	m.t.Helper()
	file, err := m.settings.FileSystem.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	requireSuccess(m.t, err)
	requireSuccess(m.t, disk.WriteAndSync(file, data, offset))
	requireSuccess(m.t, file.Close())
}

// checkHeldPieces reads every held piece and compares it with the source's.
func (m *member) checkHeldPieces() error {
	for piece := range m.Held().All() {
		proof, data, err := m.ReadPiece(piece, nil)
		if err != nil {
			return err
		}
		if !bytes.Equal(proof, m.source.proofs[piece]) || !bytes.Equal(data, m.source.pieces[piece]) {
			return fmt.Errorf("piece %d differs from the source", piece)
		}
	}
	return nil
}

// Flush is the synchronous alternative to Run: it scans for changed files and
// does all outstanding work. After an error the store must be closed.
func (s *Store) Flush() error {
	err := s.scanOutput()
	for hasWork := true; hasWork && err == nil; {
		err = s.runStep(true)
		_, hasWork = s.getCommitDelay()
		hasWork = hasWork || s.hasBackgroundWork()
	}
	return err
}

// createSymbolicLink also fails under Wine, which reports success and creates nothing.
func createSymbolicLink(target, path string) error {
	err := os.Symlink(target, path)
	_, statErr := os.Lstat(path)
	return errors.Join(err, statErr)
}

func (m *member) skipWithoutSparseFiles() {
	if requireSuccess(m.t, m.pack.MakePartialDirectory()); !supportsHoles(m.pack.Layout) {
		m.t.Skip("the volume has no sparse files, as under Wine")
	}
}
