package hls

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func (v *testViewer) checkListedCount(t *testing.T, mustBeBuffered bool, expected int) {
	t.Helper()
	if text, _ := v.formatPlaylist(0, 0, mustBeBuffered, false); strings.Count(text, "#EXTINF") != expected {
		t.Errorf("expected %d segments in:\n%s", expected, text)
	}
}

func TestBufferedPlaylistWaitsForSixSegmentsOrTheEnd(t *testing.T) {
	v := newTestViewer()
	for index, expected := range []int{0, 0, 0, 0, 0, 6} {
		v.releaseSegment(100+uint64(index), Segment{})
		v.checkListedCount(t, true, expected)
		v.checkListedCount(t, false, index+1)
	}
	v.releaseSegment(200, Segment{})
	v.checkListedCount(t, true, 0)
	v.End()
	v.checkListedCount(t, true, 1)
}

func TestPlaylistNeverShrinksBelowSixTargetDurations(t *testing.T) {
	v := newTestViewer()
	for _, number := range []uint64{97, 98, 99, 100, 101, 102, 103, 107} {
		v.releaseSegment(number, Segment{})
	}
	for range listedDurations + 1 {
		v.checkListedCount(t, false, 6)
		if _, isFound := v.takeSegment(99); !isFound {
			t.Error("segment 99 is listed but not available")
		}
		v.now.Add(int64(4 * time.Second))
	}
	v.checkListedCount(t, false, 0)
	v.releaseSegment(112, Segment{})
	v.checkListedCount(t, false, 1)
}

// RFC 8216, 6.2.2: a removed segment stays available for its duration plus that of the longest playlist that listed it.
func TestRemovedSegmentStaysAvailableForThePlaylistDuration(t *testing.T) {
	const duration, segmentCount = 4 * time.Second, 20
	for _, lead := range []time.Duration{0, 3 * time.Second, 11 * time.Second} { // from the release to the deadline
		v := newTestViewer()
		var listedAt, longest [segmentCount]time.Duration
		for now := time.Duration(0); now < 3*segmentCount*duration; now += time.Second {
			v.now.Store(int64(now))
			if index := now / duration; now%duration == 0 && index < segmentCount {
				v.Add(100+uint64(index), Segment{Duration: duration}, now+lead)
			}
			listed := v.selectListedLocked()
			for _, entry := range listed {
				listedAt[entry.number-100], longest[entry.number-100] = now, max(longest[entry.number-100], sumDurations(listed))
			}
			for index := range min(segmentCount, now/duration+1) {
				_, isAvailable := v.takeSegment(100 + uint64(index))
				if excess := now - listedAt[index] - duration - longest[index]; excess <= 0 && !isAvailable || excess > longest[index] && isAvailable {
					t.Fatalf("lead %v: segment %d is available: %t, %v after its removal from a playlist of %v", lead, index, isAvailable, now-listedAt[index], longest[index])
				}
			}
		}
	}
}

func TestFFmpegFetchesSegmentsThatLeftThePlaylistWhileItWasBusy(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("needs ffmpeg")
	}
	v, clip := newTestViewer(), Segment{Media: []byte(readClip(t, "sound.mpegts")), Duration: 4 * time.Second}
	releaseClips := func(first, count uint64) {
		for number := first; number < first+count; number++ {
			v.Add(number, clip, time.Duration(v.now.Add(int64(clip.Duration))))
		}
	}
	releaseClips(100, minSegmentCount)
	delayFirstFetch := sync.OnceFunc(func() { releaseClips(100+minSegmentCount, 7); v.End() }) // Segment 100 is removed 24 s earlier.
	player := NewPlayer(v.Window, v)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/segments/") {
			delayFirstFetch()
		}
		player.ServeHTTP(response, request)
	}))
	defer server.Close()
	output, err := exec.CommandContext(t.Context(), "ffmpeg", "-v", "warning", "-nostdin", "-live_start_index", "0", "-i", server.URL+"/"+PlaylistName, "-f", "null", "-").CombinedOutput()
	if err != nil || strings.Contains(string(output), "404 Not Found") { // The addresses in its log can contain the number.
		t.Errorf("ffmpeg: %v\n%s", err, output)
	}
}

func TestBufferedPlaylistAnswersForSegmentsAboveTheTargetDuration(t *testing.T) {
	const duration = 2400 * time.Millisecond
	v := newTestViewer()
	for number := range uint64(20) {
		v.now.Add(int64(duration))
		v.Add(100+number, Segment{Duration: duration}, time.Duration(v.now.Load()))
	}
	v.checkListedCount(t, true, minSegmentCount)
}

func TestChangeOfFormatStartsANewPlaylist(t *testing.T) {
	v := newTestViewer()
	for index, segment := range []Segment{
		{InitSection: []byte(readClip(t, "sound.mp4"))}, {Media: []byte(readClip(t, "sound.mpegts"))}, {Media: []byte(readClip(t, "silent.mpegts"))},
	} {
		first := 100 + 2*uint64(index)
		v.Add(first, segment, 0)
		v.Add(first+1, segment, 0)
		v.checkListedCount(t, false, 2)
		if actual := v.last.formatID; actual != first {
			t.Errorf("format ID %d, expected %d", actual, first)
		}
	}
}

func TestReloadWaitsOnlyForAnImminentSegment(t *testing.T) {
	const second = time.Second
	for _, test := range []struct{ reloadAt, nextAt, expected time.Duration }{
		{second, 4 * second, second}, {3 * second, 4 * second, 3 * second}, {7 * second / 2, 4 * second, 4 * second}, {4 * second, 9 * second, 4*second + maxReloadDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			window := NewWindow(func() time.Duration { return time.Since(start) })
			window.Add(100, Segment{Duration: 4 * second}, time.Hour)
			defer time.AfterFunc(test.nextAt, func() { window.Add(101, Segment{}, time.Hour) }).Stop()
			time.Sleep(test.reloadAt)
			window.waitForImminentSegment(t.Context())
			if actual := time.Since(start); actual != test.expected {
				t.Errorf("%+v: the reload returned at %v", test, actual)
			}
		})
	}
}
