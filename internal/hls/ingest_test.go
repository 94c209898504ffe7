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
	"strings"
	"testing"
	"time"
)

const playlistHeader = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n"

// testEncoder writes segments and a playlist of the last three, as ffmpeg does.
type testEncoder struct {
	*testing.T
	directory    string
	segmentCount int
	ingest       *Ingest
}

func (e *testEncoder) writeFile(name, text string) {
	if err := os.WriteFile(filepath.Join(e.directory, name), []byte(text), 0o600); err != nil {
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

func (e *testEncoder) openIngest(source string) {
	var err error
	if e.ingest, err = OpenIngest(e.Context(), source, slog.New(slog.DiscardHandler)); err != nil {
		e.Fatal(err)
	}
}

func (e *testEncoder) readSegment() (Segment, bool, error) {
	ctx, cancel := context.WithTimeout(e.Context(), 20*time.Second)
	defer cancel()
	return e.ingest.ReadSegment(ctx)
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
		"#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n":               "variants",
		"#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXTINF:4,\n0.ts\n": "encrypted",
		"#EXTINF:4,\n#EXT-X-BYTERANGE:10@0\n0.ts\n":               "byte range",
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

func TestErrorOmitsThePasswordOfTheURL(t *testing.T) {
	encoder := &testEncoder{T: t, directory: t.TempDir()}
	server := httptest.NewServer(http.FileServer(http.Dir(encoder.directory)))
	defer server.Close()
	encoder.writeFile("live.m3u8", playlistHeader+"#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n")
	source := strings.Replace(server.URL, "//", "//encoder:secret@", 1) + "/live.m3u8"
	if _, err := OpenIngest(t.Context(), source, slog.New(slog.DiscardHandler)); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("error %v, expected one without the password", err)
	}
}

func FuzzParsePlaylist(f *testing.F) {
	f.Add([]byte(playlistHeader + "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-DISCONTINUITY\n#EXTINF:4.0,\n0.m4s\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if media, err := parsePlaylist(text); err == nil {
			for _, segment := range media.Segments {
				if segment.Duration <= 0 || segment.URI == "" {
					t.Errorf("accepted segment %+v", segment)
				}
			}
		}
	})
}
