package viewer

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"pollen/internal/live"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/longtest"
)

const (
	filmSegmentDuration = 2 * time.Second
	// filmArguments encode a picture of eight stripes, which are the bits of the time in quarters of a segment.
	filmArguments = "-v error -nostdin -f lavfi -i color=size=64x32:rate=25,geq=lum='16+219*mod(floor(2*T/pow(2,floor(X/8))),2)':cb=128:cr=128" +
		" -f lavfi -i sine -t 120 -c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 50 -sc_threshold 0 -c:a aac -b:a 32k -f hls -hls_time 2"
	// recorderScript lists the index of each segment that the moving picture shows, again if it goes back
	// within one, and each label shown over it. A busy browser reports only some frames, so it also
	// bounds the played segments: certainIndexes moved on the screen, and possibleIndexes may have.
	// lastFrameTimes has, for each quarter, the Unix time in milliseconds at which a frame of it last appeared.
	recorderScript = `{
		Object.assign(globalThis, { shownIndexes: [], shownLabels: new Set(), certainIndexes: new Set(), possibleIndexes: new Set(), lastFrameTimes: {} });
		const context = new OffscreenCanvas(8, 1).getContext("2d");
		context.imageSmoothingEnabled = false;
		let lastQuarter = -1, runStart = null;
		const readQuarter = () => {
			context.drawImage(video, 0, 0, 8, 1);
			const quarter = context.getImageData(0, 0, 8, 1).data.filter((_, offset) => offset % 4 == 0).reduce((sum, red, bit) => sum + (red > 128) * 2 ** bit, 0);
			const isContinuous = runStart && Math.abs(video.currentTime - runStart.time - (quarter - runStart.quarter) / 2) < 1.5;
			for (let passed = isContinuous ? runStart.quarter : quarter; passed <= quarter; passed++) possibleIndexes.add(passed >> 2);
			runStart = { quarter, time: video.currentTime };
			return quarter;
		};
		const recordFrame = () => {
			video.requestVideoFrameCallback(recordFrame);
			if (video.paused || video.seeking || video.readyState < video.HAVE_CURRENT_DATA) return;
			const [time, quarter] = [Date.now(), readQuarter()];
			lastFrameTimes[quarter] = time;
			if (quarter >> 2 != shownIndexes.at(-1) || quarter < lastQuarter) shownIndexes.push(quarter >> 2);
			else if (quarter > lastQuarter) certainIndexes.add(quarter >> 2);
			lastQuarter = quarter;
			shownLabels.add(state.textContent);
		};
		video.requestVideoFrameCallback(recordFrame);
		const recordStill = () => video.readyState >= video.HAVE_CURRENT_DATA && readQuarter();
		video.addEventListener("seeking", () => { runStart = null; });
		video.addEventListener("seeked", recordStill);
		video.pause = () => {
			if (!video.paused || video.ended) recordStill();
			HTMLMediaElement.prototype.pause.call(video);
		};
	}; null`
)

// pageTest is a running viewer with its page in Chromium. The test acts as the feed and the origin.
type pageTest struct {
	*testViewer
	browser       *pagetest.Browser
	filmDirectory string
	// segments, unless nil, replace the film. Each follows a discontinuity.
	segments []live.Payload
	// requestGate delays every request of the page while it is locked.
	requestGate sync.RWMutex
	epochStart  time.Duration
	// publishedCount is the number of segments in all epochs, and nextPublication the local time of the next.
	publishedCount  int
	nextPublication time.Duration
	// deadlines has the wall time of each published segment's deadline.
	deadlines []time.Time
}

func startPageTest(t *testing.T) *pageTest {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil || testing.Short() {
		t.Skip("needs ffmpeg and a run without -short")
	}
	t.Parallel()
	p := &pageTest{testViewer: newTestViewer(t), filmDirectory: t.TempDir()}
	encoder := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields(filmArguments), filepath.Join(p.filmDirectory, "film.m3u8"))...)
	if output, err := encoder.CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v\n%s", err, output)
	}
	config, start := p.config, time.Now().Round(0)
	config.Host.Clock = hosttest.LocalClock(func() time.Duration { return time.Since(start) })
	p.stream.ChunkDuration, p.stream.Deadline = filmSegmentDuration, 3*filmSegmentDuration
	p.openViewer(config)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		p.requestGate.RLock()
		handler := p.player
		p.requestGate.RUnlock()
		handler.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { _ = p.Run(t.Context()) })
	p.browser = pagetest.Open(t, server.URL)
	p.startRecording()
	p.startEpoch(100)
	return p
}

