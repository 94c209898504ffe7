package broadcast

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/live"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

func TestHistoryKeepsTheLatestEpochsThatHaveSegments(t *testing.T) {
	directory := t.TempDir()
	var expected []wire.SegmentRange
	for index := range uint64(2 * live.MaxEpochCount) {
		stream := live.Stream{Epoch: 100 * index, NextSegment: 100*index + index%3, NextSequence: 100*index + 5}
		if err := requireValue(loadHistory(host.Host{}, directory)).saveWithStream(host.Host{}, directory, stream); err != nil {
			t.Fatal(err)
		}
		if index%3 > 0 {
			expected = append(expected, wire.SegmentRange{Epoch: stream.Epoch, NextSegment: stream.NextSegment})
		}
	}
	expected = expected[len(expected)-live.MaxEpochCount:]
	if actual := requireValue(loadHistory(host.Host{}, directory)).epochs; !slices.Equal(actual, expected) {
		t.Errorf("actual epochs %v, expected %v", actual, expected)
	}
}

func TestSequenceFileVersions(t *testing.T) {
	version3 := "pollen feed 3\nnext 70\n" + fmt.Sprintf("epoch 60 saved 1000 position %x\n", live.SourcePosition{}.Encode())
	for text, expectedError := range map[string]string{
		version3 + "segments 60 65\n":              "",
		version3[:len(version3)-3] + "\n":          "damaged",
		"pollen feed 3\nnext 70\n":                 "damaged",
		"pollen feed 1\nnext 70\n":                 "",
		"pollen feed 2\nnext 70\nsegments 60 65\n": "",
		"pollen feed 2\nnext 70\nsegments 60\n":    "damaged",
		"pollen feed 4\nnext 70\n":                 "has version 4",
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
