package manifest

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/protocol/merkle"
)

const testPieceSize = 1 << 10

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertErrorContains(t *testing.T, err error, fragments ...string) {
	t.Helper()
	for _, expected := range fragments {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("actual error %v, expected it to contain %s", err, expected)
		}
	}
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func writeFiles(t testing.TB, files map[string][]byte) (directory string) {
	t.Helper()
	directory = t.TempDir()
	for name, data := range files {
		path := filepath.Join(directory, name)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		requireNoError(t, os.WriteFile(path, data, 0o644))
	}
	return directory
}

func buildSource(t testing.TB, directory string, previous *Source) *Source {
	t.Helper()
	source, err := Build(t.Context(), directory, BuildOptions{PieceSize: testPieceSize, Previous: previous})
	requireNoError(t, err)
	return source
}

// readStream reads and verifies every piece, as a member would receive them.
func readStream(t *testing.T, source *Source) (stream []byte) {
	t.Helper()
	buffer := generateBytes(0, testPieceSize)
	for index := range source.Header().PieceCount() {
		proof, data, err := source.ReadPiece(index, buffer)
		requireNoError(t, err)
		requireNoError(t, source.Header().VerifyPiece(index, proof, data))
		stream = append(stream, data...)
	}
	return stream
}

func TestStreamReproducesTheDirectory(t *testing.T) {
	files := map[string][]byte{
		"empty":                                  nil,
		"a-b":                                    {1},
		"a/b/exact":                              generateBytes(1, 2*testPieceSize),
		"Ame\u0301lie.srt":                       generateBytes(2, 700),
		"映画/七人の侍.mp4":                            generateBytes(3, 10*testPieceSize+1),
		strings.Repeat("n", MaxNameSize):         generateBytes(4, 5),
		strings.Repeat("directory/", 30) + "end": generateBytes(5, 5),
	}
	directory := writeFiles(t, files)
	requireNoError(t, os.MkdirAll(filepath.Join(directory, "a", "unused"), 0o755))
	source := buildSource(t, directory, nil)
	stream := readStream(t, source)
	table, err := DecodeTable(source.Header(), stream)
	requireNoError(t, err)
	if len(table.Files) != len(files) || !slices.Equal(table.Directories, []string{"a/unused"}) {
		t.Errorf("actual %d files and directories %q, expected %d and a/unused", len(table.Files), table.Directories, len(files))
	}
	for _, file := range table.Files {
		if expected, ok := files[file.Path]; !ok || !bytes.Equal(stream[file.Offset:file.End()], expected) {
			t.Errorf("%q differs from the source", file.Path)
		}
	}
}

func TestPackOfEmptyFilesIsOnlyItsTable(t *testing.T) {
	source := buildSource(t, writeFiles(t, map[string][]byte{"a": nil, "b": nil}), nil)
	if actual := len(readStream(t, source)); actual != testPieceSize {
		t.Errorf("stream size: actual %d, expected %d", actual, testPieceSize)
	}
}

func TestReadPieceDetectsChangedSource(t *testing.T) {
	original := generateBytes(1, 3*testPieceSize)
	directory := writeFiles(t, map[string][]byte{"film.mp4": original})
	source := buildSource(t, directory, nil)
	for _, changed := range [][]byte{generateBytes(2, len(original)), original[:len(original)-1]} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, "film.mp4"), changed, 0o644))
		_, _, err := source.ReadPiece(source.Header().PieceCount()-1, nil)
		assertErrorContains(t, err, "film.mp4", merkle.ErrMismatch.Error())
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "film.mp4"), original, 0o644))
	readStream(t, source)
}

func TestOpenSourceVerifiesTheTable(t *testing.T) {
	source := buildSource(t, writeFiles(t, map[string][]byte{"a": generateBytes(1, 5000)}), nil)
	reopened, err := OpenSource(source.Directory(), source.Header(), source.Table().Encode())
	requireNoError(t, err)
	readStream(t, reopened)
	for offset := range source.Table().Encode() {
		modified := slices.Clone(source.Table().Encode())
		modified[offset] ^= 1
		if _, err := OpenSource(source.Directory(), source.Header(), modified); err == nil {
			t.Errorf("accepted a table modified at offset %d", offset)
		}
	}
}

func TestBuildReportsProgress(t *testing.T) {
	var hashedSize, totalSize atomic.Int64
	_, err := Build(t.Context(), writeFiles(t, map[string][]byte{"a": make([]byte, 100_000)}), BuildOptions{OnProgress: func(byteCount int, total int64) {
		hashedSize.Add(int64(byteCount))
		totalSize.Store(total)
	}})
	if err != nil || hashedSize.Load() != 100_000 || totalSize.Load() != 100_000 {
		t.Errorf("actual %d of %d bytes, %v, expected 100000 of 100000", hashedSize.Load(), totalSize.Load(), err)
	}
}

func TestBuildRefusesSourceThatIsStillGrowing(t *testing.T) {
	directory := writeFiles(t, map[string][]byte{"a": {1}})
	_, err := Build(t.Context(), directory, BuildOptions{OnProgress: func(int, int64) {
		if err := os.WriteFile(filepath.Join(directory, "a"), []byte{1, 2}, 0o644); err != nil {
			t.Error(err)
		}
	}})
	assertErrorContains(t, err, "changed during hashing")
}

func TestBuildRejectsBadArguments(t *testing.T) {
	directory := writeFiles(t, map[string][]byte{"a": {1}})
	_, err := Build(t.Context(), t.TempDir(), BuildOptions{})
	assertErrorContains(t, err, "has no files")
	_, err = Build(t.Context(), filepath.Join(directory, "a"), BuildOptions{})
	assertErrorContains(t, err, "read source directory")
	_, err = Build(t.Context(), directory, BuildOptions{PieceSize: 64_000})
	assertErrorContains(t, err, "power of two")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Build(ctx, directory, BuildOptions{})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("actual %v, expected context.Canceled", err)
	}
}

func TestChoosePieceSize(t *testing.T) {
	for _, test := range []struct {
		packSize              int64
		memberCount, expected int
	}{
		{48e9, 120_000, 256 << 10},
		{48e9, 500_000, 64 << 10},
		{96e6, 200, 64 << 10},
		{55e6, 120_000, 16 << 10},
		{0, 0, 16 << 10},
		{2e12, 10, 1 << 20},
	} {
		if actual := ChoosePieceSize(test.packSize, test.memberCount); actual != test.expected {
			t.Errorf("%+v: actual %d", test, actual)
		}
	}
}

func TestBuildOmitsFileManagerMetadata(t *testing.T) {
	files := map[string][]byte{".hidden": {1}, ".DS_Store": {2}, "stills/Thumbs.db": {3}, "stills/Desktop.ini": {4}}
	table := buildSource(t, writeFiles(t, files), nil).Table()
	if len(table.Files) != 1 || table.Files[0].Path != ".hidden" || !slices.Equal(table.Directories, []string{"stills"}) {
		t.Errorf("actual %+v and directories %q, expected .hidden and stills", table.Files, table.Directories)
	}
}

func TestPieceLimitCountsTheTableBeforeHashing(t *testing.T) {
	// The file does not exist, so hashing it returns another error.
	table := &Table{Files: []File{{Path: "film", Size: MaxPieceCount * MinPieceSize * 98 / 100}}}
	_, err := hashFiles(t.Context(), t.TempDir(), table, BuildOptions{PieceSize: MinPieceSize})
	assertErrorContains(t, err, "exceeds the limit")
}
