package broadcast

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
)

// The primary goes on numbering segments while it is cut off, and the standby has an encoder of its own.
func TestReturningPrimaryAddsNoMissForTheTimeOfTheStandby(t *testing.T) {
	t.Parallel()
	const segmentCount, restartIndex = 22, 16
	for name, test := range map[string]struct{ isKilled, restartsOffline, returnsAsStandby bool }{
		"after its exit":       {},
		"as a standby":         {returnsAsStandby: true},
		"after it was killed":  {isKilled: true},
		"restarted while away": {isKilled: true, restartsOffline: true},
	} {
		t.Run(name, func(t *testing.T) {
			runVenue(t, ceremonyRate/50, func(v *venue) {
				v.connectViewer(v.recordArrivals)
				pattern, machine := *v.newPattern(segmentCount), v.addMachine(simnet.Link{})
				waitForSegment := func(index int) { time.Sleep(time.Until(pattern.Start.Add(time.Duration(index) * venueChunkDuration))) }
				fileSystem, useDisk := v.newDisk()
				primary := v.startBroadcaster(machine, openLate(pattern, 0), false, useDisk)
				standby := v.startBroadcaster(v.addMachine(simnet.Link{}), unrelatedSource{openLate(pattern, 0)}, true)
				waitForSegment(4)
				machine.SetOffline(true)
				waitForSegment(10)
				if test.isKilled {
					useDisk = v.copyState(fileSystem)
					primary.kill()
				}
				if test.restartsOffline {
					primary = v.startBroadcaster(machine, openLate(pattern, 10), false, useDisk)
					waitForSegment(13)
				}
				if machine.SetOffline(false); !test.isKilled {
					if err := <-primary.result; !errors.Is(err, ErrSuperseded) {
						v.Fatalf("the primary returned %v, expected %v", err, ErrSuperseded)
					}
				}
				if waitForSegment(restartIndex); !test.restartsOffline {
					primary = v.startBroadcaster(machine, openLate(pattern, restartIndex), test.returnsAsStandby, useDisk)
				}
				waitForSegment(restartIndex + 2)
				standby.kill()
				v.waitForExit(primary)
				if counts, _ := v.countAsViewer(); counts.OnTimeCount+counts.MissedCount > segmentCount || counts.OnTimeCount < segmentCount-4 || counts.InterruptionCount != 2 {
					v.Errorf("counts %+v, expected at most %d segments, all but 4 on time, and 2 interruptions", counts, segmentCount)
				}
			})
		})
	}
}

// The shared encoder has restarted while the feed of epoch 100 was cut off.
func TestReplacedFeedLeavesNoGapInItsRanges(t *testing.T) {
	history := feedHistory{ownEpoch: 100, ranges: []wire.SegmentRange{
		{FirstSegment: 100, NextSegment: 120, EncoderRun: 1}, {FirstSegment: 120, NextSegment: 130, EncoderRun: 2, EarlierCount: 20},
	}}
	expected := []wire.SegmentRange{{FirstSegment: 100, NextSegment: 103, EncoderRun: 1}, {FirstSegment: 900, NextSegment: 910, EncoderRun: 2}}
	if actual := history.yieldTo(live.Announcement{Ranges: expected}).ranges; !slices.Equal(actual, expected) {
		t.Errorf("actual ranges %+v, expected %+v", actual, expected)
	}
}