func (p *pageTest) startRecording() {
	p.browser.WaitForText("#counts", "Missed")
	pagetest.Evaluate[any](p.browser, recorderScript)
}

func (p *pageTest) reloadPage() {
	pagetest.Run(p.browser, chromedp.Reload())
	p.startRecording()
}

func (p *pageTest) startEpoch(epoch uint64) {
	p.stream.Epoch, p.stream.NextSequence, p.stream.NextSegment, p.stream.IsEnded = epoch, epoch, epoch, false
	p.epochStart = p.config.Host.LocalTime()
	p.session.setOutbox(nil)
	if err := p.session.receiveStatus(&wire.LiveStatus{Stream: p.stream.Encode(), IsReply: true, Time: p.config.Host.LocalTime() - p.epochStart}); err != nil {
		p.t.Fatal(err)
	}
	p.nextPublication = p.config.Host.LocalTime()
}

// publishSegment waits for the time of the next segment, and signs it.
func (p *pageTest) publishSegment() *live.Chunk {
	p.t.Helper()
	time.Sleep(p.nextPublication - p.config.Host.LocalTime())
	media, err := os.ReadFile(filepath.Join(p.filmDirectory, fmt.Sprintf("film%d.ts", p.publishedCount)))
	if err != nil {
		p.t.Fatal(err)
	}
	header := live.Header{
		Epoch: p.stream.Epoch, Sequence: p.stream.NextSequence, Segment: p.stream.NextSegment,
		Published: p.nextPublication - p.epochStart, Duration: filmSegmentDuration,
	}
	payload := live.Payload{Media: media}
	if p.segments != nil {
		payload, header.IsDiscontinuity = p.segments[p.publishedCount], true
	}
	chunk, err := live.SignChunk(identitytest.NewServer(p.t, p.authority, identity.RoleFeed), p.stream, header, payload)
	if err != nil {
		p.t.Fatal(err)
	}
	p.stream.NextSequence, p.stream.NextSegment = header.Sequence+1, header.Segment+1
	p.deadlines = append(p.deadlines, time.Now().Add(p.nextPublication+p.stream.Deadline-p.config.Host.LocalTime()))
	p.publishedCount, p.nextPublication = p.publishedCount+1, p.nextPublication+filmSegmentDuration
	return chunk
}

func (p *pageTest) deliverSegments(count int) {
	for range count {
		chunk := p.publishSegment()
		p.deliverPieces(chunk, 0, chunk.DataPieceCount)
	}
}

// deliverUntilShown returns once the picture has shown a segment that was published after the call.
func (p *pageTest) deliverUntilShown() {
	for condition := fmt.Sprint("shownIndexes.at(-1) >= ", p.publishedCount); !pagetest.Evaluate[bool](p.browser, condition); {
		p.deliverSegments(1)
	}
}

func (p *pageTest) endStream() {
	p.stream.IsEnded = true
	p.SetAnnouncement(live.Announcement{Stream: p.stream}.Encode())
}

// waitForLastSegment returns once the playing time of every published segment is over.
func (p *pageTest) waitForLastSegment() {
	time.Sleep(p.nextPublication + p.stream.Deadline + filmSegmentDuration/2 - p.config.Host.LocalTime())
	p.browser.WaitUntil("video.paused")
}

// checkRecording ends the stream, and returns the indexes that the page showed. They must ascend.
func (p *pageTest) checkRecording() []int {
	p.t.Helper()
	p.endStream()
	p.waitForLastSegment()
	p.browser.WaitForText("#state", "Ended")
	shown := pagetest.Evaluate[[]int](p.browser, "shownIndexes")
	if !slices.IsSorted(shown) || len(slices.Compact(slices.Clone(shown))) < len(shown) {
		p.t.Errorf("the page showed the segments %v, expected each at most once and in order", shown)
	}
	p.t.Logf("the page showed %v of %d segments", shown, p.publishedCount)
	p.checkDeadlines()
	return shown
}

