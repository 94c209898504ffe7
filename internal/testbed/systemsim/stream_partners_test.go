package systemsim

import (
	"slices"
	"testing"
)

func TestOnlyViewersThatOutnumberTheirPartnersAreDeficient(t *testing.T) {
	for name, test := range map[string]struct {
		pairs    [][2]int
		expected []int
	}{
		"triangle":                      {[][2]int{{1, 2}, {2, 3}, {3, 1}}, nil},
		"three share three":             {[][2]int{{1, 7}, {1, 8}, {2, 8}, {2, 9}, {3, 9}, {3, 7}}, nil},
		"four share three":              {[][2]int{{1, 7}, {1, 8}, {2, 8}, {2, 9}, {3, 9}, {3, 7}, {4, 7}, {4, 8}}, []int{1, 2, 3, 4}},
		"one has a supplier of its own": {[][2]int{{1, 7}, {2, 7}, {3, 7}, {3, 8}}, []int{1, 2}},
	} {
		partners := map[int][]int{}
		for _, pair := range test.pairs {
			partners[pair[0]], partners[pair[1]] = append(partners[pair[0]], pair[1]), append(partners[pair[1]], pair[0])
		}
		var actual []int
		for viewer := range partners {
			if isInDeficientSet(viewer, partners) {
				actual = append(actual, viewer)
			}
		}
		if slices.Sort(actual); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: actual deficient viewers %v, expected %v", name, actual, test.expected)
		}
	}
}
