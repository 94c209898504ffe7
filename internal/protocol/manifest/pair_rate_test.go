package manifest

import (
	"slices"
	"testing"
)

func TestPiecesGrowOnlyWhileThePairBoundIsBelowTheBudget(t *testing.T) {
	for name, test := range map[string]struct {
		fileSizes   []int64
		memberCount int
		budgetRate  int64
		expected    int
	}{
		"four members on fibre":      {[]int64{4e9}, 4, 470e6, 1 << 20},
		"a lower budget":             {[]int64{4e9}, 4, 188e6, 512 << 10},
		"many members":               {[]int64{4e9}, 40, 470e6, 256 << 10},
		"a festival's first testers": {[]int64{48e9}, 2, 20e6, 256 << 10},
		"no partner":                 {[]int64{4e9}, 1, 470e6, 256 << 10},
		"too few pieces":             {[]int64{300e6}, 4, 470e6, 512 << 10},
		"too much padding":           {slices.Repeat([]int64{600 << 10}, 5000), 4, 470e6, 256 << 10},
	} {
		if actual := newSizedTable(test.fileSizes...).growPieceSize(256<<10, BuildOptions{MemberCount: test.memberCount, BudgetRate: test.budgetRate}); actual != test.expected {
			t.Errorf("%s: actual %d, expected %d", name, actual, test.expected)
		}
	}
}
