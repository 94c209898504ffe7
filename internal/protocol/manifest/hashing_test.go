package manifest

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"pollen/internal/protocol/embargo"
)

// checkHashes compares every digest and piece hash of source with those of separate reads.
func checkHashes(t *testing.T, source *Source, files map[string][]byte) {
	t.Helper()
	for _, file := range source.table.Files {
		if expected, _ := ComputeDigest(bytes.NewReader(files[file.Path]), file.Size); file.Digest != expected {
			t.Fatalf("%q has the digest %d, expected %d", file.Path, file.Digest, expected)
		}
	}
	for piece := range source.header.PieceCount() {
		_, _, err := source.ReadPiece(piece, nil)
		requireNoError(t, err)
	}
}

func TestOneReadGivesTheHashesOfAnyLayout(t *testing.T) {
	for seed := range uint64(12) {
		random, files, key := rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}, embargo.Key{1}
		options := BuildOptions{PieceSize: 4 << 10 << random.IntN(9), Layout: []Layout{Packed, Isolated}[seed%2]}
		options.ExpectsEncryption = func(file File) bool { return file.Size%5 == 0 }
		options.SelectEmbargo = func(file File) (*embargo.Key, error) { return map[bool]*embargo.Key{true: &key}[file.Size%4 == 1], nil }
		for version := range 3 {
			for range 4 { // The layout of a renamed file with a twin of its size depends on the digests.
				size := int(math.Pow(3<<20, random.Float64())) - 1
				files[fmt.Sprint(random.IntN(8))], files[fmt.Sprint(random.IntN(8))] = generateBytes(byte(random.Int()), size), generateBytes(byte(version), size)
				first, second := fmt.Sprint(random.IntN(8)), fmt.Sprint(random.IntN(8))
				files[first], files[second] = files[second], files[first]
			}
			var reportedSize atomic.Int64
			options.OnProgress = func(byteCount int, _ int64) { reportedSize.Add(int64(byteCount)) }
			source, err := Build(t.Context(), writeFiles(t, files), options)
			requireNoError(t, err)
			checkHashes(t, source, files)
			if actual, expected := reportedSize.Load(), source.table.sumSizes(); actual != expected {
				t.Errorf("seed %d: the progress is %d bytes, expected %d", seed, actual, expected)
			}
			options.Previous = source
		}
	}
}

func TestFilesAreReadOnce(t *testing.T) {
	files := map[string][]byte{"a": generateBytes(1, 100), "empty": nil, "film": generateBytes(2, maxBatchSize+3_000_000), "z": generateBytes(3, 70_000)}
	for _, layout := range []Layout{Packed, Isolated} {
		directory := writeFiles(t, files)
		scanned, err := scanDirectory(directory, nil, func(*Table) []PathProblem { return nil })
		requireNoError(t, err)
		// The keys are selected after the first read.
		deleteFile := func(file File) (*embargo.Key, error) { return nil, os.Remove(filepath.Join(directory, file.Path)) }
		source, err := hashFiles(t.Context(), directory, &scanned.table, BuildOptions{PieceSize: 64 << 10, Layout: layout, SelectEmbargo: deleteFile})
		requireNoError(t, err)
		source.directory = writeFiles(t, files)
		checkHashes(t, source, files)
	}
}
