package hls

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const servedSegmentCount = 12

// timedServer is an http.RoundTripper for an encoder that writes a segment every 4 s.
type timedServer struct {
	start time.Time
	// selectVersion returns the encoder's run, and the number of its segments that a
	// playlist lists once writtenCount segments exist.
	selectVersion       func(writtenCount int) (run string, listedCount int)
	reloadTimes         []time.Duration
	segmentRequestCount int
	run                 string
}

func (s *timedServer) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if name := request.URL.Path[1:]; name != "live.m3u8" {
		s.segmentRequestCount++
		fmt.Fprint(recorder, s.run, name)
	} else {
		s.reloadTimes = append(s.reloadTimes, time.Since(s.start))
		writtenCount := min(servedSegmentCount, int(time.Since(s.start)/(4*time.Second)))
		var listedCount int
		s.run, listedCount = s.selectVersion(writtenCount)
		fmt.Fprint(recorder, playlistHeader)
		for index := range listedCount {
			fmt.Fprintf(recorder, "#EXTINF:4,\n%d\n", index)
		}
		if writtenCount == servedSegmentCount {
			fmt.Fprint(recorder, "#EXT-X-ENDLIST\n")
		}
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

// checkSegments expects a dash for each segment that is reported as lost.
func (s *timedServer) checkSegments(t *testing.T, expected string) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		e := &testEncoder{T: t}
		s.start = time.Now()
		source, err := parseLocation("http://encoder.test/live.m3u8")
		if err == nil {
			e.ingest, err = openIngest(t.Context(), e.newConfig(""), newFetcher(source, s))
		}
		var contents []string
		for ok := true; ok && err == nil; {
			var segment mediaRead
			if segment, ok, err = e.readMedia(t.Context()); ok {
				contents = append(contents, strings.Repeat("- ", segment.SkippedCount)+string(segment.Renditions[0].Media))
			}
		}
		if actual := strings.Join(contents, " "); actual != expected || err != nil {
			t.Errorf("read %q with error %v, expected %q", actual, err, expected)
		}
	})
}

func TestStalePlaylistRepeatsNoSegment(t *testing.T) {
	for name, listedCounts := range map[string][]int{
		"previous version": {4}, "first version": {1}, "two caches": {2, 3}, "alternating": {3, 6, 4, 7, 5}, "frozen": {2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			server := timedServer{selectVersion: func(writtenCount int) (run string, listedCount int) {
				if writtenCount < 6 || len(listedCounts) == 0 {
					return "", writtenCount
				}
				listedCount, listedCounts = listedCounts[0], listedCounts[1:]
				return "", listedCount
			}}
			expected := "0 1 2 3 4 5 6 7 8 9 10 11"
			if name == "frozen" {
				expected = "0 1 2 3 4 - - - 8 9 10 11"
			}
			server.checkSegments(t, expected)
		})
	}
}

func TestEncoderRestartIsFollowedOverHTTP(t *testing.T) {
	server := timedServer{selectVersion: func(writtenCount int) (run string, listedCount int) {
		if writtenCount <= 8 {
			return "a", writtenCount
		}
		return "b", writtenCount - 8
	}}
	server.checkSegments(t, "a0 a1 a2 a3 a4 a5 a6 a7 b0 b1 b2 b3")
}

func TestURLIsReloadedOncePerSegment(t *testing.T) {
	server := timedServer{selectVersion: func(writtenCount int) (string, int) { return "", writtenCount }}
	server.checkSegments(t, "0 1 2 3 4 5 6 7 8 9 10 11")
	if server.segmentRequestCount != servedSegmentCount {
		t.Errorf("%d segment requests, expected %d", server.segmentRequestCount, servedSegmentCount)
	}
	for index, reloadTime := range server.reloadTimes[1:] {
		previous, expected := server.reloadTimes[index], 4*time.Second
		if previous < 4*time.Second {
			expected /= 2 // The playlist had not changed.
		}
		if reloadTime-previous < expected {
			t.Errorf("reloads at %v and %v, expected at least %v between them", previous, reloadTime, expected)
		}
	}
}
