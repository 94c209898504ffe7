package viewer

import (
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
)

// answerFirstProbe opens a connection and replies with status.
func (v *testViewer) answerFirstProbe(status wire.LiveStatus) {
	v.t.Helper()
	v.session.setOutbox(nil)
	status.IsReply = true
	if err := v.session.receiveStatus(&status); err != nil {
		v.t.Fatal(err)
	}
	v.session.advancePlayoutLocked()
}

func TestStreamThatStartsWhileTheViewerIsAwayIsCountedOrJoinedLate(t *testing.T) {
	const absence = 40 * time.Second
	rehearsal := wire.SegmentRange{FirstSegment: 10, NextSegment: 40}
	sleep := func(v *testViewer) { v.now, v.wallTime = v.now+absence, v.wallTime.Add(absence) }
	for name, test := range map[string]struct {
		leave       func(*testViewer)
		streamTime  time.Duration
		epochs      []wire.SegmentRange
		missedCount int
	}{
		"suspend":          {sleep, 30 * time.Second, nil, 7},
		"local time stops": {func(v *testViewer) { v.wallTime = v.wallTime.Add(absence); v.session.detectSuspendLocked() }, 30 * time.Second, nil, 7},
		"restart": {func(v *testViewer) {
			v.saveFinalCounts()
			sleep(v)
			v.openViewer(v.config)
			v.KeepWatching()
		}, 30 * time.Second, nil, 0},
		"two epochs":                     {sleep, 28 * time.Second, []wire.SegmentRange{rehearsal, {FirstSegment: 50, NextSegment: 52}}, 9},
		"origin had lost its checkpoint": {sleep, 28 * time.Second, []wire.SegmentRange{{FirstSegment: 50, NextSegment: 90}}, 7},
		"origin had no feed":             {func(v *testViewer) { v.now += 9 * time.Second }, time.Hour, nil, 0},
		"other origin at once":           {func(*testViewer) {}, time.Hour, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			v := newTestViewer(t)
			v.KeepWatching()
			v.answerFirstProbe(wire.LiveStatus{Ranges: []wire.SegmentRange{rehearsal}})
			test.leave(v)
			v.stream.ID, v.stream.NextSequence, v.stream.NextSegment = 50, 107, 107
			v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: test.streamTime, Ranges: append(test.epochs, wire.SegmentRange{FirstSegment: 100, NextSegment: 107})})
			v.now += v.stream.Deadline
			v.checkAllCounts(live.Counts{MissedCount: test.missedCount, HasJoinedLate: test.missedCount < 7 || len(test.epochs) == 1})
		})
	}
}

func TestViewerThatReachesNoOriginMissesOnlyAStreamThatStartedLater(t *testing.T) {
	for streamTime, missedCount := range map[time.Duration]int{30 * time.Second: 7, 50 * time.Second: 0} {
		v := newTestViewer(t)
		v.KeepWatching()
		v.now += 40 * time.Second
		v.stream.NextSequence, v.stream.NextSegment = 107, 107
		v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: streamTime})
		v.now += v.stream.Deadline
		v.checkCounts(0, missedCount)
	}
}

func TestEarlyMemberWaitsAfterARehearsal(t *testing.T) {
	v := newTestViewer(t)
	v.KeepWatching()
	v.stream.NextSequence, v.stream.NextSegment, v.stream.IsEnded = 105, 103, true
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: time.Minute})
	for range 2 {
		if status := v.Status(); status.State != StateWaiting {
			t.Errorf("at %v: status %+v, expected %s", v.now, status, StateWaiting)
		}
		v.now += v.stream.Deadline
		v.checkCounts(0, 0)
	}
}