// checkDeadlines fails if the picture kept moving behind its deadline. A browser that resumes after
// a stall can show a frame before the page's timer runs, and two frames can be of two quarters.
func (p *pageTest) checkDeadlines() {
	p.t.Helper()
	times := pagetest.Evaluate[map[int]int64](p.browser, "lastFrameTimes")
	measureLateness := func(quarter int) time.Duration {
		return time.UnixMilli(times[quarter]).Sub(p.deadlines[quarter/4].Add(time.Duration(quarter%4+1) * filmSegmentDuration / 4))
	}
	for quarter := range 4*p.publishedCount - 2 {
		if lateness := min(measureLateness(quarter), measureLateness(quarter+1), measureLateness(quarter+2)); lateness > 0 {
			p.t.Errorf("the page played on from segment %d at least %v after its deadline", quarter/4, lateness)
			return
		}
	}
}

func (p *pageTest) checkUnshownSegmentsAreMissed() []int {
	p.t.Helper()
	shown := p.checkRecording()
	minCount, maxCount := pagetest.Evaluate[int](p.browser, "certainIndexes.size"), pagetest.Evaluate[int](p.browser, "possibleIndexes.size")
	p.browser.WaitUntil(fmt.Sprintf(`(([onTime, missed]) => onTime >= %d && onTime <= %d && onTime + missed == %d)(counts.textContent.match(/\d+/g).map(Number))`,
		minCount, maxCount, p.publishedCount))
	return shown
}

func TestPageReplaysNothingAfterARestartOfTheBroadcaster(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	p.endStream()
	p.waitForLastSegment()
	p.startEpoch(200)
	p.deliverUntilShown()
	p.checkUnshownSegmentsAreMissed()
}

func TestPageShowsOrCountsSegmentsThatAreReleasedAtOnce(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	var chunks []*live.Chunk
	p.mutex.Lock() // The viewer is suspended.
	for range 9 {
		chunks = append(chunks, p.publishSegment())
	}
	p.mutex.Unlock()
	for _, chunk := range slices.Backward(chunks) {
		p.deliverPieces(chunk, 0, chunk.DataPieceCount)
	}
	p.deliverUntilShown()
	p.checkUnshownSegmentsAreMissed()
}

func TestPageSkipsAndCountsSegmentsThatItLoadsTooLate(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	p.requestGate.Lock()
	lateIndex := p.publishedCount + 1
	p.deliverSegments(9)
	p.requestGate.Unlock()
	p.deliverUntilShown()
	if shown := p.checkUnshownSegmentsAreMissed(); slices.Contains(shown, lateIndex) {
		t.Errorf("the page showed %v, of which %d was over 8 s late", shown, lateIndex)
	}
}

func TestPageThatDecodesSlowlyPlaysNothingAfterItsDeadline(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	pagetest.Evaluate[any](p.browser, `
		video.defaultPlaybackRate = video.playbackRate = 0.5;
		Object.defineProperty(video, "playbackRate", { set() {} });
	null`)
	p.deliverSegments(3)
	p.deliverUntilShown()
	p.checkUnshownSegmentsAreMissed()
}

func TestPageCatchesUpFasterThanABroadcasterWithABacklog(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	pagetest.Evaluate[any](p.browser, `globalThis.maxRate = 1; video.addEventListener("ratechange", () => { maxRate = Math.max(maxRate, video.playbackRate); }); null`)
	for !pagetest.Evaluate[bool](p.browser, "maxRate > 1") {
		p.deliverSegments(1)
		p.nextPublication -= filmSegmentDuration / 10 // Twice that pace shortens the test.
	}
	if actual := pagetest.Evaluate[float64](p.browser, "maxRate"); actual <= 20.0/19 {
		t.Errorf("actual rate %.2f, expected over 20/19", actual)
	}
	p.checkUnshownSegmentsAreMissed()
}

func TestPageCutsOnlyASegmentWhoseLeadIsGone(t *testing.T) {
	p := startPageTest(t)
	pagetest.Evaluate[any](p.browser, `import("./assets/schedule.js").then(({ Schedule }) => {
		const [now, date, readDate] = [performance.now(), Date.now(), Date.now];
		[performance.now, Date.now] = [() => now, () => date];
		globalThis.offsets = [0.3, -0.3].map((lead) => {
			const schedule = new Schedule();
			schedule.update([{ number: 1, start_delay_seconds: lead, duration_seconds: 4, listed: true }], 0);
			return schedule.findNext(() => 4).offset;
		});
		delete performance.now;
		Date.now = readDate;
	}); null`)
	p.browser.WaitUntil("globalThis.offsets !== undefined")
	if actual := pagetest.Evaluate[[]float64](p.browser, "offsets"); actual[0] != 0 || actual[1] <= 0.3 {
		t.Errorf("actual offsets %v for leads of 0.3 and -0.3 s, expected 0 and over 0.3", actual)
	}
}

