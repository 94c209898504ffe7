package hls

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// maxReloadDelay is below the second of media that VLC has decoded in advance.
const maxReloadDelay = 700 * time.Millisecond

// waitForImminentSegment waits for the next segment if that is just due. VLC reloads only once
// per target duration, and stalls if it misses one. It also stalls if a reload takes a second.
func (w *Window) waitForImminentSegment(ctx context.Context) {
	w.mutex.Lock()
	age, duration, changed, isEnded := w.now()-w.last.addedAt, w.last.Duration, w.changed.Changed(), w.isEnded
	w.mutex.Unlock()
	if !isEnded && age >= max(duration/2, duration-maxReloadDelay) {
		waitForChange(ctx, changed, min(maxReloadDelay, duration*3/2-age))
	}
}

// waitForSequence is a blocking reload: it waits up to three target durations for the
// segment with mediaSequence.
func (w *Window) waitForSequence(ctx context.Context, mediaSequence uint64) {
	w.mutex.Lock()
	mustWait, changed, timeout := !w.isEnded && w.last.mediaSequence < mediaSequence, w.changed.Changed(), 3*w.targetDuration
	w.mutex.Unlock()
	if mustWait {
		waitForChange(ctx, changed, timeout)
	}
}

func waitForChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-changed:
	case <-time.After(timeout):
	}
}

// findContainerChange returns the number of the last segment whose getContainerName differs from its predecessor's, or zero.
func (w *Window) findContainerChange() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := len(w.entries) - 1; index > 0; index-- {
		if w.entries[index].getContainerName() != w.entries[index-1].getContainerName() {
			return w.entries[index].number
		}
	}
	return 0
}

// formatPlaylist returns the media playlist of track, and a channel that is closed when it next grows or
// ends. The playlist is "" if it is empty, or if it is not buffered and mustBeBuffered is set.
// It omits the segments below firstNumber.
func (w *Window) formatPlaylist(track int, firstNumber uint64, mustBeBuffered, hidesSwitches bool) (string, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entries := w.selectListedLocked()
	for len(entries) > 0 && entries[0].number < firstNumber {
		entries = entries[1:]
	}
	if len(entries) == 0 || track > len(entries[0].Tracks) || mustBeBuffered && !w.isBufferedLocked() {
		return "", w.changed.Changed()
	}
	discontinuitySequence := entries[0].discontinuitySequence
	if hidesSwitches {
		discontinuitySequence -= entries[0].switchCount
	}
	if entries[0].hasDiscontinuityTag(hidesSwitches) {
		discontinuitySequence-- // Its tag is still listed, and the player counts that.
	}
	var text strings.Builder
	fmt.Fprintf(&text, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n", w.targetDuration/time.Second)
	if !mustBeBuffered {
		text.WriteString("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n")
	}
	fmt.Fprintf(&text, "#EXT-X-MEDIA-SEQUENCE:%d\n", entries[0].mediaSequence)
	fmt.Fprintf(&text, "#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", discontinuitySequence)
	for index, entry := range entries {
		entry.Segment, _ = entry.selectTrack(track)
		entry.writeTags(&text, index == 0, hidesSwitches)
	}
	if w.isEnded {
		text.WriteString("#EXT-X-ENDLIST\n")
	}
	return text.String(), w.changed.Changed()
}

func (e *windowEntry) hasDiscontinuityTag(hidesSwitches bool) bool {
	return e.IsDiscontinuity && (!e.isSwitch || !hidesSwitches)
}

func (e *windowEntry) writeTags(text *strings.Builder, isFirst, hidesSwitches bool) {
	if e.hasDiscontinuityTag(hidesSwitches) {
		text.WriteString("#EXT-X-DISCONTINUITY\n")
	}
	if len(e.InitSection) > 0 && (isFirst || e.IsDiscontinuity) {
		fmt.Fprintf(text, "#EXT-X-MAP:URI=\"init/%d.mp4\"\n", e.discontinuitySequence)
	}
	extension, _ := e.describeContainer()
	fmt.Fprintf(text, "#EXTINF:%.3f,\nsegments/%d%s\n", e.Duration.Seconds(), e.number, extension)
}
