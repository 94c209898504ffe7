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

func TestNewDeadlineRestartsTheReleaseButNotTheHistoryOfItsFiles(t *testing.T) {
	directory, firstTime := initDirectory(t), time.Now().Truncate(time.Second)
	sourceDirectory := filepath.Dir(writeTemporaryFile(t, "film", "contents"))
	addHours := func(count int) time.Time { return firstTime.Add(time.Duration(count) * time.Hour) }
	for _, step := range []struct{ now, deadline, expected int }{{0, 36, 0}, {1, 36, 0}, {48, 84, 48}, {49, 84, 48}, {50, 90, 50}} {
		source, err := directory.Publish(t.Context(), sourceDirectory, manifest.BuildOptions{Published: addHours(step.now), Deadline: addHours(step.deadline)})
		requireNoError(t, err)
		if header := source.Header(); header.Version != 1 || !header.Published.Equal(addHours(step.expected)) {
			t.Errorf("step %+v: actual version %d, published after %s", step, header.Version, header.Published.Sub(firstTime))
		}
	}
	histories, _, err := directory.loadFileHistories(nil, directory.Catalog())
	requireNoError(t, err)
	if actual := histories[0].revisions[0].published; !actual.Equal(firstTime) { // It decides which files a scheduled takedown covers.
		t.Errorf("actual publication of the file %s, expected %s", actual, firstTime)
	}
}
