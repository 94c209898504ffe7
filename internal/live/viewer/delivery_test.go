package viewer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

// runFor advances the clock as for a process that is not suspended.
func (v *testViewer) runFor(duration time.Duration) {
	for end := v.now + duration; v.now < end; {
		v.now += maxPlayoutInterval
		v.session.detectSuspendLocked()
	}
}

// readDiscontinuitySequences returns that of each listed segment, by its URI.
func (v *testViewer) readDiscontinuitySequences() map[string]int {
	v.t.Helper()
	response := httptest.NewRecorder()
	v.player.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://localhost/live.m3u8", nil))
	var parsed playlist.Media
	if err := parsed.Unmarshal(response.Body.Bytes()); err != nil {
		v.t.Fatalf("invalid playlist: %v\n%s", err, response.Body)
	}
	sequences := map[string]int{}
	for _, segment := range parsed.Segments {
		if segment.Discontinuity {
			*parsed.DiscontinuitySequence++
		}
		sequences[segment.URI] = *parsed.DiscontinuitySequence
	}
	return sequences
}

func (v *testViewer) checkSkipReport(query string, expectedStatus int) {
	v.t.Helper()
	response := httptest.NewRecorder()
	v.player.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "http://localhost/skipped?"+query, nil))
	if response.Code != expectedStatus {
		v.t.Errorf("%s: status %d, expected %d", query, response.Code, expectedStatus)
	}
}

func TestRequestsOfAnExternalPlayerChangeNoCount(t *testing.T) {
	for _, closedDuration := range []time.Duration{0, 5 * time.Second, 18 * time.Second} {
		v := releaseThreeSegments(t)
		v.runFor(closedDuration)
		v.readDiscontinuitySequences()
		v.checkSegmentRequest(102, http.StatusOK)
		v.runFor(8 * time.Second)
		v.checkCounts(3, 0)
		v.losePower()
		v.checkCounts(3, 0)
	}
}

func TestSkipReportCountsEachSegmentOnce(t *testing.T) {
	v := releaseThreeSegments(t)
	for _, test := range []struct {
		query                       string
		expectedStatus, missedCount int
	}{
		{"first=1&last=100", http.StatusNoContent, 1},
		{"first=100&last=100", http.StatusNoContent, 1},
		{"first=100&last=-1", http.StatusBadRequest, 1},
	} {
		v.checkSkipReport(test.query, test.expectedStatus)
		v.checkCounts(3-test.missedCount, test.missedCount)
	}
	v.checkSegmentRequest(102, http.StatusOK)
	v.runFor(10 * time.Second)
	v.checkCounts(2, 1)
}

func TestWithdrawnSegmentLeavesADiscontinuity(t *testing.T) {
	for name, suspendDuration := range map[string]time.Duration{"successor is listed": 8 * time.Second, "playlist is empty": 12 * time.Second} {
		v := releaseThreeSegments(t)
		before := v.readDiscontinuitySequences()["segments/100.ts"]
		v.now += suspendDuration
		v.runFor(time.Second)
		v.deliverSegment(103, 12*time.Second)
		v.session.advancePlayoutLocked()
		for uri, sequence := range v.readDiscontinuitySequences() {
			if sequence != before+1 {
				t.Errorf("%s: %s has the discontinuity sequence %d, expected %d", name, uri, sequence, before+1)
			}
		}
	}
}

func TestDiscontinuitySequenceGrowsAcrossARestart(t *testing.T) {
	v := playFirstSegment(t)
	v.deliverSegment(102, 8*time.Second)
	v.sampleClock(8 * time.Second)
	v.runFor(11500 * time.Millisecond)
	v.checkCounts(2, 1)
	before := v.readDiscontinuitySequences()["segments/102.ts"]
	v.losePower()
	v.stream.NextSequence, v.stream.NextSegment = 106, 106
	v.sampleClock(20 * time.Second)
	v.deliverSegment(105, 20*time.Second)
	v.checkCounts(3, 3)
	if after := v.readDiscontinuitySequences()["segments/105.ts"]; before == 0 || after <= before {
		t.Errorf("discontinuity sequences %d and then %d, expected them positive and ascending", before, after)
	}
}

func TestReopenedPlayerGetsNoEarlierSegment(t *testing.T) {
	v := playFirstSegment(t)
	v.session.idleTime = playerTimeout
	if _, isWatching := v.checkSession(); isWatching {
		t.Fatal("the session outlasted its player")
	}
	<-v.playerOpened
	v.checkSegmentRequest(100, http.StatusNotFound)
	v.checkCounts(1, 0)
	if message := v.Status().Message; !strings.HasPrefix(message, "Connecting") {
		t.Errorf("message %q, expected that of a new session", message)
	}
}

func TestSegmentThatAnotherPageHasShownIsNotMissed(t *testing.T) {
	v := releaseThreeSegments(t)
	v.player.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/status.json?shown=100", nil))
	v.checkSkipReport("first=100&last=101", http.StatusNoContent)
	v.checkCounts(2, 1)
}
