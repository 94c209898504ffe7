package broadcast

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"pollen/internal/live/hls"
	"pollen/internal/live/viewer"
	"pollen/internal/platform/host"
)

func (s *swarm) checkRecordings(pattern *TestPattern, viewers ...*testViewer) {
	s.Helper()
	for viewerIndex, recording := range s.recordStreams(viewers...) {
		if len(recording) != pattern.SegmentCount {
			s.Fatalf("viewer %d served %d segments, expected %d", viewerIndex, len(recording), pattern.SegmentCount)
		}
		for index, media := range recording {
			if !bytes.Equal(media, pattern.BuildSegment(index)[0].Media) {
				s.Errorf("viewer %d: segment %d differs from the source", viewerIndex, index)
			}
		}
	}
}

// systemsim has the other swarm sizes, in simulated time.
func TestThreeViewersTradeAndPlayEverySegment(t *testing.T) {
	s := startSwarm(t)
	viewers, pattern := []*testViewer{s.startViewer(), s.startViewer(), s.startViewer()}, newTestPattern(5)
	s.startFeed(pattern)
	s.checkRecordings(pattern, viewers...)
	if viewers[0].Status().ReceivedBytes == 0 {
		t.Error("the first viewer received nothing from a partner")
	}
}

func TestOriginRestartLosesNoSegment(t *testing.T) {
	s := startSwarm(t)
	v, pattern := s.startViewer(), newTestPattern(6)
	s.startFeed(pattern)
	s.waitUntil("two segments have played", func() bool { return v.Status().Live.OnTimeCount >= 2 })
	s.stopOrigin()
	s.startOrigin()
	s.checkRecordings(pattern, v)
}

func TestFeedRestartContinuesThePlaylist(t *testing.T) {
	s := startSwarm(t)
	v := s.startViewer()
	s.playTwoEpochs(v)
	playlist := string(v.fetchResource(hls.PlaylistName))
	if missedCount := v.Status().Live.MissedCount; strings.Count(playlist, "#EXTINF") != 4 || missedCount != 0 {
		t.Errorf("%d missed; expected none, and 4 segments in:\n%s", missedCount, playlist)
	}
}

// sourceWithTarget declares a target duration above the duration of its segments.
type sourceWithTarget struct{ *TestPattern }

func (s sourceWithTarget) ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error) {
	segment, ok, err := s.TestPattern.ReadSegment(ctx)
	if ok {
		segment.Renditions[0].TargetDuration = 2 * testChunkDuration
	}
	return segment, ok, err
}

func TestFirstPlaylistStatesTheTargetDurationOfTheEncoder(t *testing.T) {
	s := startSwarm(t)
	v := s.startViewer()
	s.startFeed(sourceWithTarget{newTestPattern(2)})
	if playlist := string(v.fetchResource(hls.PlaylistName)); !strings.Contains(playlist, "#EXT-X-TARGETDURATION:2\n") {
		t.Errorf("expected a target duration of 2 in:\n%s", playlist)
	}
}

func TestSlowViewerIsToldWhyItMissesSegments(t *testing.T) {
	s := startSwarm(t)
	v := s.startViewer()
	v.SetUploadLimit(testRate / 2)
	s.startFeed(newTestPattern(60))
	s.waitUntil("a segment has played", func() bool { return v.Status().Live.State == viewer.StatePlaying })
	v.dropsReceipts.Store(true)
	s.waitUntil("the viewer is told", func() bool { return v.Status().Live.State == viewer.StateTooSlow })
	if message := v.Status().Live.Message; !strings.Contains(message, "needs 1.0 Mbit/s") {
		t.Errorf("message %q does not state the required rate", message)
	}
}

func TestBitrateBeyondTheBudgetIsRefused(t *testing.T) {
	s := startSwarm(t)
	pattern := &TestPattern{SegmentCount: 9, SegmentDuration: testChunkDuration, Rates: []int64{4 * testRate}}
	for name, rate := range map[string]int64{"stated": 4 * testRate, "measured": testRate} {
		config := s.newFeedConfig(pattern)
		config.Rates, config.Budget = []int64{rate}, 5*testRate
		if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "needs a budget of") {
			t.Errorf("%s bitrate: error %v, expected one that states the required budget", name, err)
		}
	}
}

func TestWallClockStepNeverReusesASequenceNumber(t *testing.T) {
	directory, now := t.TempDir(), time.Date(2027, 1, 1, 20, 0, 0, 0, time.UTC)
	nextSequence := requireValue(loadHistory(host.Host{}, directory)).chooseEpoch(now) + 10
	if err := (feedHistory{}).saveWithStream(host.Host{}, directory, newTestStream(nextSequence-5)); err != nil {
		t.Fatal(err)
	}
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		if epoch := requireValue(loadHistory(host.Host{}, directory)).chooseEpoch(now.Add(step)); epoch < nextSequence {
			t.Errorf("after a step of %v the epoch is %d, expected at least %d", step, epoch, nextSequence)
		}
	}
}

func TestUplinkTestNeedsNoStream(t *testing.T) {
	v := startSwarm(t).startViewer()
	response, err := http.Post(v.Status().Live.PlayerURL+"uplink-test", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if result := string(requireValue(io.ReadAll(response.Body))); !strings.Contains(result, "is enough for a stream of") {
		t.Errorf("result %q, expected a rate", result)
	}
}
