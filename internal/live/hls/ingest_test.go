package hls

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const playlistHeader = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n"

// testEncoder writes segments and a playlist of the last three, as ffmpeg does.
type testEncoder struct {
	*testing.T
	lastRead     *SourceSegment
	directory    string
	segmentCount int
	ingest       *Ingest
	log          lockedBuffer
}

func (e *testEncoder) writeFile(name, text string) {
	path := filepath.Join(e.directory, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
		e.Fatal(err)
	}
}

func (e *testEncoder) addSegment(media, trailer string) {
	e.writeFile(fmt.Sprint(e.segmentCount, ".ts"), media)
	e.segmentCount++
	first := max(0, e.segmentCount-3)
	text := fmt.Appendf(nil, "\ufeff%s#EXT-X-MEDIA-SEQUENCE:%d\n", playlistHeader, first)
	for index := first; index < e.segmentCount; index++ {
		text = fmt.Appendf(text, "#EXTINF:4.0,\r\n%d.ts\r\n\r\n", index)
	}
	e.writeFile("live.m3u8", string(text)+trailer)
}

// lockedBuffer is a log that the timer of a stall warning may write to.
type lockedBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func (e *testEncoder) newConfig(source string) IngestConfig {
	return IngestConfig{Source: source, Rates: []int64{3e6 / 8}, SegmentDuration: 4 * time.Second, Logger: slog.New(slog.NewTextHandler(&e.log, nil))}
}

func (e *testEncoder) openIngest(source string) {
	var err error
	if e.ingest, err = OpenIngest(e.Context(), e.newConfig(source)); err != nil {
		e.Fatal(err)
	}
}

// runEncoder runs test on a fake clock, with an Ingest of an empty directory.
func runEncoder(t *testing.T, test func(*testEncoder)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		encoder := &testEncoder{T: t, directory: t.TempDir()}
		encoder.openIngest(encoder.directory)
		test(encoder)
	})
}

func (e *testEncoder) checkWarning(expected string) {
	e.Helper()
	if log := e.log.String(); !regexp.MustCompile("level=WARN.*" + expected).MatchString(log) {
		e.Errorf("no warning with %q in:\n%s", expected, log)
	}
}

func (e *testEncoder) readSegment() (Segment, bool, error) {
	ctx, cancel := context.WithTimeout(e.Context(), 20*time.Second)
	defer cancel()
	segment, ok, err := e.readMedia(ctx)
	return append(segment.Renditions, Segment{})[0], ok, err
}

// mediaRead is a segment with renditions, and the number of segments without that precede it.
type mediaRead struct {
	SourceSegment
	SkippedCount int
}

// readMedia returns the next segment that has renditions.
func (e *testEncoder) readMedia(ctx context.Context) (mediaRead, bool, error) {
	for skippedCount := 0; ; skippedCount++ {
		segment, ok, err := e.ingest.ReadSegment(ctx)
		if previous := e.lastRead; ok && previous != nil && previous.Run == segment.Run {
			skippedCount += int(segment.Sequence - previous.Sequence - 1)
		}
		if ok {
			e.lastRead = &segment
		}
		if !ok || len(segment.Renditions) > 0 {
			return mediaRead{segment, skippedCount}, ok, err
		}
	}
}

func (e *testEncoder) checkSegment(media string, isDiscontinuity bool) {
	e.Helper()
	segment, _, err := e.readSegment()
	if err != nil || string(segment.Media) != media || segment.IsDiscontinuity != isDiscontinuity {
		e.Fatalf("read %q, discontinuity %v, error %v; expected %q, %v", segment.Media, segment.IsDiscontinuity, err, media, isDiscontinuity)
	}
}

func TestEncoderRestartReusesFileNames(t *testing.T) {
	encoder := &testEncoder{T: t, directory: t.TempDir()}
	encoder.openIngest(encoder.directory)
	for run := range 2 {
		encoder.segmentCount = 0
		for index := range 10 - 8*run {
			media := fmt.Sprint("run ", run, " segment ", index)
			encoder.addSegment(media, "")
			encoder.checkSegment(media, run == 1 && index == 0)
		}
	}
	// This restart overtakes the old sequence number between two polls.
	encoder.segmentCount = 0
	for _, media := range []string{"a", "b", "c"} {
		encoder.addSegment(media, "")
	}
	encoder.checkSegment("a", true)
	encoder.checkSegment("b", false)
}

