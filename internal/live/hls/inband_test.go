package hls

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const vlcUserAgent = "VLC/3.0.21 LibVLC/3.0.21"

func runFFmpeg(tb testing.TB, input []byte, arguments ...string) []byte {
	tb.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		tb.Skip("needs ffmpeg")
	}
	command := exec.CommandContext(tb.Context(), "ffmpeg", append([]string{"-v", "error"}, arguments...)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), tb.Output()
	output, err := command.Output()
	if err != nil {
		tb.Fatal(err)
	}
	return output
}

// encodeRendition returns three fMP4 segments of one second.
func encodeRendition(tb testing.TB, options string) (segments []Segment) {
	tb.Helper()
	directory := tb.TempDir()
	runFFmpeg(tb, nil, append(strings.Fields("-f lavfi -i testsrc2=rate=10 -f lavfi -i sine -t 3 -c:v libx264 -pix_fmt yuv420p -g 10 -sc_threshold 0 -c:a aac "+
		options+" -f hls -hls_time 1 -hls_segment_type fmp4"), filepath.Join(directory, "s.m3u8"))...)
	readFile := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			tb.Fatal(err)
		}
		return data
	}
	for index := range 3 {
		segments = append(segments, Segment{InitSection: readFile("init.mp4"), Media: readFile(fmt.Sprintf("s%d.m4s", index)), Duration: time.Second})
	}
	return segments
}

func hashFrames(t *testing.T, stream string, file []byte) []string {
	t.Helper()
	return parseFrameHashes(runFFmpeg(t, file, strings.Fields("-i - -map 0:"+stream+" -autoscale 0 -f framemd5 -")...))
}

func parseFrameHashes(output []byte) []string {
	return regexp.MustCompile(`(?m)[0-9a-f]{32}$`).FindAllString(string(output[bytes.Index(output, []byte("#stream#")):]), -1)
}

func fetchAs(v *testViewer, userAgent, name string) []byte {
	request, response := httptest.NewRequest(http.MethodGet, "http://127.0.0.1/"+name, nil), httptest.NewRecorder()
	request.Header.Set("User-Agent", userAgent)
	NewPlayer(v.Window, v).ServeHTTP(response, request)
	if response.Code == http.StatusFound {
		return fetchAs(v, userAgent, path.Join(path.Dir(name), response.Header().Get("Location")))
	}
	return response.Body.Bytes()
}

func TestSegmentsForVLCDecodeWithTheInitSectionOfAnotherRendition(t *testing.T) {
	high, low := encodeRendition(t, "-s 128x72"), encodeRendition(t, "-s 64x36")
	v, file := newTestViewer(), high[0].InitSection
	var expected []string
	for index, segment := range []Segment{high[0], low[1], high[2]} {
		v.Add(uint64(index+1), segment, 0)
		file = slices.Concat(file, bytes.TrimPrefix(fetchAs(v, vlcUserAgent, fmt.Sprintf("segments/%d.m4s", index+1)), segment.InitSection))
		expected = append(expected, hashFrames(t, "v", slices.Concat(segment.InitSection, segment.Media))...)
	}
	if actual := hashFrames(t, "v", file); len(actual) != 30 || !slices.Equal(actual, expected) {
		t.Errorf("video frames %v, expected these 30: %v", actual, expected)
	}
	expected = hashFrames(t, "a", slices.Concat(high[0].InitSection, high[0].Media, high[1].Media, high[2].Media))
	if actual := hashFrames(t, "a", file); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("audio frames %v, expected %v", actual, expected)
	}
}

func TestOnlyVLCChangesRenditionWithoutADiscontinuity(t *testing.T) {
	high, low, stereo := encodeRendition(t, "-s 128x72")[1], encodeRendition(t, "-s 64x36 -b:a 32k")[1], encodeRendition(t, "-s 64x36 -ac 2")[1]
	for _, test := range []struct {
		userAgent string
		other     Segment
		step      uint64
		expected  string
	}{{vlcUserAgent, low, 1, "0 0"}, {"Lavf/59", low, 1, "3 6"}, {vlcUserAgent, stereo, 1, "3 6"}, {vlcUserAgent, low, 2, "3 6"}} {
		v := newTestViewer()
		for index := range uint64(10) {
			v.Add(1+index*test.step, []Segment{high, test.other}[index%2], time.Duration(v.now.Add(int64(time.Second))))
		}
		text := fetchAs(v, test.userAgent, PlaylistName)
		sequence := regexp.MustCompile(`DISCONTINUITY-SEQUENCE:(\d+)`).FindSubmatch(text)[1]
		if actual := fmt.Sprintf("%s %d", sequence, bytes.Count(text, []byte("DISCONTINUITY\n"))); actual != test.expected {
			t.Errorf("%s, step %d: discontinuity sequence and tag count %s, expected %s", test.userAgent, test.step, actual, test.expected)
		}
	}
}

