package hls

import (
	"testing"
	"time"
)

// The encoder restarts with higher numbers, as ffmpeg does with -hls_start_number_source epoch, while
// the source is unreachable.
func TestEncoderRestartWithHigherNumbersDuringAnOutageCountsNoMiss(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.openIngest(s.directory)
		s.checkReads("a0 a1 a40 a41 a42 a43", func() {
			s.writeSegments(0, 1, "a")
			text := playlistHeader + "#EXT-X-MEDIA-SEQUENCE:40\n"
			for index, name := range []string{"a40", "a41", "a42", "a43"} {
				time.Sleep(4 * time.Second)
				s.writeTimedFile(name, name)
				if text += "#EXTINF:4,\n" + name + "\n"; index >= 2 { // The outage hides the first two playlists.
					s.writeTimedFile("a.m3u8", text)
				}
			}
		})
		if actual, expected := s.lastRead.Run, 1; actual != expected {
			t.Errorf("the last segment has run %d, expected %d", actual, expected)
		}
	})
}

// Each run writes the same playlist text, because it ends after one segment.
func TestEncoderThatRestartsAfterEachSegmentIsFollowed(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.openIngest(s.directory)
		s.checkReads("first second third", func() {
			for _, media := range []string{"first", "second", "third", "third"} {
				time.Sleep(5 * time.Second)
				s.writeTimedFile("a0", media)
				s.writePlaylist("a", 0)
			}
		})
		if actual, expected := s.lastRead.Run, 2; actual != expected {
			t.Errorf("the last segment has run %d, expected %d", actual, expected)
		}
	})
}