func TestIngestSkipsOldAndMissingSegmentsOverHTTP(t *testing.T) {
	t.Parallel()
	encoder := &testEncoder{T: t, directory: t.TempDir()}
	server := httptest.NewServer(http.FileServer(http.Dir(encoder.directory)))
	defer server.Close()
	encoder.addSegment("rehearsal", "#EXT-X-ENDLIST\n")
	encoder.openIngest(server.URL + "/live.m3u8")
	encoder.addSegment("first", "")
	encoder.checkSegment("first", false)

	encoder.addSegment("deleted", "")
	encoder.addSegment("last", "#EXT-X-ENDLIST\n")
	if err := os.Remove(filepath.Join(encoder.directory, "2.ts")); err != nil {
		t.Fatal(err)
	}
	encoder.checkSegment("last", true)
	if _, ok, err := encoder.readSegment(); ok || err != nil {
		t.Errorf("after EXT-X-ENDLIST: %v, %v; expected the end", ok, err)
	}
}

func TestUnsupportedPlaylistNamesTheCause(t *testing.T) {
	for body, cause := range map[string]string{
		"#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXTINF:4,\n0.ts\n": "encrypted",
		"#EXTINF:4,\n%2e%2e/0.ts\n":                               "outside the playlist's directory",
		"#EXTINF:4,\n/0.ts\n":                                     "outside the playlist's directory",
		"#EXTINF:4,\n../0.ts\n":                                   "outside the playlist's directory",
	} {
		encoder := &testEncoder{T: t, directory: t.TempDir()}
		encoder.openIngest(encoder.directory)
		encoder.writeFile("live.m3u8", playlistHeader+body)
		if _, _, err := encoder.readSegment(); !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), cause) {
			t.Errorf("playlist %q: error %v, expected one with %q", body, err, cause)
		}
	}
}

func TestOrdinaryPlaylistsAreFollowed(t *testing.T) {
	const variants = "#EXT-X-STREAM-INF:BANDWIDTH=400000\nlow.m3u8\n#EXT-X-STREAM-INF:CODECS=\"a,BANDWIDTH=1\",BANDWIDTH=3200000\n\nhigh/live.m3u8\n" +
		"#EXT-X-STREAM-INF:BANDWIDTH=8000000\nhighest.m3u8\n"
	for name, test := range map[string]struct{ body, expected string }{
		"largest media sequence": {"#EXT-X-MEDIA-SEQUENCE:18446744073709551615\n#EXTINF:4,\na.ts\n", "abc"},
		"zero duration":          {"#EXTINF:0.000,\na.ts\n#EXTINF:NaN,\na.ts\n#EXTINF:4\nb 1%.ts\n", "def"},
		"gap":                    {"#EXT-X-GAP\n#EXTINF:4,\na.ts\n#EXTINF:4,\nb 1%.ts\n", "def"},
		"invalid unused tags":    {"#EXT-X-VERSION:99\n#EXT-X-PROGRAM-DATE-TIME:now\n#EXT-X-KEY:METHOD=NONE\n#EXTINF: 4 ,a, b\n a.ts \n", "abc"},
		"escapes and query":      {"#EXTINF:4,\nb%201%25.ts?token=1\n", "def"},
		"byte ranges":            {"#EXTINF:4,\n#EXT-X-BYTERANGE:1@0\na.ts\n#EXTINF:4,\n#EXT-X-BYTERANGE:2\na.ts\n#EXTINF:4,\na.ts\n", "a bc abc"},
		"changing init section":  {"#EXT-X-MAP:URI=\"b 1%.ts\"\n#EXTINF:4,\na.ts\n#EXT-X-MAP:URI=\"b 1%.ts\",BYTERANGE=\"1@2\"\n#EXTINF:4,\na.ts\n", "defabc fabc"},
		"long history":           {strings.Repeat("#EXTINF:4,\na.ts\n", 900), "abc abc abc"},
		"one variant":            {"#EXT-X-STREAM-INF:BANDWIDTH=1\nhigh/live.m3u8\n", "high"},
		"audio-only variant": {"#EXT-X-STREAM-INF:BANDWIDTH=140800,CODECS=\"mp4a.40.2\"\naudio.m3u8\n" +
			"#EXT-X-STREAM-INF:BANDWIDTH=6740800,CODECS=\"mp4a.40.2,avc1.42c01e\"\nhigh/live.m3u8\n", "high"},
		"mean below the peak": {"#EXT-X-STREAM-INF:BANDWIDTH=5000000\nhighest.m3u8\n" +
			"#EXT-X-STREAM-INF:BANDWIDTH=6600000,AVERAGE-BANDWIDTH=2900000\nhigh/live.m3u8\n", "high"},
		"three variants": {variants, "high"},
	} {
		runEncoder(t, func(e *testEncoder) {
			e.writeFile("a.ts", "abc")
			e.writeFile("b 1%.ts", "def")
			e.writeFile("high/a.ts", "high")
			e.writeFile("high/live.m3u8", playlistHeader+"#EXTINF:4,\na.ts\n#EXT-X-ENDLIST")
			e.writeFile("live.m3u8", playlistHeader+test.body+"#EXT-X-ENDLIST")
			if actual, err := e.readToEnd(); actual != test.expected || err != nil {
				e.Errorf("%s: read %q with error %v, expected %q", name, actual, err, test.expected)
			}
		})
	}
}

