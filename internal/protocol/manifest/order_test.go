package manifest

import (
	"slices"
	"strings"
	"testing"
)

func TestRankFilesUsesTheFirstMatchingPattern(t *testing.T) {
	patterns := []string{"ope\u0301ning.*", "/Shorts/", "*.srt"}
	for path, expected := range map[string]int{
		"Films/Opéning.mkv": 0, "Subtitles/Opéning.en.srt": 0, "Shorts/Opéning.jpg": 0,
		"Shorts/A/b.srt": 1, "Films/Shorts/c.srt": 2, "Films/Closing.mkv": 3,
	} {
		if actual := RankFiles([]File{{Path: path}}, patterns)[0]; actual != expected {
			t.Errorf("rank of %q = %d, expected %d", path, actual, expected)
		}
	}
}

func TestCheckOrderRefusesInvalidAndOversizedOrders(t *testing.T) {
	for _, patterns := range [][]string{
		{""}, {"a", "[b"}, slices.Repeat([]string{"a"}, MaxOrderLength+1), slices.Repeat([]string{strings.Repeat("a", 1000)}, 5),
	} {
		if CheckOrder(patterns) == nil {
			t.Errorf("CheckOrder(%.10q) = nil, expected an error", patterns)
		}
	}
}
