package hls

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

// testViewer is a Window on a clock that the test sets.
type testViewer struct {
	*Window
	now, requestCount atomic.Int64
}

func newTestViewer() *testViewer {
	v := &testViewer{}
	v.Window = NewWindow(func() time.Duration { return time.Duration(v.now.Load()) })
	return v
}

func (*testViewer) RecountAsMissed(uint64) {}

func (v *testViewer) KeepWatching() { v.requestCount.Add(1) }

func (*testViewer) DescribeStatus() any { return "status" }

func (*testViewer) TestUplink(context.Context) string { return "" }

func (*testViewer) SetReservation(bool) error { return nil }

// releaseSegment advances the clock to the deadline of segment number and adds it.
func (v *testViewer) releaseSegment(number uint64, segment Segment) {
	segment.Media, segment.Duration = fmt.Append(nil, "media ", number), 4*time.Second
	v.now.Store(int64(number) * int64(segment.Duration))
	v.Add(number, segment, time.Duration(v.now.Load()))
}

func startPlayer(t *testing.T, player *Player) (url string) {
	server := httptest.NewServer(player)
	t.Cleanup(server.Close)
	return server.URL + "/"
}

func checkResponse(t *testing.T, url, host string, expectedStatus int, expectedText string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	request.Host, request.Close = host, true
	response, err := (&http.Client{Timeout: playlistTimeout / 2}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
		t.Errorf("GET %s: %d %q, expected %d with %q", url, response.StatusCode, body, expectedStatus, expectedText)
	}
}

// A player that reloads the playlist and one that joins later must give each segment
// the same two sequence numbers, also after a discontinuity has left the window.
func TestSequenceNumbersAreStableAsTheWindowSlides(t *testing.T) {
	v, expected := newTestViewer(), map[string][2]int{}
	mediaSequence, discontinuitySequence := 100, 0
	for number := uint64(100); number < 120; number++ {
		if number == 103 || number == 106 {
			discontinuitySequence++
		}
		if number == 103 {
			continue // missed
		}
		v.releaseSegment(number, Segment{IsDiscontinuity: number == 106})
		expected[fmt.Sprintf("segments/%d.ts", number)] = [2]int{mediaSequence, discontinuitySequence}
		mediaSequence++

		text, _ := v.formatPlaylist(0, 0, false, false)
		var parsed playlist.Media
		if err := parsed.Unmarshal([]byte(text)); err != nil || len(parsed.Segments) > minSegmentCount {
			t.Fatalf("invalid or overlong playlist: %v\n%s", err, text)
		}
		for index, segment := range parsed.Segments {
			if segment.Discontinuity {
				*parsed.DiscontinuitySequence++
			}
			if actual := [2]int{parsed.MediaSequence + index, *parsed.DiscontinuitySequence}; actual != expected[segment.URI] {
				t.Fatalf("%s has sequences %v, expected %v, in:\n%s", segment.URI, actual, expected[segment.URI], text)
			}
		}
	}
}

func TestServerChecksTheClockAtEachRequest(t *testing.T) {
	v := newTestViewer()
	url := startPlayer(t, NewPlayer(v.Window, v))
	v.releaseSegment(100, Segment{InitSection: []byte("first")})
	v.releaseSegment(101, Segment{InitSection: []byte("second")})
	checkResponse(t, url+PlaylistName, "", http.StatusOK, "#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"init/1.mp4\"")
	checkResponse(t, url+"init/1.mp4", "", http.StatusOK, "second")
	checkResponse(t, url+"segments/101.m4s", "", http.StatusOK, "secondmedia 101")

	v.now.Add(int64(10 * time.Minute)) // suspend
	checkResponse(t, url+"segments/101.m4s", "", http.StatusNotFound, "")
	if text, _ := v.formatPlaylist(0, 0, false, false); text != "" {
		t.Errorf("stale segments are listed:\n%s", text)
	}
}

func TestPlaylistOfThePageStartsAtItsSegmentAndEndsWithTheFormat(t *testing.T) {
	v := newTestViewer()
	url := startPlayer(t, NewPlayer(v.Window, v)) + PlaylistName + "?from=101"
	checkResponse(t, url, "", http.StatusGone, "")
	v.releaseSegment(100, Segment{})
	v.releaseSegment(101, Segment{})
	checkResponse(t, url, "", http.StatusOK, "#EXT-X-MEDIA-SEQUENCE:101\n")
	v.releaseSegment(102, Segment{InitSection: []byte(readClip(t, "sound.mp4"))})
	checkResponse(t, url, "", http.StatusGone, "")
}

