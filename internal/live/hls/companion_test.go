package hls

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

const multivariantSource = `#EXTM3U
#EXT-X-MEDIA:TYPE="AUDIO",GROUP-ID="a",NAME="Original",URI="audio.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="unused",NAME="Other",URI="other.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="English",URI="text.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=6600000,AUDIO="a",SUBTITLES="s"
high.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=900000,AUDIO="a",SUBTITLES="s"
low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=20000000,AUDIO="a",SUBTITLES="s"
highest.m3u8
`

func TestRenditionsCarryTheirAudioAndSubtitles(t *testing.T) {
	const complete = "low1+audio1+text1 high1+audio1+text1"
	for faulty, expected := range map[string]string{
		"":      "low0+audio0+text0 high0+audio0+text0",
		"high":  "low0+audio0+text0 ",
		"text":  "low0+audio0+" + emptySubtitles + " high0+audio0+" + emptySubtitles,
		"audio": complete,
		"low":   complete,
	} {
		runEncoder(t, func(e *testEncoder) {
			e.ingest.config.Rates = []int64{400e3 / 8, 3e6 / 8}
			e.writeFile("index.m3u8", multivariantSource)
			for _, name := range []string{"low", "high", "text", "audio"} {
				e.writeFile(name+".m3u8", fmt.Sprintf("%s#EXTINF:4,\n%[2]s0\n#EXTINF:4,\n%[2]s1\n", playlistHeader, name))
				e.writeFile(name+"1", name+"1")
				if name != faulty {
					e.writeFile(name+"0", name+"0")
				}
			}
			source, _, err := e.readMedia(e.Context())
			var contents []string
			for _, segment := range source.Renditions {
				parts := []string{string(segment.Media)}
				for _, track := range segment.Tracks {
					parts = append(parts, string(track.Media))
				}
				contents = append(contents, strings.Join(parts, "+"))
			}
			if actual := strings.Join(contents, " "); actual != expected || err != nil {
				e.Errorf("without %s0: read %q with error %v, expected %q", faulty, actual, err, expected)
			}
			e.checkWarning("variants=3 bitrates=2")
		})
	}
}

func TestSeparateTracksAreServedInAMultivariantPlaylist(t *testing.T) {
	tracks, err := DecodeTracks(EncodeTracks([]Track{
		{TrackInfo{Name: "a\"\n#EXT-X-ENDLIST", IsDefault: true}, []byte("init"), []byte("sound"), 4 * time.Second},
		{TrackInfo{IsSubtitles: true, Name: "English", Language: "en"}, nil, []byte(emptySubtitles), 4 * time.Second},
	}))
	if err != nil {
		t.Fatal(err)
	}
	v := newTestViewer()
	v.releaseSegment(100, Segment{Tracks: tracks})
	player := NewPlayer(v.Window, v)
	var parsed playlist.Multivariant
	text := requestPath(player, PlaylistName)
	if err := parsed.Unmarshal([]byte(text)); err != nil || len(parsed.Variants) != 1 || len(parsed.Renditions) != 2 || parsed.Renditions[0].Name != "a#EXT-X-ENDLIST" {
		t.Fatalf("expected one variant and two renditions, but error %v in:\n%s", err, text)
	}
	for path, expected := range map[string]string{
		parsed.Variants[0].URI: "segments/100.ts", *parsed.Renditions[0].URI: "init/0.mp4", *parsed.Renditions[1].URI: "segments/100.vtt",
		"tracks/0/segments/100.ts": "media 100", "tracks/1/init/0.mp4": "init", "tracks/1/segments/100.m4s": "sound", "tracks/3/segments/100.ts": "not found",
	} {
		if actual := requestPath(player, path); !strings.Contains(actual, expected) {
			t.Errorf("GET %s: %q, expected %q in it", path, actual, expected)
		}
	}
}
