package broadcast

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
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
		"pollen feed 5\nnext 70\n":                 "has version 5",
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

// reloadAfterPause saves a position of media sequence 50, and loads it at local time now after a pause of the machine.
func reloadAfterPause(t *testing.T, pause time.Duration) (history feedHistory, now time.Duration) {
	t.Helper()
	clock, directory := &hosttest.SteppedClock{}, t.TempDir()
	machine := host.Host{Clock: clock, BootID: "first"}
	history.position = position{SourcePosition: live.SourcePosition{NextSegment: 65, Sequence: 50, Duration: 10 * time.Second}, writtenAt: clock.LocalTime()}
	if err := history.saveWithStream(machine, directory, live.Stream{Epoch: 60, NextSegment: 65, NextSequence: 70}); err != nil {
		t.Fatal(err)
	}
	clock.StepWallTime(pause)
	return requireValue(loadHistory(machine, directory)), history.position.writtenAt
}

func TestPauseOfTheMachineDuringARestartHidesNoMiss(t *testing.T) {
	history, now := reloadAfterPause(t, time.Minute)
	for _, sequence := range []uint64{56, 1000} {
		segment := queuedSegment{SourceSegment: hls.SourceSegment{Sequence: sequence, Duration: 10 * time.Second, Renditions: make([]hls.Segment, 1)}, writtenAt: now}
		if missedCount, canContinue := history.position.findGap(segment, nil); missedCount != 5 || !canContinue {
			t.Errorf("media sequence %d: missedCount is %d and canContinue %t, expected 5 and true", sequence, missedCount, canContinue)
		}
	}
}

func TestWallClockStepWithoutABootIDHidesNoMissOfALocalEncoder(t *testing.T) {
	clock := &hosttest.SteppedClock{}
	machine := host.Host{Clock: clock}
	saved := live.SourcePosition{NextSegment: 65, Sequence: 50, Duration: 4 * time.Second, SourceTime: clock.WallTime().UnixMilli()}
	now := clock.LocalTime()
	clock.StepWallTime(time.Hour)
	history := feedHistory{position: position{SourcePosition: saved, writtenAt: now - time.Hour}, activeAt: now - time.Hour}
	segment := hls.SourceSegment{Sequence: 56, Duration: saved.Duration, ModifiedAt: clock.WallTime(), Renditions: make([]hls.Segment, 1)}
	for uptimeGain, expected := range map[time.Duration]int{20 * time.Second: 5, time.Hour: 0, -time.Hour: 0} {
		loaded := history.applyUptime(machine, "", now-uptimeGain).expirePosition(70, now).position
		if actual, _ := loaded.findGap(queuedSegment{SourceSegment: segment, writtenAt: now}, nil); actual != expected {
			t.Errorf("after the uptime gained %v, missedCount is %d, expected %d", uptimeGain, actual, expected)
		}
	}
}

func TestOriginShowsThatTheStreamEndedDuringAPauseOfTheMachine(t *testing.T) {
	history, now := reloadAfterPause(t, time.Hour)
	observed := observation{checkpoint: live.Announcement{Position: live.SourcePosition{NextSegment: 65}}, signedAt: now - time.Hour, isMeasured: true}
	if !history.mergeObservation(observed).expirePosition(70, now).position.IsEnded {
		t.Error("IsEnded is false one hour after the origin's last checkpoint")
	}
}
