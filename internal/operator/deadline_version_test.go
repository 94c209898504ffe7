package operator

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

func TestVersionAtTheDeadlineIsFoundAfterCorrections(t *testing.T) {
	directory, deadline := initDirectory(t), time.Now().Add(time.Hour).Truncate(time.Second)
	var expected uint64
	for offset := -1; offset <= 2; offset++ {
		sourceDirectory := filepath.Dir(writeTemporaryFile(t, "film", strconv.Itoa(offset)))
		options := manifest.BuildOptions{Published: deadline.Add(time.Duration(offset) * time.Minute), Deadline: deadline}
		source, err := directory.Publish(t.Context(), sourceDirectory, options)
		requireNoError(t, err)
		if offset <= 0 {
			expected = source.Header().ContentID()
		}
		if actual := directory.FindContentAtDeadline(source.Header().Version, deadline); actual != expected {
			t.Errorf("%d minutes after the deadline: actual content %x, expected %x", offset, actual, expected)
		}
	}
}
