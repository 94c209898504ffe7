package hls

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// timedSource is a directory whose files have modification times on the fake clock. It is also
// an http.RoundTripper that serves them.
type timedSource struct {
	*testEncoder
	// intercept, unless nil, may answer a request in place of the directory.
	intercept         func(http.ResponseWriter, *http.Request) bool
	omitsLastModified bool
}

func runTimedSource(t *testing.T, test func(*timedSource)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(&timedSource{testEncoder: &testEncoder{T: t, directory: t.TempDir()}}) })
}

func (s *timedSource) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if s.intercept == nil || !s.intercept(recorder, request) {
		http.ServeFile(recorder, request, filepath.Join(s.directory, request.URL.Path))
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	response := recorder.Result()
	response.Request = request
	if s.omitsLastModified {
		response.Header.Del("Last-Modified")
	}
	return response, nil
}

func (s *timedSource) openURL(name string) {
	source, err := parseLocation("http://encoder.test/" + name)
	if err == nil {
		s.ingest, err = openIngest(s.Context(), s.newConfig(""), newFetcher(source, s))
	}
	if err != nil {
		s.Fatal(err)
	}
}

func (s *timedSource) writeTimedFile(name, text string) {
	s.writeFile(name, text)
	if err := os.Chtimes(filepath.Join(s.directory, name), time.Time{}, time.Now()); err != nil {
		s.Fatal(err)
	}
}

// writePlaylist lists the six segments up to last.
func (s *timedSource) writePlaylist(name string, last int) {
	text := fmt.Appendf(nil, "%s#EXT-X-MEDIA-SEQUENCE:%d\n", playlistHeader, max(0, last-5))
	for index := max(0, last-5); index <= last; index++ {
		text = fmt.Appendf(text, "#EXTINF:4,\n%s%d\n", name, index)
	}
	s.writeTimedFile(name+".m3u8", string(text))
}

// writeSegments writes each segment from first to last in each of the playlists names, in real time.
func (s *timedSource) writeSegments(first, last int, names ...string) {
	for index := first; index <= last; index++ {
		time.Sleep(4 * time.Second)
		for _, name := range names {
			s.writeTimedFile(fmt.Sprint(name, index), fmt.Sprint(name, index))
			s.writePlaylist(name, index)
		}
	}
}

// checkReads reads the source while write runs, and for a segment duration or two longer. In expected, a
// dash is a segment without media, and a plus sign joins the renditions and tracks of one segment.
func (s *timedSource) checkReads(expected string, write func()) {
	s.Helper()
	ctx, cancel := context.WithCancel(s.Context())
	time.Sleep(30 * time.Millisecond) // No reload then coincides with a write.
	go func() { time.Sleep(10 * time.Millisecond); write(); time.Sleep(7 * time.Second); cancel() }()
	var reads []string
	for {
		segment, ok, err := s.readMedia(ctx)
		if !ok {
			if actual := strings.Join(reads, " "); actual != expected || !errors.Is(err, context.Canceled) {
				s.Errorf("read %q with error %v, expected %q; log:\n%s", actual, err, expected, s.log.String())
			}
			<-ctx.Done()
			return
		}
		var parts []string
		for _, rendition := range segment.Renditions {
			if len(rendition.Media) > 0 {
				parts = append(parts, string(rendition.Media))
			}
			for _, track := range rendition.Tracks {
				parts = append(parts, string(track.Media))
			}
		}
		reads = append(reads, strings.Repeat("- ", segment.SkippedCount)+strings.Join(parts, "+"))
	}
}

func failUntil(end time.Time, status int) func(http.ResponseWriter, *http.Request) bool {
	return func(response http.ResponseWriter, _ *http.Request) bool {
		if time.Now().Before(end) {
			response.WriteHeader(status)
		}
		return time.Now().Before(end)
	}
}

func TestFailedFirstLoadTakesNoEarlierSegment(t *testing.T) {
	for status, age := range map[int]time.Duration{http.StatusServiceUnavailable: 0, http.StatusNotFound: time.Hour} {
		runTimedSource(t, func(s *timedSource) {
			s.writeSegments(0, 3, "a")
			time.Sleep(age)
			s.intercept = failUntil(time.Now().Add(time.Second), status)
			s.openURL("a.m3u8")
			s.checkReads("- - - a4 a5", func() { s.writeSegments(4, 5, "a") })
		})
	}
}

