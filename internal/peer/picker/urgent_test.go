package picker

import (
	"math/rand/v2"
	"testing"

	"pollen/internal/protocol/bitmap"
)

// buildFileBitmap returns the pieces of the given files, of four.
func buildFileBitmap(files ...int) *bitmap.Bitmap {
	pieces := bitmap.New(4 * testFilePieceCount)
	for _, file := range files {
		for offset := range testFilePieceCount {
			pieces.Set(file*testFilePieceCount + offset)
		}
	}
	return pieces
}

func getFileRange(file int) PieceRange {
	return PieceRange{file * testFilePieceCount, (file + 1) * testFilePieceCount}
}

func TestUrgentRangeMovesOnOnceItsPiecesAreReserved(t *testing.T) {
	picker := newOrderedPicker(buildFileBitmap(), 4, []int{0, -1, 0, -2}, rand.New(rand.NewPCG(1, 2)))
	partner := picker.AddPartner(buildFileBitmap(0, 3))
	for range testFilePieceCount {
		urgent := picker.FindUrgentRange()
		if piece, ok := picker.PickInRange(partner, urgent); !ok || !getFileRange(3).Has(piece) || picker.HasUnoffered(urgent) {
			t.Fatalf("PickInRange(%v) = %d, %t, expected an offered piece of file 3", urgent, piece, ok)
		}
	}
	urgent := picker.FindUrgentRange()
	if _, ok := picker.PickInRange(partner, urgent); urgent != getFileRange(1) || ok || picker.CountPickable(partner, urgent) != 0 || !picker.HasUnoffered(urgent) {
		t.Errorf("the urgent range is %v, picked: %t, expected file 1, which nobody offers", urgent, ok)
	}
}

func TestOnlyALateMemberChoosesTheFileWithMostHolders(t *testing.T) {
	for name, test := range map[string]struct {
		held     []int
		ranks    []int
		partners [][]int
		expected PieceRange
	}{
		"late":             {nil, nil, [][]int{{1, 2}, {2, 3}, {1, 2}}, getFileRange(2)},
		"single holders":   {nil, nil, [][]int{{1}, {2}, {3}}, PieceRange{}},
		"has a file":       {[]int{0}, nil, [][]int{{2}, {2}}, PieceRange{}},
		"published order":  {nil, []int{1, 0, 1, 1}, [][]int{{1, 2}, {2}, {1, 2}}, getFileRange(1)},
		"member's request": {nil, []int{0, 0, 0, -1}, [][]int{{2}, {2}}, getFileRange(3)},
	} {
		picker := newOrderedPicker(buildFileBitmap(test.held...), 4, test.ranks, rand.New(rand.NewPCG(1, 2)))
		for _, files := range test.partners {
			picker.AddPartner(buildFileBitmap(files...))
		}
		picker.ChooseFirstGroup()
		if actual := picker.FindUrgentRange(); actual != test.expected {
			t.Errorf("%s: the urgent range is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestResalePieceIsOneThatTheBuyersLack(t *testing.T) {
	picker := newOrderedPicker(buildFileBitmap(), 4, []int{-1, 0, 0, 0}, rand.New(rand.NewPCG(1, 2)))
	buyer, seller := picker.AddPartner(buildFileBitmap(0, 1)), picker.AddPartner(buildFileBitmap(1, 2))
	picker.AddPartner(buildFileBitmap(2))
	picker.AddPartner(buildFileBitmap(2))
	if piece, ok := picker.PickForResale(seller, []*Holdings{buyer}); !ok || !getFileRange(2).Has(piece) {
		t.Errorf("PickForResale = %d, %t, expected a piece of file 2", piece, ok)
	}
}
