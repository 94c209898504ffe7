// Package hls connects a live stream to encoders and players through HTTP Live
// Streaming (RFC 8216).
//
// Ingest reads an encoder's playlist. A Window holds the segments that a viewer has
// released, and a Server offers them on loopback. A Window is checked against the
// clock at each request, so a device that wakes from suspend serves nothing stale.
// Window and Server are safe for concurrent use. Nothing but the Server's address
// survives a restart.
package hls

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// How long after its deadline a segment stays listed and available, in target
// durations. Players start three segments from the end, and may fetch a segment
// from a playlist that they loaded earlier.
const (
	listedDurations    = 4
	availableDurations = 6
)

// Segment is one media segment.
type Segment struct {
	// InitSection is the fMP4 initialization section. It is empty for MPEG-TS.
	InitSection []byte
	Media       []byte
	Duration    time.Duration
	// IsDiscontinuity reports that the segment does not continue the previous one.
	IsDiscontinuity bool
}

// Window is a sliding media playlist and its segments.
type Window struct {
	now      func() time.Duration
	onListed func()

	mutex   sync.Mutex
	entries []windowEntry
	// last is the newest entry, without its media, even after it has expired.
	last           windowEntry
	targetDuration time.Duration
	isEnded        bool
	added          chan struct{} // closed and replaced by Add
	// unlistedCount segments were added since the last request for the playlist, at requestedAt.
	unlistedCount int
	requestedAt   time.Duration
	hasPlayer     bool
}

type windowEntry struct {
	Segment
	// number names the segment in URLs. It never repeats, and has gaps.
	number   uint64
	deadline time.Duration
	// The two sequence numbers have no gaps. Each counts this entry.
	mediaSequence         uint64
	discontinuitySequence uint64
}

// NewWindow returns an empty Window whose deadlines are on the clock now. It calls
// onListed, which must not block, when a playlist lists a segment for the first time.
func NewWindow(now func() time.Duration, onListed func()) *Window {
	return &Window{now: now, onListed: onListed, targetDuration: time.Second, added: make(chan struct{})}
}

// Add appends a segment, whose number must exceed all earlier ones, and keeps its
// slices. A gap in the numbers becomes a discontinuity. It returns false, and adds
// nothing, after the deadline. That check and the addition are atomic for every
// request, however long the process is descheduled.
func (w *Window) Add(number uint64, segment Segment, deadline time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.now() > deadline {
		return false
	}
	entry := windowEntry{Segment: segment, number: number, deadline: deadline}
	if w.last.number == 0 {
		// Starting at number keeps the sequence ascending across a restart.
		entry.mediaSequence, entry.IsDiscontinuity = number, false
	} else {
		entry.mediaSequence, entry.discontinuitySequence = w.last.mediaSequence+1, w.last.discontinuitySequence
		if entry.IsDiscontinuity || number != w.last.number+1 || !bytes.Equal(entry.InitSection, w.last.InitSection) {
			entry.IsDiscontinuity = true
			entry.discontinuitySequence++
		}
	}
	w.targetDuration = max(w.targetDuration, segment.Duration.Round(time.Second))
	w.entries = append(slices.Clone(w.selectEntries(availableDurations)), entry)
	w.last, w.isEnded = entry, false
	w.last.Media = nil
	w.unlistedCount++
	close(w.added)
	w.added = make(chan struct{})
	return true
}

// End marks the playlist as complete, until the next Add.
func (w *Window) End() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isEnded = true
}

// CountUnlisted returns the number of segments that an open player has yet to be told
// of. It is zero if no player is reloading the playlist.
func (w *Window) CountUnlisted() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasPlayer || w.now()-w.requestedAt > listedDurations*w.targetDuration {
		return 0
	}
	return w.unlistedCount
}

// selectEntries returns the entries whose deadline passed at most durationCount
// target durations ago. It requires w.mutex.
func (w *Window) selectEntries(durationCount int) []windowEntry {
	entries, oldest := w.entries, w.now()-time.Duration(durationCount)*w.targetDuration
	for len(entries) > 0 && entries[0].deadline < oldest {
		entries = entries[1:]
	}
	return entries
}

func (w *Window) findSegment(number uint64) (Segment, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range w.selectEntries(availableDurations) {
		if entry.number == number {
			return entry.Segment, true
		}
	}
	return Segment{}, false
}

// findInitSection returns the section that a discontinuity sequence uses.
func (w *Window) findInitSection(discontinuitySequence uint64) ([]byte, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range w.entries {
		if entry.discontinuitySequence == discontinuitySequence {
			return entry.InitSection, true
		}
	}
	return nil, false
}

// formatPlaylist returns the playlist, or "" if it has no segment, and a channel
// that is closed when the next segment is added.
func (w *Window) formatPlaylist() (string, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unlistedCount > 0 {
		w.onListed()
	}
	w.unlistedCount, w.requestedAt, w.hasPlayer = 0, w.now(), true
	entries := w.selectEntries(listedDurations)
	if len(entries) == 0 {
		return "", w.added
	}
	discontinuitySequence := entries[0].discontinuitySequence
	if entries[0].IsDiscontinuity {
		discontinuitySequence-- // Its tag is still listed, and the player counts that.
	}
	var text strings.Builder
	fmt.Fprintf(&text, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n", w.targetDuration/time.Second)
	fmt.Fprintf(&text, "#EXT-X-MEDIA-SEQUENCE:%d\n", entries[0].mediaSequence)
	fmt.Fprintf(&text, "#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", discontinuitySequence)
	for index, entry := range entries {
		entry.writeTags(&text, index == 0)
	}
	if w.isEnded {
		text.WriteString("#EXT-X-ENDLIST\n")
	}
	return text.String(), w.added
}

func (e *windowEntry) writeTags(text *strings.Builder, isFirst bool) {
	if e.IsDiscontinuity {
		text.WriteString("#EXT-X-DISCONTINUITY\n")
	}
	if len(e.InitSection) > 0 && (isFirst || e.IsDiscontinuity) {
		fmt.Fprintf(text, "#EXT-X-MAP:URI=\"init/%d.mp4\"\n", e.discontinuitySequence)
	}
	extension, _ := e.describeContainer()
	fmt.Fprintf(text, "#EXTINF:%.3f,\nsegments/%d%s\n", e.Duration.Seconds(), e.number, extension)
}

func (s *Segment) describeContainer() (extension, mediaType string) {
	if len(s.InitSection) > 0 {
		return ".m4s", "video/mp4"
	}
	return ".ts", "video/mp2t"
}