func TestStalePlaylistFileRepeatsNoSegment(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.openIngest(s.directory)
		s.checkReads("a0 a1 a2 a3 a4 a5 a6 a7 a8", func() {
			s.writeSegments(0, 7, "a")
			for last := range 7 { // A copy that lags and keeps changing is no restart.
				time.Sleep(3 * time.Second)
				s.writePlaylist("a", last)
			}
			s.writeSegments(8, 8, "a")
		})
	})
}

func TestEncoderRestartWithTheSameOutputIsFollowed(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.openIngest(s.directory)
		s.checkReads("a0 a1 a2 a0 a1", func() { s.writeSegments(0, 2, "a"); s.writeSegments(0, 1, "a") })
	})
}

// writeByteRanges writes count segments of two bytes to one file, in real time.
func (s *timedSource) writeByteRanges(count int) {
	media, text := "", playlistHeader
	for index := range count {
		time.Sleep(4 * time.Second)
		media, text = fmt.Sprintf("%sa%d", media, index), fmt.Sprintf("%s#EXTINF:4,\n#EXT-X-BYTERANGE:2@%d\nmedia\n", text, 2*index)
		s.writeTimedFile("media", media)
		s.writeTimedFile("a.m3u8", text)
	}
}

func TestEncoderRestartWithTheSameByteRangesStartsANewRun(t *testing.T) {
	for isURL, expected := range map[bool]string{false: "a0 a1 a2 a3 a4 a5 a6", true: "a3 a4 a5 a6"} {
		runTimedSource(t, func(s *timedSource) {
			if s.openIngest(s.directory); isURL {
				s.openURL("a.m3u8")
			}
			s.checkReads("a0 a1 a2 a3 a4 a5 a6 a7 "+expected, func() { s.writeByteRanges(8); s.writeByteRanges(7) })
			if s.lastRead.Run != 1 {
				s.Errorf("the last segment is of run %d, expected 1", s.lastRead.Run)
			}
		})
	}
}

func TestRestartWithHigherNumbersAndOneEntryCountsNoLoss(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.openIngest(s.directory)
		s.checkReads("100 101 126 127", func() {
			for _, name := range []string{"100", "101", "126", "127"} {
				time.Sleep(4 * time.Second)
				s.writeTimedFile(name, name)
				s.writeTimedFile("a.m3u8", playlistHeader+"#EXT-X-MEDIA-SEQUENCE:"+name+"\n#EXTINF:4,\n"+name+"\n")
			}
		})
	})
}

func TestLeftoverAudioPlaylistIsAwaited(t *testing.T) {
	for phase := range 12 { // In one of them, the lookup of the layout is the first to see the video.
		runTimedSource(t, func(s *timedSource) {
			s.writeTimedFile("index.m3u8", separateAudio)
			s.writeSegments(0, 1, "video", "audio")
			time.Sleep(time.Minute)
			s.openIngest(filepath.Join(s.directory, "index.m3u8"))
			s.checkReads("- - video0+audio0 video1+audio1", func() {
				time.Sleep(time.Duration(phase) * pollInterval)
				go s.writeSegments(0, 1, "video")
				time.Sleep(1500 * time.Millisecond)
				s.writeSegments(0, 1, "audio")
			})
		})
	}
}

// The playlist has six segments. A gap that it no longer reaches may as well be a restart with higher numbers.
func TestOutageOfTheSourceIsCountedOrStartsANewRun(t *testing.T) {
	for _, test := range []struct {
		lastHiddenIndex, expectedRun int
		expectedReads                string
	}{{7, 0, "a0 a1 - - - a5 a6 a7 a8 a9"}, {11, 1, "a0 a1 a9 a10 a11 a12 a13"}} {
		runTimedSource(t, func(s *timedSource) {
			var isDown atomic.Bool
			s.intercept = func(response http.ResponseWriter, _ *http.Request) bool {
				if isDown.Load() {
					response.WriteHeader(http.StatusServiceUnavailable)
				}
				return isDown.Load()
			}
			s.openURL("a.m3u8")
			s.checkReads(test.expectedReads, func() {
				s.writeSegments(0, 1, "a")
				time.Sleep(3900 * time.Millisecond)
				isDown.Store(true)
				s.writeSegments(2, test.lastHiddenIndex, "a")
				isDown.Store(false)
				s.writeSegments(test.lastHiddenIndex+1, test.lastHiddenIndex+2, "a")
			})
			if s.lastRead.Run != test.expectedRun {
				t.Errorf("the last segment has run %d, expected %d", s.lastRead.Run, test.expectedRun)
			}
		})
	}
}

