package filmindex

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"
)

// Each film has 20 s from ffmpeg, with noise in the first 5 s. The offsets are those of the video packet at 5 s, from ffprobe.
var fiveSecondOffsets = map[string]int64{"index-last.mp4": 14494, "index-first.mp4": 16523, "film.mkv": 15728}

func readFilm(t testing.TB, name string) []byte {
	data, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func parseBytes(data []byte) (*Index, error) { return Parse(bytes.NewReader(data), int64(len(data))) }

func TestIndexFollowsAVariableBitrate(t *testing.T) {
	for name, offset := range fiveSecondOffsets {
		index, err := parseBytes(readFilm(t, name))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if actual := index.Duration().Round(time.Second); actual != 20*time.Second {
			t.Errorf("duration of %s: actual %v, expected 20s", name, actual)
		}
		instant := index.FindTime(offset)
		if instant < 4*time.Second || instant > 6*time.Second {
			t.Errorf("time of offset %d in %s: actual %v, expected about 5s", offset, name, instant)
		}
		if actual := index.FindOffset(instant); actual < offset-1 || actual > offset {
			t.Errorf("offset of %v in %s: actual %d, expected %d", instant, name, actual, offset)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	last, first, matroska := readFilm(t, "index-last.mp4"), readFilm(t, "index-first.mp4"), readFilm(t, "film.mkv")
	cuesOffset := bytes.LastIndex(matroska, ebml.ElementCues.Bytes())
	for expected, data := range map[string][]byte{
		"neither MP4 nor Matroska":    []byte("1\n00:00:01,000 --> 00:00:02,000"),
		"does not state its duration": readFilm(t, "fragmented.mp4"),
		"the MP4 box at offset":       last[:len(last)/2],
		"no MP4 index":                bytes.Replace(last, []byte("moov"), []byte("junk"), 1),
		"its index names offset":      first[:len(first)/2],
		"Matroska segment states":     matroska[:len(matroska)/2],
		"Matroska header":             matroska[:60],
		"Matroska cues":               append(bytes.Clone(matroska[:cuesOffset]), make([]byte, len(matroska)-cuesOffset)...),
	} {
		if _, err := parseBytes(data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("actual %v, expected an error with %q", err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for name := range fiveSecondOffsets {
		f.Add(readFilm(f, name))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		index, err := parseBytes(data)
		if err != nil {
			return
		}
		var previous time.Duration
		for offset := int64(0); offset < int64(len(data)); offset += 97 {
			instant := index.FindTime(offset)
			if instant < previous || instant > index.Duration() || index.FindOffset(instant) > int64(len(data)) {
				t.Fatalf("time of offset %d: actual %v, expected %v to %v", offset, instant, previous, index.Duration())
			}
			previous = instant
		}
	})
}
