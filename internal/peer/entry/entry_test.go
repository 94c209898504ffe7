package entry

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestPlanNamesTheRarestPiecesThatTwoPartnersCanExchange(t *testing.T) {
	const pieceCount, lastPiece = 200, 199
	header := &manifest.Header{PieceSize: 64 << 10, TotalSize: pieceCount<<16 - 1, TableSize: 2 << 16}
	var nearlyAll []int
	for piece := range pieceCount - 2 {
		nearlyAll = append(nearlyAll, piece)
	}
	for name, test := range map[string]struct {
		holdings [][]int
		expected []int
	}{
		"rarest":           {[][]int{{}, {70, 71, 5}, {130, 131, 5}, {70}, {131}}, []int{71, 130}},
		"subset":           {[][]int{{70, 71, 72}, {70, 71}}, nil},
		"only the table":   {[][]int{{0, 70}, {70, 71}}, nil},
		"short last piece": {[][]int{{lastPiece, 70}, {70, 71}}, nil},
		"a single piece":   {[][]int{{72}, {70, 71}}, nil},
		"nearly complete":  {[][]int{nearlyAll, {198, 71}}, nil},
	} {
		var holdings []*bitmap.Bitmap
		for _, pieces := range test.holdings {
			held := bitmap.New(pieceCount)
			for _, piece := range pieces {
				held.Set(piece)
			}
			holdings = append(holdings, held)
		}
		var actual []int
		if plan, ok := ChoosePlan(header, holdings, rand.New(rand.NewPCG(1, 2))); ok {
			for side, piece := range plan.Pieces {
				if !holdings[plan.Partners[side]].Has(piece) || holdings[plan.Partners[1-side]].Has(piece) {
					t.Errorf("%s: plan %+v names a piece that cannot be exchanged", name, plan)
				}
			}
			actual = slices.Sorted(slices.Values(plan.Pieces[:]))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: actual pieces %v, expected %v", name, actual, test.expected)
		}
	}
}