func TestSegmentsStateTheirAgeAfterAPause(t *testing.T) {
	for _, idleTime := range []time.Duration{0, time.Minute} {
		runTimedSource(t, func(s *timedSource) {
			s.openIngest(s.directory)
			s.writeSegments(0, 0, "a")
			s.checkSegment("a0", false)
			s.writeSegments(1, 3, "a")
			time.Sleep(idleTime)
			for expected := idleTime + 8*time.Second; expected >= idleTime; expected -= 4 * time.Second {
				if segment, _, err := s.readMedia(s.Context()); err != nil || segment.Age > expected+time.Second || segment.Age < expected-2*time.Second {
					s.Errorf("segment %d has age %v with error %v, expected about %v", segment.Sequence, segment.Age, err, expected)
				}
			}
		})
	}
}

const twoVariants = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=3000000\nhigh.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=400000\nlow.m3u8\n"

func (s *timedSource) useTwoRates() { s.ingest.config.Rates = []int64{400e3 / 8, 3e6 / 8} }

func TestLeftoverVariantIsNotBroadcast(t *testing.T) {
	for _, source := range []string{"directory", "URL", "URL without Last-Modified"} {
		runTimedSource(t, func(s *timedSource) {
			s.writeTimedFile("index.m3u8", twoVariants)
			s.omitsLastModified = source == "URL without Last-Modified"
			if s.openIngest(s.directory); source != "directory" {
				s.openURL("index.m3u8")
			}
			s.useTwoRates()
			s.checkReads("low0+high0 low1+high1 low2+high2 new0 new1 new2", func() {
				s.writeSegments(0, 2, "high", "low")
				for index := range 3 {
					time.Sleep(4 * time.Second)
					s.writeTimedFile(fmt.Sprint("low", index), fmt.Sprint("new", index))
					s.writePlaylist("low", index)
				}
			})
		})
	}
}

func TestStoppedLowestVariantDoesNotHideTheEncoder(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.writeTimedFile("index.m3u8", twoVariants)
		s.writeSegments(0, 7, "high", "low")
		time.Sleep(time.Minute)
		s.openIngest(s.directory)
		s.useTwoRates()
		s.checkReads("- - - high0 high1 high2 low3+high3 high4 high5 high6 high7", func() {
			s.writeSegments(0, 1, "high")
			s.writeSegments(2, 3, "high", "low")
			s.writeSegments(4, 7, "high")
		})
		s.checkWarning("does not write")
	})
}

const separateAudio = "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",URI=\"audio.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nvideo.m3u8\n"

func TestLateAudioPlaylistIsAwaited(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.writeTimedFile("index.m3u8", separateAudio)
		s.openIngest(filepath.Join(s.directory, "index.m3u8"))
		time.Sleep(time.Minute)
		s.checkReads("video0+audio0 video1+audio1", func() {
			go s.writeSegments(0, 1, "video")
			time.Sleep(1500 * time.Millisecond)
			s.writeSegments(0, 1, "audio")
		})
	})
}

func TestStalledHigherVariantDoesNotDelayTheLowest(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.writeTimedFile("index.m3u8", twoVariants)
		s.intercept = func(_ http.ResponseWriter, request *http.Request) bool {
			if strings.HasPrefix(request.URL.Path, "/high") {
				<-request.Context().Done()
			}
			return false
		}
		s.openURL("index.m3u8")
		s.useTwoRates()
		s.checkReads("low0 low1 low2 low3 low4 low5", func() { s.writeSegments(0, 5, "high", "low") })
	})
}

func TestSlowHigherVariantThatKeepsUpIsBroadcast(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.writeTimedFile("index.m3u8", twoVariants)
		s.intercept = func(_ http.ResponseWriter, request *http.Request) bool {
			if strings.HasPrefix(request.URL.Path, "/high") && path.Ext(request.URL.Path) == "" {
				time.Sleep(3200 * time.Millisecond)
			}
			return false
		}
		s.openURL("index.m3u8")
		s.useTwoRates()
		s.checkReads("low0+high0 low1+high1 low2+high2", func() { s.writeSegments(0, 2, "high", "low") })
	})
}

func TestNewSessionAddressRepeatsNoSegment(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		s.intercept = func(response http.ResponseWriter, request *http.Request) bool {
			content, err := os.ReadFile(filepath.Join(s.directory, request.URL.Path))
			if request.URL.Path == "/index.m3u8" {
				content, err = fmt.Appendf(nil, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8?session=%d\n", time.Now().UnixNano()), nil
			}
			if err == nil { // Last-Modified is the time of the response.
				http.ServeContent(response, request, "", time.Now(), bytes.NewReader(content))
			}
			return err == nil
		}
		s.openURL("index.m3u8")
		s.checkReads("a0 a1 a2 a3 a4 a5 a6 a7", func() { s.writeSegments(0, 5, "a"); time.Sleep(9500 * time.Millisecond); s.writeSegments(6, 7, "a") })
	})
}

