package picker

import (
	"math/rand/v2"
	"testing"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestOrderedFilesCanGoFirst(t *testing.T) {
	const fileCount, filePieceCount, orderedCount = 16, 100, 3
	header, files, ranks := manifest.Header{TotalSize: fileCount * filePieceCount << 10, PieceSize: 1 << 10}, []manifest.File{}, []int{}
	for index := range fileCount {
		files = append(files, manifest.File{Size: filePieceCount << 10, Offset: int64(index) * filePieceCount << 10})
		ranks = append(ranks, min(index, orderedCount))
	}
	for seed := range uint64(20) {
		order := NewFileOrder(header, files, ranks, bitmap.New(header.PieceCount()), rand.New(rand.NewPCG(seed, 0)))
		order.PutOrderedFilesFirst()
		for index, group := range order.groups {
			if group.rank != ranks[index] {
				t.Fatalf("seed %d: actual order %v, expected the ranks %v", seed, order.groups, ranks)
			}
		}
	}
}
