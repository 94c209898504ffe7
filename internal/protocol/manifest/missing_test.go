package manifest

import (
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
)

func TestMissingTablePiecesExcludeDataPieces(t *testing.T) {
	const tablePieceCount, limit = 2, 3
	for _, test := range []struct{ held, expected []int }{
		{nil, []int{0, 1}}, {[]int{0}, []int{1}}, {[]int{0, 1}, []int{2, 3, 4}}, {[]int{0, 1, 2, 3, 4, 5}, nil},
	} {
		held := bitmap.New(6)
		for _, piece := range test.held {
			held.Set(piece)
		}
		if actual := ListMissingPieces(held, tablePieceCount, limit); !slices.Equal(actual, test.expected) {
			t.Errorf("held %v: actual %v, expected %v", test.held, actual, test.expected)
		}
	}
}
