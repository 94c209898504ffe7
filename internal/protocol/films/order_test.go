package films

import (
	"slices"
	"testing"

	"pollen/internal/protocol/manifest"
)

func TestSmallArtworkRanksFirst(t *testing.T) {
	files := []manifest.File{
		{Path: "A/A.mp4", Size: 5000}, {Path: "A/movie.nfo", Size: 1}, {Path: "A/poster.jpg", Size: 50}, {Path: "A/still.jpg", Size: 1},
		{Path: "B-poster.jpg", Size: 60}, {Path: "B.mp4", Size: 5000},
	}
	for _, test := range []struct {
		files    []manifest.File
		patterns []string
		expected []int
	}{
		{files, nil, []int{1, 0, 0, 1, 1, 1}},
		{files, []string{"B.mp4"}, []int{2, 0, 0, 2, 2, 1}},
		{[]manifest.File{files[0], files[5]}, []string{"B.mp4"}, []int{1, 0}},
	} {
		if actual := RankFiles(test.files, test.patterns); !slices.Equal(actual, test.expected) {
			t.Errorf("%d files with %q: actual %v, expected %v", len(test.files), test.patterns, actual, test.expected)
		}
	}
}
