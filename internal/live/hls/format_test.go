package hls

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// readClip returns a clip made with the command below, where CONTAINER is "-f mpegts" or
// "-movflags empty_moov+frag_keyframe", and a silent one has -an.
//
//	ffmpeg -f lavfi -i color=s=16x16:r=10 -f lavfi -i anullsrc -t 0.1 -c:v libx264 -c:a aac \
//	  -bsf:v filter_units=remove_types=6 -bitexact CONTAINER NAME
func readClip(tb testing.TB, name string) string {
	tb.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		tb.Fatal(err)
	}
	return string(data)
}

func TestVideoWithoutAudioIsRefused(t *testing.T) {
	for name, expected := range map[string]error{"sound.mpegts": nil, "sound.mp4": nil, "silent.mpegts": errNoAudio, "silent.mp4": errNoAudio} {
		for _, allowSilent := range []bool{false, true} {
			runEncoder(t, func(e *testEncoder) {
				e.ingest.config.AllowSilent = allowSilent
				if allowSilent {
					expected = nil
				}
				mapTag := map[string]string{".mp4": "#EXT-X-MAP:URI=\"clip\"\n"}[filepath.Ext(name)]
				e.writeFile("clip", readClip(e, name))
				e.writeFile("video.m3u8", playlistHeader+mapTag+"#EXTINF:4,\nclip\n")
				e.writeFile("index.m3u8", "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\"\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nvideo.m3u8\n")
				if _, _, err := e.readSegment(); !errors.Is(err, expected) {
					e.Errorf("%s with AllowSilent %v: error %v, expected %v", name, allowSilent, err, expected)
				}
			})
		}
	}
}

func TestLossOfAudioDuringABroadcastIsAWarning(t *testing.T) {
	runEncoder(t, func(e *testEncoder) {
		for _, name := range []string{"sound.mpegts", "silent.mpegts"} {
			e.addSegment(readClip(e, name), "")
			e.checkSegment(readClip(e, name), false)
		}
		e.checkWarning("no audio track")
	})
}

func FuzzDetectFormat(f *testing.F) {
	f.Add([]byte{}, []byte(readClip(f, "sound.mpegts")))
	f.Add([]byte(readClip(f, "sound.mp4")), []byte{})
	f.Fuzz(func(t *testing.T, initSection, media []byte) {
		segment := Segment{InitSection: initSection, Media: media}
		if detected := segment.detectFormat(); segment.isMedia() && detected.isFragmentedMP4 != (len(initSection) > 0) {
			t.Errorf("detected %+v with an initialization section of %d bytes", detected, len(initSection))
		}
	})
}