// readToEnd returns the contents of the remaining segments, separated by spaces.
func (e *testEncoder) readToEnd() (string, error) {
	for contents := []string{}; ; {
		segment, ok, err := e.readSegment()
		if !ok {
			return strings.Join(contents, " "), err
		}
		contents = append(contents, string(segment.InitSection)+string(segment.Media))
	}
}

func TestDirectoryIsFollowedByThePlaylistThatAdvances(t *testing.T) {
	runEncoder(t, func(e *testEncoder) {
		setAge := func(name string, age time.Duration) {
			if err := os.Chtimes(filepath.Join(e.directory, name), time.Time{}, time.Now().Add(-age)); err != nil {
				e.Fatal(err)
			}
		}
		e.writeFile("other.ts", "other")
		e.writeFile("rehearsal.m3u8", playlistHeader+"#EXTINF:4,\nother.ts\n#EXT-X-ENDLIST")
		setAge("rehearsal.m3u8", time.Hour)
		e.addSegment("first", "")
		e.writeFile("._live.m3u8", "\x00\x05\x16\x07")
		setAge("live.m3u8", time.Minute)
		e.checkSegment("first", false)

		if err := os.Remove(filepath.Join(e.directory, "live.m3u8")); err != nil {
			e.Fatal(err)
		}
		if segment, _, err := e.readSegment(); !errors.Is(err, context.DeadlineExceeded) {
			e.Fatalf("read %q with error %v, expected a wait for the removed playlist", segment.Media, err)
		}
		e.addSegment("second", "")
		setAge("live.m3u8", time.Minute)
		e.checkSegment("second", false)

		e.addSegment("third", "")
		setAge("live.m3u8", time.Minute)
		e.writeFile("standby.m3u8", playlistHeader+"#EXTINF:4,\nother.ts\n")
		e.checkSegment("third", false)
		e.checkSegment("other", true)
		e.checkWarning("has delivered no segment")
	})
}

func TestFaultyPlaylistDoesNotEndARunningBroadcast(t *testing.T) {
	for text, expected := range map[string]string{
		"<html>": "#EXTM3U",
		playlistHeader + "#EXT-X-KEY:METHOD=AES-128\n#EXTINF:4,\n0.ts\n": "encrypted",
		playlistHeader: "has delivered no segment",
	} {
		runEncoder(t, func(e *testEncoder) {
			e.addSegment("first", "")
			e.checkSegment("first", false)
			e.writeFile("live.m3u8", text)
			if _, _, err := e.readSegment(); !errors.Is(err, context.DeadlineExceeded) {
				e.Errorf("playlist %q: error %v, expected a wait", text, err)
			}
			e.checkWarning(expected)
			e.addSegment("second", "")
			e.checkSegment("second", false)
		})
	}
}

func FuzzParsePlaylist(f *testing.F) {
	f.Add([]byte(playlistHeader + "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-DISCONTINUITY\n#EXTINF:4.0,\n#EXT-X-BYTERANGE:10@5\n0.m4s\n"))
	f.Add([]byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"a,b\"\nlow.m3u8\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := parsePlaylist(text); err == nil {
			for _, entry := range parsed.entries {
				if entry.duration < 0 || entry.duration > time.Hour || entry.media.uri == "" || entry.media.offset < 0 {
					t.Errorf("accepted entry %+v", entry)
				}
			}
		}
	})
}