func TestPagePlaysSegmentsThatArriveJustBeforeTheirDeadlines(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	for !pagetest.Evaluate[bool](p.browser, "certainIndexes.size > 1") {
		chunk := p.publishSegment()
		time.Sleep(time.Until(p.deadlines[p.publishedCount-1]) - 2*releaseMargin)
		p.deliverPieces(chunk, 0, chunk.DataPieceCount)
	}
	p.checkUnshownSegmentsAreMissed()
}

func TestReloadedPageShowsNoSegmentWhoseTimeIsOver(t *testing.T) {
	longtest.Require(t)
	for name, isEnded := range map[string]bool{"stalled stream": false, "ended stream": true} {
		t.Run(name, func(t *testing.T) {
			p := startPageTest(t)
			p.deliverUntilShown()
			if isEnded {
				p.endStream()
			}
			p.waitForLastSegment()
			staleCount := p.publishedCount
			p.reloadPage()
			p.startEpoch(200)
			p.deliverUntilShown()
			if shown := p.checkRecording(); shown[0] < staleCount {
				t.Errorf("the page showed %v, expected no segment below %d", shown, staleCount)
			}
		})
	}
}

// The buffer bridges a short restart of the encoder, so the page then plays ahead of the schedule.
func TestPageThatIsReloadedAfterARestartOfTheEncoderRepeatsNothing(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	p.nextPublication += 2 * filmSegmentDuration
	p.deliverUntilShown()
	p.deliverSegments(1)
	lastShown := pagetest.Evaluate[int](p.browser, "shownIndexes.at(-1)")
	p.reloadPage()
	p.deliverUntilShown()
	if shown := p.checkRecording(); shown[0] < lastShown {
		t.Errorf("the page showed %v after the reload, and segment %d before it", shown, lastShown)
	}
}

func TestSeekKeysChangeNothing(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	pagetest.Evaluate[any](p.browser, `{
		const { get, set } = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "currentTime");
		let scriptSeekCount = Number(video.seeking);
		Object.defineProperty(video, "currentTime", { get, set(time) { scriptSeekCount++; set.call(this, time); } });
		globalThis.keySeekCount = 0;
		addEventListener("seeking", () => scriptSeekCount > 0 ? scriptSeekCount-- : keySeekCount++, true);
		video.tabIndex = 0;
		video.focus();
	}; null`)
	for _, key := range []string{kb.End, kb.Home} {
		p.deliverSegments(1)
		time.Sleep(filmSegmentDuration / 4) // The page loads that segment.
		pagetest.Run(p.browser, chromedp.KeyEvent(key))
	}
	p.deliverUntilShown()
	if actual := pagetest.Evaluate[int](p.browser, "keySeekCount"); actual != 0 {
		t.Errorf("the keys started %d seeks, expected none", actual)
	}
	p.checkRecording()
	p.browser.WaitUntil(fmt.Sprint("possibleIndexes.size == ", p.publishedCount))
	if status := p.Status(); status.MissedCount != 0 {
		t.Errorf("%d segments missed, expected none", status.MissedCount)
	}
}

func TestPausedPageMissesNothingAndResumesLive(t *testing.T) {
	longtest.Require(t)
	const pausedCount = 8
	p := startPageTest(t)
	p.deliverUntilShown()
	p.browser.WaitUntil("!video.paused && !pause.click()")
	firstPaused := p.publishedCount
	p.deliverSegments(pausedCount)
	p.browser.WaitForText("#state", "Paused")
	p.browser.WaitForText("#pause", "Play")
	p.browser.Click("#pause")
	p.deliverUntilShown()
	shown := p.checkRecording()
	const minSkippedCount = pausedCount - 5
	if missedCount := p.Status().MissedCount; slices.Contains(shown, firstPaused) || missedCount > p.publishedCount-pagetest.Evaluate[int](p.browser, "certainIndexes.size")-minSkippedCount {
		t.Errorf("showed %v of %d segments with %d missed, expected %d or more from %d on to be neither", shown, p.publishedCount, missedCount, minSkippedCount, firstPaused)
	}
}

func TestPageStatesTheEndOnlyAfterTheLastPicture(t *testing.T) {
	p := startPageTest(t)
	p.deliverUntilShown()
	p.checkRecording()
	if pagetest.Evaluate[bool](p.browser, `shownLabels.has("Ended")`) {
		t.Error("the page said Ended while the picture moved")
	}
}

