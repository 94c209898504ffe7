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

func TestSegmentThatAPlayerPassesOverIsMissed(t *testing.T) {
	v := releaseThreeSegments(t)
	v.checkSegmentRequest(102, http.StatusOK)
	v.checkCounts(3, 0) // A concurrent request for 101 may follow.
	v.runFor(8 * time.Second)
	v.checkCounts(2, 1)
	v.losePower()
	v.checkCounts(2, 1)
}

func TestPlayerLosesNoSegmentBeforeItsFirst(t *testing.T) {
	v := releaseThreeSegments(t)
	v.runFor(18 * time.Second) // The player is closed.
	v.checkSegmentRequest(102, http.StatusOK)
	v.runFor(time.Second)
	v.checkCounts(3, 0)
}

func TestReopenedFFmpegLosesNoSegmentBeforeItsFirst(t *testing.T) {
	for name, test := range map[string]struct {
		closesConnection    []bool
		expectedMissedCount int
	}{
		"reopened":               {[]bool{false, true}, 0},
		"reloading":              {[]bool{false, false}, 1},
		"http_persistent is off": {[]bool{true, true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			v := releaseThreeSegments(t)
			for _, closesConnection := range test.closesConnection {
				request := httptest.NewRequest(http.MethodGet, "http://localhost/live.m3u8", nil)
				request.Close = closesConnection
				request.Header.Set("User-Agent", "Lavf/59.27.100")
				v.player.ServeHTTP(httptest.NewRecorder(), request)
			}
			v.checkSegmentRequest(102, http.StatusOK)
			v.runFor(8 * time.Second)
			v.checkCounts(3-test.expectedMissedCount, test.expectedMissedCount)
		})
	}
}

func TestFFmpegReopenedAfterAnEndedPlaylistLosesNoSegmentBeforeItsFirst(t *testing.T) {
	v := releaseThreeSegments(t)
	openFFmpeg := func() {
		request := httptest.NewRequest(http.MethodGet, "http://localhost/live.m3u8?container=ts", nil)
		request.Close = true
		request.Header.Set("User-Agent", "Lavf/59.27.100")
		v.player.ServeHTTP(httptest.NewRecorder(), request)
	}
	v.window.End()
	openFFmpeg()
	v.deliverSegment(103, 9*time.Second)
	v.checkCounts(4, 0)
	openFFmpeg()
	v.checkSegmentRequest(103, http.StatusOK)
	v.runFor(8 * time.Second)
	v.checkCounts(4, 0)
}

func TestSkipReportCountsEachSegmentOnce(t *testing.T) {
	v := releaseThreeSegments(t)
	for _, test := range []struct {
		query                       string
		expectedStatus, missedCount int
	}{
		{"first=101&last=101&paused=true", http.StatusNoContent, 0},
		{"first=1&last=100", http.StatusNoContent, 1},
		{"first=100&last=100", http.StatusNoContent, 1},
		{"first=100&last=-1", http.StatusBadRequest, 1},
	} {
		response := httptest.NewRecorder()
		v.player.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "http://localhost/skipped?"+test.query, nil))
		if response.Code != test.expectedStatus {
			t.Errorf("%s: status %d, expected %d", test.query, response.Code, test.expectedStatus)
		}
		v.checkCounts(3-test.missedCount, test.missedCount)
	}
	v.checkSegmentRequest(102, http.StatusOK)
	v.runFor(10 * time.Second)
	v.checkCounts(2, 1)
}

func TestRestartCountsMissesOnlyForAPlayerThatIsNotPaused(t *testing.T) {
	type playerRequest struct{ path, pausedHeader string }
	for other, expectedMissedCount := range map[playerRequest]int{
		{"status.json", "true"}:  0,
		{"status.json", ""}:      0, // a monitor
		{"status.json", "false"}: 2, // a second tab
		{"live.m3u8", ""}:        2, // another player
	} {
		v := releaseThreeSegments(t)
		for range 18 {
			v.runFor(time.Second)
			for _, sent := range []playerRequest{other, {"status.json", "true"}, {"live.m3u8?from=100", "true"}} {
				request := httptest.NewRequest(http.MethodGet, "http://localhost/"+sent.path, nil)
				request.Header.Set("Pollen-Paused", sent.pausedHeader)
				v.player.ServeHTTP(httptest.NewRecorder(), request)
			}
		}
		v.checkCounts(3, 0)
		v.losePower()
		v.checkCounts(3-expectedMissedCount, expectedMissedCount)
	}
}

func TestPlayerStaysOpenAcrossASuspend(t *testing.T) {
	v := playFirstSegment(t)
	v.checkSegmentRequest(100, http.StatusOK)
	v.now += 20 * time.Second
	v.runFor(time.Second)
	v.deliverSegment(101, v.now)
	v.checkCounts(2, 0)
	v.now += 20 * time.Second
	v.runFor(time.Second)
	v.checkCounts(1, 1)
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
	v.checkCounts(2, 4)
	if after := v.readDiscontinuitySequences()["segments/105.ts"]; before == 0 || after <= before {
		t.Errorf("discontinuity sequences %d and then %d, expected them positive and ascending", before, after)
	}
}

func TestPlayerThatCountsFromZeroGetsNoEarlierSegment(t *testing.T) {
	v := playFirstSegment(t)
	v.session.idleTime = playerTimeout
	if _, isWatching := v.checkSession(); isWatching {
		t.Fatal("the session outlasted its player")
	}
	<-v.playerOpened
	v.checkSegmentRequest(100, http.StatusNotFound)
	v.checkCounts(0, 0)
	if message := v.Status().Message; !strings.HasPrefix(message, "Connecting") {
		t.Errorf("message %q, expected that of a new session", message)
	}
}
