package broadcast

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
)

// datedFS gives every file one modification time.
type datedFS struct {
	disk.FS
	modifiedAt time.Time
}

func (f datedFS) Lstat(path string) (disk.Info, error) {
	info, err := f.FS.Lstat(path)
	info.Modified = f.modifiedAt.UnixNano()
	return info, err
}

func TestUpgradeDuringAStreamCountsTheSegmentsOfItsDowntime(t *testing.T) {
	header := regexp.MustCompile(`pollen feed \d+\n(next .*\n)epoch .*\nboot .*\n`)
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern, path := v.newPattern(12), filepath.Join(v.stateDirectory, sequenceFileName)
		fileSystem, useDisk := v.newDisk()
		first := v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 0), false, useDisk)
		time.Sleep(5*venueChunkDuration + 2*time.Second)
		text := header.ReplaceAll(requireValue(disk.ReadFile(fileSystem, path, maxSequenceFileBytes)), []byte("pollen feed 2\n$1"))
		if err := disk.ReplaceFile(fileSystem, path, text, 0o600); err != nil {
			v.Fatal(err)
		}
		useDisk = v.copyState(fileSystem)
		useSaveTime := func(config *Config) {
			config.Host.FileSystem = datedFS{config.Host.FileSystem, pattern.Start.Add(3 * venueChunkDuration)}
		}
		first.kill()
		v.replaceOrigin()
		v.connectViewer(v.recordArrivals)
		time.Sleep(4 * venueChunkDuration)
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 8), false, useDisk, useSaveTime))
		v.checkEachSegmentHasItsNumber(pattern)
	})
}

func TestCheckpointOfAnEarlierReleaseShowsWhetherSegmentsAreOwed(t *testing.T) {
	epochs := []wire.SegmentRange{{Epoch: 60, NextSegment: 65}}
	segment := queuedSegment{SourceSegment: hls.SourceSegment{Sequence: 50, Duration: 4 * time.Second, Renditions: make([]hls.Segment, 1)}, writtenAt: 16 * time.Second}
	for stream, expected := range map[live.Stream]int{
		{Epoch: 60, NextSegment: 65}:                3,
		{Epoch: 60, NextSegment: 65, IsEnded: true}: 0,
		{Epoch: 70, NextSegment: 70}:                0, // the pre-roll of a later stream
	} {
		for _, history := range []feedHistory{{}, {position: estimatePosition(epochs, 0)}} {
			merged := history.mergeObservation(observation{checkpoint: live.Announcement{Stream: stream, EarlierEpochs: epochs}})
			if actual, _ := merged.position.findGap(segment, nil); actual != expected {
				t.Errorf("stream %+v and history %+v: missedCount is %d, expected %d", stream, history, actual, expected)
			}
		}
	}
}
