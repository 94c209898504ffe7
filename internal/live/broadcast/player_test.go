package broadcast

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"pollen/internal/live/hls"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/longtest"
)

// encoderArguments is the command of docs/manual/live.md, with a generated input and
// one-second segments.
const encoderArguments = "-re -f lavfi -i testsrc2=size=320x180:rate=25 -f lavfi -i sine" +
	" -c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -b:v 700k -maxrate 700k -bufsize 700k" +
	" -force_key_frames expr:gte(t,n_forced) -c:a aac -f hls -hls_time 1 -hls_list_size 0"

func (s *swarm) runFFmpeg(ctx context.Context, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*testTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "ffmpeg", append([]string{"-v", "error", "-nostdin"}, arguments...)...)
	command.Stderr = s.Output()
	output, err := command.Output()
	return string(output), err
}

// startIngest starts a feed and returns the path of the playlist that it waits for. Its
// renditions have testRate and rates.
func (s *swarm) startIngest(rates ...int64) string {
	if _, err := exec.LookPath("ffmpeg"); err != nil || testing.Short() {
		s.Skip("needs ffmpeg and a run without -short")
	}
	directory := s.TempDir()
	rates = append(rates, testRate)
	config := s.newFeedConfig(requireValue(hls.OpenIngest(s.Context(), hls.IngestConfig{Source: directory, Rates: rates, SegmentDuration: testChunkDuration, Logger: s.logger})))
	config.Rates = rates
	s.startTask(func(ctx context.Context) error { return Run(ctx, config) })
	return filepath.Join(directory, "live.m3u8")
}