func TestOtherPagesCannotStartTheStream(t *testing.T) {
	v := newTestViewer()
	url := startPlayer(t, NewPlayer(v.Window, v))
	checkResponse(t, url+"status.json", "rebound.example", http.StatusForbidden, "")
	checkResponse(t, url+"status.json", "", http.StatusOK, "status")
	if count := v.requestCount.Load(); count != 1 {
		t.Errorf("%d requests reached the viewer, expected 1", count)
	}
}

func TestCloseEndsWaitingAndLaterRequests(t *testing.T) {
	v := newTestViewer()
	player := NewPlayer(v.Window, v)
	url := startPlayer(t, player)
	go func() {
		for v.requestCount.Load() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		player.Close(context.Canceled)
	}()
	checkResponse(t, url+PlaylistName, "", http.StatusServiceUnavailable, "no live segment")
	checkResponse(t, url+"status.json", "", http.StatusServiceUnavailable, "stopped")
}

func requestPath(player *Player, path string) string {
	response := httptest.NewRecorder()
	player.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://localhost/"+path, nil))
	return response.Body.String()
}

func TestCloseWaitsUntilAnOpenPageHasTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, start, bodies := newTestViewer(), time.Now(), make(chan string, 1)
		player := NewPlayer(v.Window, v)
		requestPath(player, statusName)
		time.AfterFunc(time.Second, func() { bodies <- requestPath(player, statusName) })
		player.Close(errors.New("revoked"))
		if elapsed, body := time.Since(start), <-bodies; elapsed != time.Second || !strings.Contains(body, "revoked") {
			t.Errorf("Close took %v and the page got %q, expected 1s and the cause", elapsed, body)
		}
	})
}

func TestBlockingReloadReturnsWithTheNextSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, start := newTestViewer(), time.Now()
		v.releaseSegment(100, Segment{})
		time.AfterFunc(time.Second, func() { v.releaseSegment(101, Segment{}) })
		if body := requestPath(NewPlayer(v.Window, v), PlaylistName+"?_HLS_msn=101"); time.Since(start) != time.Second || !strings.Contains(body, "101.ts") {
			t.Errorf("after %v, expected segment 101 after 1s in:\n%s", time.Since(start), body)
		}
	})
}

func TestFFmpegStopsAtAChangeOfContainerAndCanBeReopened(t *testing.T) {
	fragments, v := encodeRendition(t, "-s 64x36"), newTestViewer()
	transportStream := runFFmpeg(t, slices.Concat(fragments[1].InitSection, fragments[1].Media), strings.Fields("-i - -c copy -f mpegts -")...)
	v.Add(1, fragments[0], 0)
	player, changeContainer := NewPlayer(v.Window, v), sync.OnceFunc(func() {
		v.Add(2, Segment{Media: transportStream, Duration: time.Second}, 0)
		v.End()
	})
	var isFetched atomic.Bool
	server := httptest.NewServer(http.StripPrefix("/prefix", http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/segments/1.m4s":
			changeContainer()
		case "/segments/2.ts":
			isFetched.Store(true)
		}
		player.ServeHTTP(response, request)
	})))
	defer server.Close()
	for _, isReopened := range []bool{false, true} {
		output := runFFmpeg(t, nil, strings.Fields("-i "+server.URL+"/prefix/"+PlaylistName+" -map 0:v -fps_mode passthrough -f framemd5 -")...)
		if count := len(parseFrameHashes(output)); count != 10 || isFetched.Load() != isReopened {
			t.Errorf("isReopened %v: decoded %d frames, expected 10; fetched the MPEG-TS segment: %v", isReopened, count, isFetched.Load())
		}
	}
}

func TestFFmpegIsRefusedEachTrackAfterAChangeOfContainer(t *testing.T) {
	const userAgent = "Lavf/59.27.100"
	v := newTestViewer()
	segment := Segment{Media: []byte("video"), Duration: time.Second, Tracks: []Track{{Media: []byte("audio"), Duration: time.Second}}}
	v.Add(1, segment, 0)
	checkPlaylists := func(multivariantPlaylist []byte, expected string) {
		t.Helper()
		names := regexp.MustCompile(`tracks/[^"\n]+`).FindAllString(string(multivariantPlaylist), -1)
		if len(names) != 2 {
			t.Fatalf("expected 2 media playlists in %q", multivariantPlaylist)
		}
		for _, name := range names {
			if body := string(fetchAs(v, userAgent, name)); !strings.Contains(body, expected) {
				t.Errorf("%s returned %q, expected %q in it", name, body, expected)
			}
		}
	}
	opened := fetchAs(v, userAgent, PlaylistName)
	segment.InitSection, segment.Tracks = []byte("init"), []Track{{InitSection: []byte("init"), Media: []byte("audio"), Duration: time.Second}}
	v.Add(2, segment, 0)
	checkPlaylists(opened, "has changed its container")
	checkPlaylists(fetchAs(v, userAgent, PlaylistName), "segments/2.m4s")
}
