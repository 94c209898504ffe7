package viewer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

func (v *testViewer) checkSegmentRequest(segment uint64, expectedStatus int) {
	v.t.Helper()
	response := httptest.NewRecorder()
	v.player.ServeHTTP(response, httptest.NewRequest(http.MethodGet, fmt.Sprintf("http://localhost/segments/%d.ts", segment), nil))
	if response.Code != expectedStatus {
		v.t.Errorf("segment %d at %v: status %d, expected %d", segment, v.now, response.Code, expectedStatus)
	}
}

// releaseThreeSegments returns a viewer at 9 s whose player has fetched segment 100, but
// neither 101 nor 102, which expire at 16 s and 20 s.
func releaseThreeSegments(t *testing.T) *testViewer {
	t.Helper()
	v := playFirstSegment(t)
	for ; v.now < 9*time.Second; v.now += maxPlayoutInterval {
		v.session.detectSuspendLocked()
	}
	v.deliverSegment(101, 4*time.Second)
	v.deliverSegment(102, 8*time.Second)
	v.checkCounts(3, 0)
	v.checkSegmentRequest(100, http.StatusOK)
	return v
}

func TestSegmentThatExpiresDuringASuspendIsNotServed(t *testing.T) {
	const duration = 8 * time.Second
	for name, suspend := range map[string]func(*testViewer){
		"all clocks run":   func(v *testViewer) { v.now, v.wallTime = v.now+duration, v.wallTime.Add(duration) },
		"local time stops": func(v *testViewer) { v.wallTime = v.wallTime.Add(duration) },
		"all clocks stop": func(v *testViewer) {
			v.session.follower.RequestSample()
			v.sampleClock(v.now + duration)
		},
		"all clocks stop and a chunk precedes the sample": func(v *testViewer) { v.deliverSegment(103, v.now+duration) },
	} {
		t.Run(name, func(t *testing.T) {
			v := releaseThreeSegments(t)
			suspend(v)
			v.checkSegmentRequest(101, http.StatusNotFound)
			v.checkSegmentRequest(100, http.StatusNotFound)
			v.checkSegmentRequest(102, http.StatusOK)
			v.checkSkipReport("first=101&last=101", http.StatusNoContent)
			v.checkCounts(2, 1)
		})
	}
}

func TestRunningViewerKeepsSegmentsForThePlayersBuffer(t *testing.T) {
	v := releaseThreeSegments(t)
	for ; v.now < 18*time.Second; v.now += maxPlayoutInterval {
		v.session.detectSuspendLocked()
	}
	v.checkSegmentRequest(101, http.StatusOK)
	v.checkCounts(3, 0)
}

func TestEverySegmentOfALongSuspendIsCounted(t *testing.T) {
	for _, duration := range []time.Duration{playerTimeout + 16*time.Second, 2 * maxStandbyDuration} {
		v := releaseThreeSegments(t)
		v.now += duration
		if _, isWatching := v.checkSession(); !isWatching {
			t.Fatalf("a suspend of %v ended the session", duration)
		}
		publishedCount := 3 + int(duration/v.stream.ChunkDuration)
		v.stream.NextSegment += uint64(publishedCount)
		v.stream.NextSequence = v.stream.NextSegment
		v.sampleClock(v.now)
		v.now += v.stream.Deadline
		v.checkCounts(3, publishedCount-3)
	}
}

func TestSessionOutlastsAStandbyWithoutNetwork(t *testing.T) {
	v := playFirstSegment(t)
	for isWatching := true; isWatching && v.now < 2*maxStandbyDuration; v.now += maintenanceInterval {
		_, isWatching = v.checkSession()
	}
	if v.now < maxStandbyDuration || v.now >= 2*maxStandbyDuration {
		t.Errorf("the session ended at %v, expected soon after %v", v.now, maxStandbyDuration)
	}
}

func TestChunkIsNotPlayedIfBothClocksPausedAfterItsPublication(t *testing.T) {
	for _, isFeedPauseKnown := range []bool{false, true} {
		v := newTestViewer(t)
		v.joinStream(t)
		sampleClock := func(streamTime time.Duration) {
			v.session.setOutbox(nil)
			if err := v.session.receiveStatus(&wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true, Time: streamTime, LastJumpTime: 2 * time.Second}); err != nil {
				t.Fatal(err)
			}
		}
		v.now, v.wallTime = 11*time.Second, v.wallTime.Add(11*time.Second) // The feed has paused for 5 s.
		if isFeedPauseKnown {
			sampleClock(6 * time.Second)
		}
		v.wallTime = v.wallTime.Add(3 * time.Second)
		v.session.detectSuspendLocked()
		sampleClock(9 * time.Second)
		v.deliverSegment(100, time.Second) // Its age is 13 s.
		v.checkCounts(0, 0)
	}
}

// Segment 101 expires at 16 s and 102 at 20 s. The reply to a probe at 13 s takes 2 s.
func TestSlowClockReplyWithdrawsOnlySegmentsThatItProvesExpired(t *testing.T) {
	for name, test := range map[string]struct {
		lostTime       time.Duration
		isNewEpoch     bool
		expectedStatus int
	}{
		"no pause":            {expectedStatus: http.StatusOK},
		"new epoch":           {isNewEpoch: true, expectedStatus: http.StatusOK},
		"pause of all clocks": {lostTime: 4 * time.Second, expectedStatus: http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			v := releaseThreeSegments(t)
			advanceTo := func(end time.Duration) {
				for ; v.now < end; v.now += maxPlayoutInterval {
					v.session.detectSuspendLocked()
				}
			}
			advanceTo(13 * time.Second)
			v.notifyClockJump()
			if isDue, err := v.session.follower.PollProbe(v.now); !isDue || err != nil {
				t.Fatalf("PollProbe returned %v and error %v, expected a probe", isDue, err)
			}
			advanceTo(15 * time.Second)
			if test.isNewEpoch {
				v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 200, 200
			}
			if _, err := v.session.handleStatusLocked(v.now, &wire.LiveStatus{IsReply: true, Stream: v.stream.Encode(), Time: v.now + test.lostTime}); err != nil {
				t.Fatal(err)
			}
			v.checkSegmentRequest(101, test.expectedStatus)
			v.checkSegmentRequest(102, http.StatusOK)
			v.checkCounts(3, 0)
		})
	}
}

// The step may be a suspend, so 101 and 102 are withdrawn. If it is none, that precedes their deadlines.
func TestSegmentThatAWallClockStepWithdrawsBeforeAnyFetchIsMissed(t *testing.T) {
	v := releaseThreeSegments(t)
	v.wallTime = v.wallTime.Add(time.Hour)
	v.checkSegmentRequest(102, http.StatusNotFound)
	v.checkCounts(1, 2)
	v.checkSkipReport("first=101&last=102", http.StatusNoContent)
	v.checkCounts(1, 2)
}
