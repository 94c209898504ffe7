package viewer

import (
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
)

// joinDuringOutage opens the player at an origin that has had no chunk for idleTime, and waits 10 s.
func joinDuringOutage(t *testing.T, idleTime time.Duration) *testViewer {
	t.Helper()
	v := newTestViewer(t)
	v.KeepWatching()
	v.stream.NextSequence, v.stream.NextSegment = 105, 105
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: 2 * time.Hour, FeedIdleTime: idleTime})
	v.now += 10 * time.Second
	return v
}

// resumeFeed reveals the segments of epoch below nextSegment, and lets their deadlines pass.
func (v *testViewer) resumeFeed(epoch, nextSegment uint64, streamTime time.Duration) {
	v.t.Helper()
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = epoch, nextSegment, nextSegment
	epochs := []wire.SegmentRange{{FirstSegment: 100, NextSegment: 105}, {FirstSegment: epoch, NextSegment: nextSegment}}
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: streamTime, Ranges: epochs})
	v.now += v.stream.Deadline
}

func TestViewerThatJoinsDuringAnOutageCountsEveryLaterSegment(t *testing.T) {
	for name, test := range map[string]struct {
		idleTime           time.Duration
		epoch, nextSegment uint64
		streamTime         time.Duration
		missedCount        int
	}{
		"short segments of the same epoch": {40 * time.Second, 100, 110, 2*time.Hour + 10*time.Second, 5},
		"restarted encoder":                {40 * time.Second, 200, 202, time.Second, 2},
		"short segments since":             {40 * time.Second, 200, 208, 8 * time.Second, 8},
		"outage after the join":            {0, 200, 205, time.Second, 5},
		"rehearsal killed early":           {time.Hour, 200, 205, time.Second, 5},
	} {
		t.Run(name, func(t *testing.T) {
			v := joinDuringOutage(t, test.idleTime)
			v.resumeFeed(test.epoch, test.nextSegment, test.streamTime)
			v.checkCounts(0, test.missedCount)
			v.deliverSegment(test.nextSegment, test.streamTime+v.stream.Deadline)
			v.checkCounts(1, test.missedCount)
		})
	}
}

func TestViewerThatRestartsDuringAnOutageMissesAllOfIt(t *testing.T) {
	v := joinDuringOutage(t, 0)
	v.saveFinalCounts()
	v.now += 30 * time.Second
	v.openViewer(v.config)
	v.KeepWatching()
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: 2*time.Hour + v.now, FeedIdleTime: v.now})
	v.resumeFeed(200, 210, time.Second)
	v.checkCounts(0, 10)
}

func TestViewerThatJoinsDuringAnOutageCountsAWholeLaterEpoch(t *testing.T) {
	v := joinDuringOutage(t, 40*time.Second)
	v.now += 8 * v.stream.ChunkDuration
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 200, 200
	epochs := []wire.SegmentRange{{FirstSegment: 100, NextSegment: 105}, {FirstSegment: 150, NextSegment: 158}}
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Ranges: epochs})
	v.now += v.stream.Deadline
	v.checkCounts(0, 8)
}

func TestViewerThatJoinsDuringAnOutageReportsItAsAnInterruption(t *testing.T) {
	v := joinDuringOutage(t, 40*time.Second)
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 213, 213
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: time.Second, Ranges: []wire.SegmentRange{
		{FirstSegment: 100, NextSegment: 105, EncoderRun: 1},
		{FirstSegment: 200, NextSegment: 213, EncoderRun: 1, FirstMediaSequence: 5, LostCount: 12},
	}})
	v.now += v.stream.Deadline
	v.checkAllCounts(live.Counts{MissedCount: 1, InterruptionCount: 1, HasJoinedLate: true})
}
