package broadcast

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

func newTestStream(epoch uint64) live.Stream {
	return live.Stream{Epoch: epoch, NextSegment: epoch, NextSequence: epoch + 5, Rate: testRate, ChunkDuration: time.Second, Deadline: 3 * time.Second}
}

func TestHistoryKeepsTheLatestEpochsThatHaveSegments(t *testing.T) {
	directory := t.TempDir()
	var expected []wire.SegmentRange
	for index := range uint64(2 * live.MaxRangeCount) {
		stream := newTestStream(100*index + 1)
		stream.NextSegment += index % 3
		history := requireValue(loadHistory(host.Host{}, directory))
		history.ranges = live.MergeRanges(history.ranges, wire.SegmentRange{FirstSegment: stream.Epoch, NextSegment: stream.NextSegment})
		if err := history.saveWithStream(host.Host{}, directory, stream); err != nil {
			t.Fatal(err)
		}
		if index%3 > 0 {
			expected = append(expected, wire.SegmentRange{FirstSegment: stream.Epoch, NextSegment: stream.NextSegment})
		}
	}
	expected = expected[len(expected)-live.MaxRangeCount:]
	if actual := requireValue(loadHistory(host.Host{}, directory)).ranges; !slices.Equal(actual, expected) {
		t.Errorf("actual epochs %v, expected %v", actual, expected)
	}
}

func TestSequenceFileVersions(t *testing.T) {
	const version3 = "pollen feed 3\nnext 70\nepoch 60 saved 1000 position 020000000000000000000000\n"
	const versionWithPosition1 = "pollen feed 3\nnext 70\nepoch 60 saved 1000 position 0141320000000000\n"
	version4 := strings.Replace(version3, "feed 3", "feed 4", 1)
	for text, expectedError := range map[string]string{
		version3 + "segments 60 65\n":              "",
		versionWithPosition1:                       "",
		version3[:len(version3)-3] + "\n":          "damaged",
		"pollen feed 3\nnext 70\n":                 "damaged",
		"pollen feed 1\nnext 70\n":                 "",
		"pollen feed 2\nnext 70\nsegments 60 65\n": "",
		"pollen feed 2\nnext 70\nsegments 60\n":    "damaged",
		version4 + "boot \"\" uptime 5\n":          "",
		version4:                                   "damaged",
		"pollen feed 5\nnext 70\n":                 "damaged",
		"pollen feed 6\nnext 70\n":                 "has version 6",
		"":                                         "damaged",
	} {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, sequenceFileName), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		history, err := loadHistory(host.Host{}, directory)
		if expectedError == "" && (err != nil || history.nextSequence != 70) {
			t.Errorf("%q: actual %+v with error %v, expected next sequence 70", text, history, err)
		}
		if expectedError != "" && (err == nil || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%q: actual error %v, expected %q", text, err, expectedError)
		}
	}
}
