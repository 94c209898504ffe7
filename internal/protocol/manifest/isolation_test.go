package manifest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func newSizedTable(sizes ...int64) *Table {
	table := new(Table)
	for index, size := range sizes {
		table.Files = append(table.Files, File{Path: fmt.Sprintf("%04d", index), Size: size})
	}
	return table
}

// listSharedSizes lays out table, and returns the bytes that each file has in pieces with another.
func listSharedSizes(t *testing.T, table *Table, published []*Table, pieceSize int) []int64 {
	header := Header{PieceSize: pieceSize, TotalSize: table.layOutFiles(published, pieceSize, BuildOptions{Layout: Isolated})}
	sharedSizes := make([]int64, len(table.Files))
	for piece := range header.PieceCount() {
		if extents := slices.Collect(table.Extents(header, piece)); len(extents) > 1 {
			for _, extent := range extents {
				sharedSizes[extent.FileIndex] += int64(extent.Length)
			}
		}
	}
	for index, expected := range sharedSizes {
		if actual := table.MeasureSharedSize(header, index); actual != expected {
			t.Fatalf("file %d: actual MeasureSharedSize %d, expected %d", index, actual, expected)
		}
	}
	return sharedSizes
}

func TestLargeFileSharesNoPieceInAnyCorrection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for pieceSize := MinPieceSize; pieceSize <= MaxPieceSize; pieceSize *= 2 {
		var published []*Table
		for sizes := make([]int64, 100); len(published) < 100; {
			for range 4 {
				sizes[random.IntN(len(sizes))] = random.Int64N(1 + int64(pieceSize)<<random.IntN(9)/16)
			}
			table, repeated := newSizedTable(sizes...), newSizedTable(sizes...)
			for index, sharedSize := range listSharedSizes(t, table, published[:min(len(published), 1)], pieceSize) {
				if sharedSize > 0 && sizes[index] > min(MaxSharedSize, 8*int64(pieceSize)) {
					t.Fatalf("pieceSize %d: a file of %d bytes shares %d, expected none", pieceSize, sizes[index], sharedSize)
				}
			}
			published = slices.Insert(published, 0, table)
			if listSharedSizes(t, repeated, published[:1], pieceSize); !slices.Equal(repeated.Files, table.Files) {
				t.Fatalf("pieceSize %d: the same files moved from %v to %v", pieceSize, table.Files, repeated.Files)
			}
		}
	}
}

func TestSmallFilesShareNoPieceIfTheyAreFew(t *testing.T) {
	for _, sizes := range [][]int64{{4, 500_000, 4, 0, 4_000_000}, slices.Repeat([]int64{1}, 64)} {
		if actual := listSharedSizes(t, newSizedTable(sizes...), nil, 256<<10); slices.Max(actual) > 0 {
			t.Errorf("actual shared sizes %v, expected none", actual)
		}
	}
}

func TestPackedVersionKeepsItsPiecesAndIsolatesNewFiles(t *testing.T) {
	const pieceSize = 1 << 20
	published := newSizedTable(4, 2_000_000, 9_000_000, 10, 10, 9_000_000)
	published.layOutFiles(nil, pieceSize, BuildOptions{Layout: Packed})
	repeated, corrected := newSizedTable(4, 2_000_000, 9_000_000, 10, 10, 9_000_000), newSizedTable(4, 2_000_000, 9_000_000, 20_000_000, 10, 9_000_000)
	if listSharedSizes(t, repeated, []*Table{published}, pieceSize); !slices.Equal(repeated.Files, published.Files) {
		t.Errorf("the same files moved from %v to %v", published.Files, repeated.Files)
	}
	if sharedSize := listSharedSizes(t, corrected, []*Table{published}, pieceSize)[3]; sharedSize > 0 {
		t.Errorf("the new film shares %d bytes, expected none", sharedSize)
	}
	for _, index := range []int{0, 1, 2, 5} {
		if actual, expected := corrected.Files[index].Offset%pieceSize, published.Files[index].Offset%pieceSize; actual != expected {
			t.Errorf("file %d starts at %d in its piece, expected %d", index, actual, expected)
		}
	}
}

func TestLostLayoutIsReproduced(t *testing.T) {
	const pieceSize = 1 << 20
	for _, maxSharedSize := range []int64{0, MaxSharedSize, math.MaxInt64} {
		expected, actual := newSizedTable(4, 4, 2_000_000, 4_000_000), newSizedTable(4, 4, 2_000_000, 4_000_000)
		lost := Header{PieceSize: pieceSize, TotalSize: expected.assignOffsets(nil, pieceSize, maxSharedSize)}
		if actual.layOutFiles(nil, pieceSize, BuildOptions{Layout: Isolated, PreviousHeader: &lost}); !slices.Equal(actual.Files, expected.Files) {
			t.Errorf("maxSharedSize %d: actual %v, expected %v", maxSharedSize, actual.Files, expected.Files)
		}
	}
}

// The sizes are log-normal, as in the scenarios.
func TestPaddingOfTheFestivalPack(t *testing.T) {
	const packSize, fileCount = 48e9, 6000
	random, weights, totalWeight := rand.New(rand.NewPCG(1, 1)), make([]float64, fileCount), 0.0
	for index := range weights {
		weights[index] = math.Exp(2 * random.NormFloat64())
		totalWeight += weights[index]
	}
	var sizes []int64
	for _, weight := range weights {
		sizes = append(sizes, int64(weight/totalWeight*packSize))
	}
	for pieceSize, maxShare := range map[int]float64{256 << 10: 0.02, 1 << 20: 0.08} {
		table := newSizedTable(sizes...)
		largeSize := table.assignOffsets(nil, pieceSize, MaxSharedSize)
		sharedCount := len(slices.DeleteFunc(listSharedSizes(t, table, nil, pieceSize), func(size int64) bool { return size == 0 }))
		share := float64(table.Files[fileCount-1].End())/packSize - 1
		t.Logf("pieceSize %d: padding %.2f%%, for large files alone %.2f%%; %d files share a piece", pieceSize, 100*share, 100*(float64(largeSize)/packSize-1), sharedCount)
		if share > maxShare || sharedCount > 0 {
			t.Errorf("pieceSize %d: actual padding %.4f and %d files that share a piece, expected at most %v and none", pieceSize, share, sharedCount, maxShare)
		}
	}
}

// This is an expected failure: journal/bugs/takedown-confirmed-despite-shared-piece.md. Pieces of their own would make this pack 160 times as large.
func TestKnownIssueManySmallFilesSharePieces(t *testing.T) {
	table := newSizedTable(slices.Repeat([]int64{100}, 1000)...)
	if sharedSize := listSharedSizes(t, table, nil, 16<<10)[1]; sharedSize != 100 || table.Files[999].End() != 100_000 {
		t.Errorf("a file shares %d bytes of a pack of %d, expected 100 of 100000", sharedSize, table.Files[999].End())
	}
}
