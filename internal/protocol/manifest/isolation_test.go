package manifest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// measureSharedSize returns the most bytes that a file of table has in pieces with another.
func measureSharedSize(table *Table, header Header) int {
	sharedSizes := make([]int, len(table.Files))
	for piece := range header.PieceCount() {
		if extents := slices.Collect(table.Extents(header, piece)); len(extents) > 1 {
			for _, extent := range extents {
				sharedSizes[extent.FileIndex] += extent.Length
			}
		}
	}
	return slices.Max(sharedSizes)
}

func newClipTable() *Table {
	return &Table{Files: []File{{Path: "a", Size: 4}, {Path: "clip", Size: 2_000_000}, {Path: "feature", Size: 4_000_000}}}
}

func TestFileSharesAtMost512KiBInEveryCorrection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, pieceSize := range []int{256 << 10, 512 << 10, 1 << 20} {
		var tables []*Table
		sizes := make([]int64, 40)
		for range 200 {
			for range 4 {
				sizes[random.IntN(len(sizes))] = random.Int64N(1 << []int{0, 19, 20, 24}[random.IntN(4)])
			}
			table := new(Table)
			for index, size := range sizes {
				table.Files = append(table.Files, File{Path: fmt.Sprintf("%02d", index), Size: size})
			}
			header := Header{PieceSize: pieceSize, TotalSize: table.layOutFiles(tables, pieceSize, BuildOptions{})}
			if actual := measureSharedSize(table, header); actual > 512<<10 {
				t.Fatalf("pieceSize %d: a file shares %d bytes, expected at most 512 KiB", pieceSize, actual)
			}
			tables = []*Table{table}
		}
	}
}

func TestLostLayoutOfAnEarlierReleaseIsReproduced(t *testing.T) {
	lost := Header{PieceSize: 1 << 20, TotalSize: newClipTable().sumSizes()}
	if actual := newClipTable().layOutFiles(nil, lost.PieceSize, BuildOptions{PreviousHeader: &lost}); actual != lost.TotalSize {
		t.Errorf("actual size %d, expected %d", actual, lost.TotalSize)
	}
}

func TestLostPaddedLayoutIsReproduced(t *testing.T) {
	const pieceSize = 1 << 20
	first := &Table{Files: []File{{Path: "A", Size: 9<<20 + 600_000}, {Path: "C", Size: 9<<20 + 100_000}}}
	first.layOutFiles(nil, pieceSize, BuildOptions{})
	layOut := func(options BuildOptions) (*Table, int64) {
		table := &Table{Files: []File{first.Files[0], {Path: "B", Size: 9<<20 + 700_000}, first.Files[1]}}
		return table, table.layOutFiles([]*Table{first}, pieceSize, options)
	}
	expected, size := layOut(BuildOptions{})
	if actual, _ := layOut(BuildOptions{PreviousHeader: &Header{PieceSize: pieceSize, TotalSize: size}}); !slices.Equal(actual.Files, expected.Files) {
		t.Errorf("actual %+v, expected %+v", actual.Files, expected.Files)
	}
}

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssuePackOfAnEarlierReleaseSharesTwoLargePieces(t *testing.T) {
	const pieceSize = 1 << 20
	published, corrected := newClipTable(), newClipTable()
	published.assignOffsets(nil, pieceSize, false)
	header := Header{PieceSize: pieceSize, TotalSize: corrected.layOutFiles([]*Table{published}, pieceSize, BuildOptions{})}
	if actual, stated := measureSharedSize(corrected, header), corrected.ComputeMaxSharedSize(pieceSize); actual != 2_000_000 || stated != 2*pieceSize {
		t.Errorf("a file shares %d bytes of a stated %d, expected the whole clip", actual, stated)
	}
}
