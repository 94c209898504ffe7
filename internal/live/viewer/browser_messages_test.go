package viewer

import (
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/longtest"
)

// messageRecorder lists each label that the page sets while the picture has moved since the previous one, and the video plays.
const messageRecorder = `{
	globalThis.movingLabels = new Set();
	let position = video.currentTime, wasPlaying = false;
	new MutationObserver(() => {
		const isPlaying = !video.paused && !video.seeking && video.currentTime != position;
		if (isPlaying && wasPlaying) movingLabels.add(state.textContent);
		[position, wasPlaying] = [video.currentTime, isPlaying];
	}).observe(state, { childList: true });
}; null`

func TestPageMessagesFollowThePicture(t *testing.T) {
	longtest.Require(t)
	p := startPageTest(t)
	pagetest.Run(p.browser, chromedp.EmulateViewport(1280, 600))
	pagetest.Evaluate[any](p.browser, messageRecorder)
	p.deliverUntilShown()
	p.waitForLastSegment()
	p.browser.WaitForText("#state", "Interrupted")
	p.browser.WaitUntil("!notice.hidden && notice.getBoundingClientRect().bottom < innerHeight")
	p.startEpoch(200)
	p.deliverUntilShown()
	p.endStream()
	p.stream.ID = 300
	p.startEpoch(300)
	p.waitForLastSegment()
	p.browser.WaitForText("#notice", "has not started")
	if labels := pagetest.Evaluate[[]string](p.browser, "[...movingLabels]"); len(labels) != 1 || labels[0] != "Live" {
		t.Errorf("labels over a moving picture: %q, expected only Live", labels)
	}
}
