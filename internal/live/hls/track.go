package hls

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// maxTrackCount limits the separate audio and subtitles of one variant.
const maxTrackCount = 16

// TrackInfo describes audio or subtitles that have a playlist of their own (RFC 8216, 4.3.4.1).
type TrackInfo struct {
	IsSubtitles bool   `cbor:"1,keyasint,omitempty"`
	Name        string `cbor:"2,keyasint,omitempty"`
	Language    string `cbor:"3,keyasint,omitempty"`
	IsDefault   bool   `cbor:"4,keyasint,omitempty"`
}

// Track is the part of such a playlist that accompanies one Segment.
type Track struct {
	TrackInfo
	InitSection []byte        `cbor:"5,keyasint,omitempty"`
	Media       []byte        `cbor:"6,keyasint"`
	Duration    time.Duration `cbor:"7,keyasint"`
}

// EncodeTracks returns the form that DecodeTracks reads, which is empty for no tracks.
func EncodeTracks(tracks []Track) []byte {
	if len(tracks) == 0 {
		return nil
	}
	data, _ := cbor.Marshal(tracks) // It accepts every Track.
	return data
}

// DecodeTracks is the inverse of EncodeTracks.
func DecodeTracks(data []byte) (tracks []Track, err error) {
	if len(data) > 0 {
		err = cbor.Unmarshal(data, &tracks)
	}
	return tracks, err
}

// selectTrack returns the segment of one media playlist. Track 0 is s itself, and the others
// are s.Tracks.
func (s Segment) selectTrack(track int) (_ Segment, isFound bool) {
	if track < 0 || track > len(s.Tracks) {
		return Segment{}, false
	}
	if track > 0 {
		selected := s.Tracks[track-1]
		s.InitSection, s.Media, s.Duration = selected.InitSection, selected.Media, selected.Duration
	}
	return s, true
}

func (s *Segment) describeContainer() (extension, mediaType string) {
	switch {
	case len(s.InitSection) > 0:
		return ".m4s", "video/mp4"
	case isWebVTT(s.Media):
		return ".vtt", "text/vtt"
	case bytes.HasPrefix(s.Media, []byte("ID3")):
		return ".aac", "audio/aac"
	default:
		return ".ts", "video/mp2t"
	}
}

func isWebVTT(media []byte) bool {
	return bytes.HasPrefix(bytes.TrimPrefix(media, []byte("\ufeff")), []byte("WEBVTT"))
}

// formatMultivariantPlaylist lists the media playlists, each called name, of s and its tracks.
func (s *Segment) formatMultivariantPlaylist(name string) string {
	var text strings.Builder
	text.WriteString("#EXTM3U\n#EXT-X-VERSION:6\n")
	size, audioGroup, subtitleGroup := len(s.Media), "", ""
	for index, track := range s.Tracks {
		size += len(track.Media)
		if track.IsSubtitles {
			subtitleGroup = `,SUBTITLES="subtitles"`
			text.WriteString(`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles"`)
		} else {
			audioGroup = `,AUDIO="audio"`
			text.WriteString(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio"`)
		}
		if track.Language != "" {
			text.WriteString(",LANGUAGE=" + quoteAttribute(track.Language))
		}
		if track.IsDefault {
			text.WriteString(",DEFAULT=YES")
		}
		fmt.Fprintf(&text, ",AUTOSELECT=YES,NAME=%s,URI=\"tracks/%d/%s\"\n", quoteAttribute(track.Name), index+1, name)
	}
	fmt.Fprintf(&text, "#EXT-X-STREAM-INF:BANDWIDTH=%.0f%s%s\ntracks/0/%s\n", 8*float64(size)/max(s.Duration, time.Second).Seconds(), audioGroup, subtitleGroup, name)
	return text.String()
}

// quoteAttribute omits the characters that a quoted string cannot hold (RFC 8216, 4.2).
func quoteAttribute(value string) string {
	return `"` + strings.NewReplacer(`"`, "", "\r", "", "\n", "").Replace(value) + `"`
}