func TestPageThatTheBrowserBlocksCountsNoMiss(t *testing.T) {
	longtest.Require(t)
	for name, test := range map[string]struct{ script, expectedNotice string }{
		"hidden tab": {script: `Object.defineProperty(document, "hidden", { value: true }); Hls.prototype.attachMedia = () => {}`},
		"unsupported codec": {
			script:         `MediaSource.prototype.addSourceBuffer = () => { throw new DOMException("", "NotSupportedError"); }`,
			expectedNotice: "This browser cannot play the stream",
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPageTest(t)
			pagetest.Evaluate[any](p.browser, test.script+"; null")
			for test.expectedNotice != "" && !strings.Contains(pagetest.Evaluate[string](p.browser, "notice.textContent"), test.expectedNotice) {
				p.deliverSegments(1)
			}
			p.deliverSegments(2)
			p.waitForLastSegment()
			if status := p.Status(); status.MissedCount != 0 {
				t.Errorf("%d segments missed and %d on time, expected no miss", status.MissedCount, status.OnTimeCount)
			}
		})
	}
}

// After a gap in the audio, hls.js can stop delivering playable segments without an error.
func TestPageReplacesAPlayerThatStallsWithoutAnError(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	pagetest.Evaluate[any](p.browser, `{
		const trigger = Hls.prototype.trigger;
		Hls.prototype.trigger = function (...values) {
			Hls.prototype.trigger = trigger;
			globalThis.isPlayerStopped = true;
			setTimeout(() => this.stopLoad());
			return trigger.apply(this, values);
		};
	}; globalThis.isPlayerStopped = false; null`)
	p.deliverAcrossStop()
}

// deliverAcrossStop continues the stream until the page has recovered from the stop of its player, and checks the counts.
func (p *pageTest) deliverAcrossStop() {
	p.t.Helper()
	for !pagetest.Evaluate[bool](p.browser, "isPlayerStopped") {
		p.deliverSegments(1)
	}
	p.deliverSegments(2)
	p.deliverUntilShown()
	p.checkUnshownSegmentsAreMissed()
}

// hls.js omits FRAG_BUFFERED for a segment that it is appending when it stops.
func TestPageCountsASegmentThatAStoppedPlayerStillAppended(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	p.deliverUntilShown()
	pagetest.Evaluate[any](p.browser, `{
		const trigger = Hls.prototype.trigger;
		Hls.prototype.trigger = function (...values) {
			if (values[0] != Hls.Events.FRAG_BUFFERED) return trigger.apply(this, values);
			Hls.prototype.trigger = trigger;
			globalThis.isPlayerStopped = true;
			this.stopLoad();
		};
	}; globalThis.isPlayerStopped = false; null`)
	p.deliverAcrossStop()
}

// Each segment is the second of a new encoder. Its audio starts after its keyframe, and ends early as after SIGINT.
func TestPageShowsTheFMP4SegmentAfterADiscontinuity(t *testing.T) {
	p := startPageTest(t)
	p.segments = make([]live.Payload, 18)
	for index := range p.segments {
		arguments := strings.NewReplacer("2*T", fmt.Sprintf("2*(T+%d)", 2*index-2), "-i sine -t 120", "-i sine=duration=3.92 -t 4").Replace(filmArguments)
		encoder := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments+" -hls_segment_type fmp4 film.m3u8")...)
		encoder.Dir = t.TempDir()
		output, err := encoder.CombinedOutput()
		initSection, initErr := os.ReadFile(filepath.Join(encoder.Dir, "init.mp4"))
		media, mediaErr := os.ReadFile(filepath.Join(encoder.Dir, "film1.m4s"))
		if err = errors.Join(err, initErr, mediaErr); err != nil {
			t.Fatalf("ffmpeg: %v\n%s", err, output)
		}
		p.segments[index] = live.Payload{InitSection: initSection, Media: media}
	}
	p.nextPublication = p.config.Host.LocalTime() // On a loaded machine the encoding is slower than real time.
	for !pagetest.Evaluate[bool](p.browser, "[...certainIndexes].some((index) => certainIndexes.has(index - 1) && certainIndexes.has(index - 2))") {
		if p.publishedCount == len(p.segments) {
			t.Fatalf("the picture moved in the segments %v, expected three consecutive ones", pagetest.Evaluate[[]int](p.browser, "[...certainIndexes]"))
		}
		p.deliverSegments(1)
	}
}