func TestSlowSourceGivesItsNewestSegment(t *testing.T) {
	const maxAge = 6 * time.Second // The feed skips an older segment.
	for _, readDuration := range []time.Duration{2500 * time.Millisecond, 3500 * time.Millisecond, 5 * time.Second} {
		runTimedSource(t, func(s *timedSource) {
			s.intercept = func(_ http.ResponseWriter, request *http.Request) bool {
				if path.Ext(request.URL.Path) == "" {
					time.Sleep(readDuration)
				}
				return false
			}
			s.openURL("a.m3u8")
			var writer sync.WaitGroup
			defer writer.Wait()
			writer.Go(func() { s.writeSegments(0, 20, "a") })
			time.Sleep(30 * time.Millisecond) // No reload then coincides with a write.
			for index := range 8 {
				if index == 3 { // A pause may make one segment stale, but not the later ones.
					time.Sleep(6 * time.Second)
				}
				if segment, _, err := s.readMedia(s.Context()); err != nil || segment.Age > maxAge && index != 3 {
					s.Errorf("segment %d has age %v with error %v, expected at most %v", segment.Sequence, segment.Age, err, maxAge)
				}
			}
		})
	}
}

func TestSubtitlesAreNotTakenForTheVideo(t *testing.T) {
	for _, hasVideo := range []bool{true, false} {
		runTimedSource(t, func(s *timedSource) {
			s.openIngest(s.directory)
			if hasVideo {
				s.writeTimedFile("live0", readClip(s, "sound.mpegts"))
				s.writePlaylist("live", 0)
			}
			time.Sleep(50 * time.Millisecond)
			s.writeTimedFile("text0", emptySubtitles)
			s.writePlaylist("text", 0)
			if segment, _, err := s.readSegment(); segment.detectFormat().hasVideo != hasVideo || errors.Is(err, errOnlySubtitles) == hasVideo {
				s.Errorf("with video %v: read %.10q with error %v", hasVideo, segment.Media, err)
			}
		})
	}
}

func TestSilentHigherVariantIsNotBroadcast(t *testing.T) {
	for _, silentIndex := range []int{0, 1} {
		runTimedSource(t, func(s *timedSource) {
			s.writeTimedFile("index.m3u8", twoVariants)
			s.openIngest(s.directory)
			s.useTwoRates()
			for index := range silentIndex + 1 {
				s.writeSegments(index, index, "high", "low")
				s.writeTimedFile(fmt.Sprint("low", index), readClip(s, "sound.mpegts"))
				s.writeTimedFile(fmt.Sprint("high", index), readClip(s, map[bool]string{true: "silent.mpegts", false: "sound.mpegts"}[index == silentIndex]))
				segment, _, err := s.readMedia(s.Context())
				if isRefused := errors.Is(err, errNoAudio); isRefused != (silentIndex == 0) || err == nil && (len(segment.Renditions[1].Media) == 0) != (index == silentIndex) {
					s.Errorf("segment %d, of which %d is silent: error %v, and %d renditions", index, silentIndex, err, len(segment.Renditions))
				}
			}
		})
	}
}

func TestFingerprintOfAnyListedSegmentIsFound(t *testing.T) {
	runTimedSource(t, func(s *timedSource) {
		playlist := playlistHeader
		for index := range 2 * maxBacklog {
			s.writeTimedFile(strconv.Itoa(index), "media")
			playlist += "#EXTINF:4,\n" + strconv.Itoa(index) + "\n"
		}
		s.writeTimedFile("a.m3u8", playlist)
		writtenAt := time.Now()
		s.openIngest(s.directory)
		expected := ComputeFingerprints(1, writtenAt, sha256.Sum256([]byte("media")))
		if actual := s.ingest.FindFingerprints(s.Context(), 0, 1); actual != expected {
			s.Errorf("fingerprint %d, expected %d", actual, expected)
		}
		if s.ingest.FindFingerprints(s.Context(), 1, 1) != (Fingerprints{}) || s.ingest.FindFingerprints(s.Context(), 0, 2*maxBacklog) != (Fingerprints{}) {
			s.Error("found the fingerprint of another run, or of a segment that is not listed")
		}
	})
}