func TestFFmpegDecodesEveryFrameAfterTheDecodeTimeGoesBack(t *testing.T) {
	segments, v := encodeRendition(t, "-s 64x36"), newTestViewer()
	for index, segment := range slices.Concat(segments, segments[:2], segments[1:]) {
		segment.IsDiscontinuity = index == 3 || index == 5
		v.Add(uint64(index+1), segment, 0)
	}
	v.End()
	output := runFFmpeg(t, nil, strings.Fields("-i "+startPlayer(t, NewPlayer(v.Window, v))+PlaylistName+" -map 0:v -fps_mode passthrough -f framecrc -")...)
	if count := bytes.Count(output, []byte("\n0,")); count != 70 {
		t.Errorf("decoded %d frames, expected 70", count)
	}
}

func TestFFmpegDecodesEveryFrameAfterThePictureSizeChanges(t *testing.T) {
	const hevcOptions = "-c:v libx265 -x265-params log-level=error:open-gop=0:pools=none:frame-threads=1"
	for _, codec := range []string{"-c:v libx264", hevcOptions, hevcOptions + " -tag:v hvc1"} {
		high, low, v := encodeRendition(t, codec+" -s 128x72"), encodeRendition(t, codec+" -s 96x64"), newTestViewer()
		low[0].IsDiscontinuity = true // An encoder's restart follows two changes of rendition.
		var expected []string
		for index, segment := range []Segment{high[0], low[1], high[2], low[0]} {
			v.Add(uint64(index+1), segment, 0)
			expected = append(expected, hashFrames(t, "v", slices.Concat(segment.InitSection, segment.Media))...)
		}
		v.End()
		output := runFFmpeg(t, nil, strings.Fields("-i "+startPlayer(t, NewPlayer(v.Window, v))+PlaylistName+" -map 0:v -fps_mode passthrough -autoscale 0 -f framemd5 -")...)
		if actual := parseFrameHashes(output); len(actual) != 40 || !slices.Equal(actual, expected) {
			t.Errorf("%s: video frames %v, expected these 40: %v", codec, actual, expected)
		}
	}
}

func FuzzParameterSetsNeverModifyTheSegment(f *testing.F) {
	seed := encodeRendition(f, "-s 16x16 -b:a 8k")[0]
	f.Add(seed.InitSection, seed.Media)
	f.Fuzz(func(t *testing.T, initSection, media []byte) {
		segment := Segment{InitSection: initSection, Media: slices.Clone(media)}
		segment.describeDemuxing()
		segment.shiftDecodeTimes(1 + segment.readDecodeTime())
		if result := segment.insertParameterSets(); result != nil && len(result) <= len(media) || !bytes.Equal(segment.Media, media) {
			t.Errorf("%d bytes became %d, or the original changed", len(media), len(result))
		}
	})
}

func TestFFmpegMustBeReopenedAfterAChangeOfTheAudioFormat(t *testing.T) {
	const userAgent = "Lavf/59.27.100"
	first := encodeRendition(t, "-s 64x36 -ar 48000")[0]
	for options, isRefused := range map[string]bool{"-s 128x72 -ar 48000 -b:a 32k": false, "-s 64x36 -ar 44100": true, "-s 64x36 -ar 48000 -ac 2": true} {
		v := newTestViewer()
		v.Add(1, first, 0)
		v.Add(2, encodeRendition(t, options)[1], 0)
		reloaded := string(fetchAs(v, userAgent, PlaylistName+"?"+containerParameter+"="+first.getContainerName()))
		if strings.Contains(reloaded, "open it again") != isRefused {
			t.Errorf("%s: isRefused is %t, but the reload returned %q", options, isRefused, reloaded)
		}
		reopened := string(fetchAs(v, userAgent, PlaylistName))
		if strings.Contains(reopened, "segments/1.m4s") == isRefused || !strings.Contains(reopened, "segments/2.m4s") {
			t.Errorf("%s: isRefused is %t, but a new player gets %q", options, isRefused, reopened)
		}
	}
}