func (s *swarm) startEncoder(playlist, arguments string) (stop func()) {
	return s.startTask(func(ctx context.Context) error {
		if _, err := s.runFFmpeg(ctx, append(strings.Fields(encoderArguments+" "+arguments), playlist)...); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func (s *swarm) hashFrames(playlist string) string {
	hashes, err := s.runFFmpeg(s.Context(), "-live_start_index", "0", "-i", playlist, "-f", "framemd5", "-")
	if err != nil {
		s.Fatalf("decode %s: %v", playlist, err)
	}
	return hashes
}

func runForEachContainer(t *testing.T, test func(s *swarm, encoderOption string)) {
	t.Helper()
	t.Parallel()
	for _, container := range []string{"mpegts", "fmp4"} {
		t.Run(container, func(t *testing.T) { test(startSwarm(t), "-hls_segment_type "+container) })
	}
}

func TestFFmpegDecodesIdenticalFrames(t *testing.T) {
	runForEachContainer(t, func(s *swarm, encoderOption string) {
		playlist := s.startIngest()
		viewers := []*testViewer{s.startViewer(), s.startViewer(), s.startViewer()}
		s.startEncoder(playlist, encoderOption+" -t 6")
		actual := s.hashFrames(viewers[0].Status().Live.PlayerURL + hls.PlaylistName)
		if expected := s.hashFrames(playlist); actual != expected || strings.Count(actual, "\n0,") != 6*25 {
			s.Errorf("the viewer's frames:\n%s\nexpected 150 video frames, like the encoder's:\n%s", actual, expected)
		}
	})
}

func TestChromiumPlaysThroughAMissAndAnEncoderRestart(t *testing.T) {
	longtest.Require(t)
	runForEachContainer(t, func(s *swarm, encoderOption string) {
		playlist, v := s.startIngest(), s.startViewer()
		browser := pagetest.Open(s.T, v.Status().Live.PlayerURL)
		browser.WaitForText("#notice", "has not started")
		stopEncoder := s.startEncoder(playlist, encoderOption)
		browser.WaitUntil("video.currentTime > 1 && video.videoWidth == 320")
		source := pagetest.Evaluate[string](browser, "video.currentSrc")

		s.forceMiss(v)
		browser.WaitUntil(fmt.Sprintf("video.currentTime > %d && /Missed: [1-9]/.test(counts.textContent)", v.Status().Live.OnTimeCount+1))

		stopEncoder()
		s.startEncoder(playlist, encoderOption+" -s 480x270")
		browser.WaitUntil("video.videoWidth == 480")
		browser.WaitUntil(fmt.Sprint("video.currentTime > 1 + ", pagetest.Evaluate[float64](browser, "video.currentTime")))
		if pagetest.Evaluate[string](browser, "video.currentSrc") != source {
			s.Error("the player had a fatal error and was replaced")
		}
		browser.CheckLayouts("player")
	})
}

func TestChromiumFollowsAChangeOfFormat(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	for name, options := range map[string][2]string{"container": {"-hls_segment_type fmp4", ""}, "no audio": {"", "-an"}} {
		t.Run(name, func(t *testing.T) {
			s := startSwarm(t)
			playlist, v := s.startIngest(), s.startViewer()
			browser := pagetest.Open(s.T, v.Status().Live.PlayerURL)
			for index, width := range []int{320, 480} {
				stopEncoder := s.startEncoder(playlist, fmt.Sprintf("%s -s %dx180", options[index], width))
				browser.WaitUntil(fmt.Sprint("video.currentTime > 1 && video.videoWidth == ", width))
				stopEncoder()
			}
		})
	}
}

// Chromium allows autoplay in tests, so this replaces play with what other profiles do.
const refuseAutoplayScript = `{
	const play = video.play.bind(video);
	let wasClicked = false;
	document.addEventListener("click", () => { wasClicked = true; });
	video.play = () => video.muted || wasClicked ? play() : Promise.reject(new DOMException("", "NotAllowedError"));
}; null`

func TestChromiumOffersSoundAndExplainsAFrozenPicture(t *testing.T) {
	s := startSwarm(t)
	playlist, v := s.startIngest(), s.startViewer()
	browser := pagetest.Open(t, v.Status().Live.PlayerURL)
	pagetest.Evaluate[any](browser, refuseAutoplayScript)
	stopEncoder := s.startEncoder(playlist, "")
	browser.WaitForText("#state", "Live")
	browser.WaitUntil("video.muted")
	browser.CheckLayouts("player-muted")
	browser.Click("#unmute")
	browser.WaitUntil("!video.muted && !video.paused && unmute.hidden && volume.value == 1")
	browser.TypeText("#volume", kb.ArrowLeft)
	browser.WaitUntil("video.volume > 0 && video.volume < 1")
	pagetest.Run(browser, chromedp.SendKeys(chromedp.CSS("#fullscreen"), kb.Enter)) // Only a real key or click may enter fullscreen.
	browser.WaitUntil("document.fullscreenElement?.contains(video) == true")

	stopEncoder()
	browser.WaitForText("#notice", "sending no picture")
	browser.WaitUntil("video.textTracks[0].cues[0].text == notice.textContent && video.textTracks[0].mode == 'showing'")
	pagetest.Evaluate[any](browser, `fetch = (_, {signal}) => new Promise((_, reject) => { signal.onabort = () => reject(signal.reason); }); null`)
	browser.WaitForText("#state", "Not responding")
}

func TestChromiumPlaysSeparateAudioAndSubtitlesThroughAChangeOfRendition(t *testing.T) {
	longtest.Require(t)
	runForEachContainer(t, func(s *swarm, encoderOption string) {
		directory, v := filepath.Dir(s.startIngest(testRate/4)), s.startViewer()
		subtitles := filepath.Join(s.TempDir(), "text.vtt")
		text := "WEBVTT\n"
		for second := range 59 {
			text += fmt.Sprintf("\n00:%02d.000 --> 00:%02[1]d.900\nWelcome\n", second)
		}
		if err := os.WriteFile(subtitles, []byte(text), 0o600); err != nil {
			s.Fatal(err)
		}
		arguments := strings.Fields("-i " + subtitles + " " + encoderArguments + " " + encoderOption +
			" -map 1 -map 1 -map 2 -map 0 -map 0 -c:s webvtt -s:v:1 160x90 -b:v:1 100k -master_pl_name index.m3u8 -var_stream_map")
		arguments = append(arguments, "v:0,s:0,agroup:a,sgroup:s,name:high v:1,s:1,agroup:a,sgroup:t,name:low a:0,agroup:a,default:yes,name:audio", filepath.Join(directory, "%v.m3u8"))
		s.startTask(func(ctx context.Context) error { _, _ = s.runFFmpeg(ctx, arguments...); return nil }) // Its errors are in the log.

		browser := pagetest.Open(s.T, v.Status().Live.PlayerURL)
		browser.WaitUntil("video.currentTime > 1 && video.videoWidth == 320 && video.webkitAudioDecodedByteCount > 0")
		browser.WaitUntil(`!subtitles.hidden && (subtitles.selectedIndex = 1) && subtitles.dispatchEvent(new Event("change"))`)
		browser.WaitUntil(`[...video.textTracks].some(track => track.kind == "subtitles" && track.mode == "showing" && track.cues[0]?.text == "Welcome")`)
		source := pagetest.Evaluate[string](browser, "video.currentSrc")
		s.startTask(func(ctx context.Context) error { // The feed can then send only the base.
			for wait.Sleep(ctx, time.Millisecond) {
				_ = os.Remove(filepath.Join(directory, "high.m3u8"))
			}
			return nil
		})
		browser.WaitUntil("video.videoWidth == 160")
		if pagetest.Evaluate[string](browser, "video.currentSrc") != source {
			s.Error("the player was replaced at the change of rendition")
		}
	})
}
