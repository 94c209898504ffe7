package viewer

import (
	"net/http"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func (v *testViewer) checkAllCounts(expected live.Counts) {
	v.t.Helper()
	v.checkCounts(expected.OnTimeCount, expected.MissedCount)
	if status := v.Status(); status.InterruptionCount != expected.InterruptionCount || status.HasJoinedLate != expected.HasJoinedLate {
		v.t.Errorf("status %+v, expected %+v", status, expected)
	}
	var report wire.Report
	if v.FillReport(&report); report.IsStreamInterrupted != (expected.InterruptionCount > 0) || expected.OnTimeCount > 0 && report.CountedStream != v.stream.ID+1 {
		v.t.Errorf("report %+v, expected %+v", report, expected)
	}
}

// deliverIdentified delivers a segment of the current epoch, which starts with firstMediaSequence of encoderRun.
func (v *testViewer) deliverIdentified(segment uint64, encoderRun uint32, firstMediaSequence uint64) {
	v.t.Helper()
	segments := wire.SegmentRange{FirstSegment: v.stream.Epoch, NextSegment: segment + 1, EncoderRun: encoderRun, FirstMediaSequence: firstMediaSequence}
	header := live.Header{Epoch: v.stream.Epoch, Sequence: segment, Segment: segment, Range: segments, Fingerprint: uint32(segments.MediaSequence(segment))}
	// As in another rendition, the media differs.
	chunk, err := live.SignChunk(identitytest.NewServer(v.t, v.authority, identity.RoleFeed), v.stream, header, live.Payload{Media: []byte{byte(segment)}})
	if err != nil {
		v.t.Fatal(err)
	}
	v.deliverPieces(chunk, 0, chunk.DataPieceCount)
	v.session.advancePlayoutLocked()
}

func TestSegmentThatTwoBroadcastersPublishPlaysOnce(t *testing.T) {
	for name, interrupt := range map[string]func(*testViewer){
		"no restart":               func(*testViewer) {},
		"restart":                  (*testViewer).losePower,
		"crash before counts save": func(v *testViewer) { v.openViewer(v.config) },
	} {
		for _, secondRun := range []uint32{7, 8} { // The second broadcaster may not have recognized the encoder.
			t.Run(name, func(t *testing.T) {
				v := newTestViewer(t)
				v.joinStream(t)
				v.deliverIdentified(100, 7, 50)
				v.saveFinalCounts()
				v.deliverIdentified(101, 7, 50)
				interrupt(v)
				v.now += 2 * v.stream.ChunkDuration
				v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 200, 200
				v.joinStream(t)
				v.deliverIdentified(200, secondRun, 51)
				v.checkSegmentRequest(200, http.StatusNotFound)
				v.deliverIdentified(201, secondRun, 51)
				v.checkSegmentRequest(201, http.StatusOK)
				if status := v.Status(); status.OnTimeCount+status.MissedCount != 3 || status.OnTimeCount < 2 || status.InterruptionCount != 0 {
					t.Errorf("with encoder run %d: status %+v, expected 3 segments and no interruption", secondRun, status)
				}
			})
		}
	}
}

func TestReleaseThatPrecededACrashIsNotRepeated(t *testing.T) {
	v := playFirstSegment(t)
	v.saveFinalCounts()
	v.deliverSegment(101, 0)
	v.checkCounts(2, 0)
	v.openViewer(v.config)
	v.KeepWatching()
	v.stream.NextSequence, v.stream.NextSegment = 102, 102
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode()})
	v.checkCounts(1, 1)
	v.checkSegmentRequest(101, http.StatusNotFound)
}

func TestLostBroadcasterInterruptsTheStreamWithoutEndingIt(t *testing.T) {
	v := playFirstSegment(t)
	v.now += live.FeedTimeout + time.Second
	v.stream.NextSequence, v.stream.NextSegment = 101, 101
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: v.now, FeedIdleTime: v.now})
	if status := v.Status(); status.State != StateInterrupted || status.IsOnAir {
		t.Errorf("status %+v, expected %s and not on air", status, StateInterrupted)
	}
	v.deliverSegment(101, v.now)
	v.checkCounts(2, 0)
	if status := v.Status(); status.State != StatePlaying {
		t.Errorf("status %+v, expected %s", status, StatePlaying)
	}
}

func TestStreamThatStopsWithoutAnEndIsAnInterruption(t *testing.T) {
	for name, continueHistory := range map[string]func(*testViewer){
		"the stream resumes": func(v *testViewer) {
			v.stream.NextSequence, v.stream.NextSegment = 104, 104
			v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: v.now, Ranges: v.listRanges()})
			v.now += v.stream.Deadline
			v.checkAllCounts(live.Counts{OnTimeCount: 1, MissedCount: 3})
		},
		"the player is closed and reopened": func(v *testViewer) {
			v.now += maxStandbyDuration
			for isWatching := true; isWatching; _, isWatching = v.checkSession() {
			}
			<-v.playerOpened
			v.KeepWatching()
			v.now += 2 * live.FeedTimeout
			v.checkAllCounts(live.Counts{OnTimeCount: 1, InterruptionCount: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := playFirstSegment(t)
			v.now += live.FeedTimeout / 2
			v.checkAllCounts(live.Counts{OnTimeCount: 1})
			v.now += live.FeedTimeout
			v.checkAllCounts(live.Counts{OnTimeCount: 1, InterruptionCount: 1})
			continueHistory(v)
		})
	}
}
