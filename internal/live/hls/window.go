// Package hls connects a live stream to encoders and players through HTTP Live
// Streaming (RFC 8216).
//
// Ingest reads an encoder's playlist. A Window holds the segments that a viewer has
// released, and a Player serves them over HTTP. A Window is checked against the
// clock at each request, and its viewer withdraws what expired during a suspend.
// Window and Player are safe for concurrent use. Nothing survives a restart.
package hls

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// listedDurations target durations after its deadline a segment leaves the playlist. Players start three segments from the end.
	listedDurations = 4
	// minSegmentCount is the length of a playlist at which any player can start, and below which
	// it does not shrink. RFC 8216 requires three, but VLC skips two and needs four
	// (journal/live-playlist.md).
	minSegmentCount = 6
)

// Segment is one media segment.
type Segment struct {
	// InitSection is the fMP4 initialization section. It is empty for MPEG-TS.
	InitSection []byte
	Media       []byte
	Duration    time.Duration
	// TargetDuration is the encoder's limit on Duration, or zero if unknown.
	TargetDuration time.Duration
	// IsDiscontinuity reports that the segment does not continue the previous one.
	IsDiscontinuity bool
	Tracks          []Track
}

// Window is a sliding media playlist and its segments.
type Window struct {
	now func() time.Duration

	mutex   sync.Mutex
	entries []windowEntry
	// last is the newest entry, without its media, even after it has expired.
	last windowEntry
	// firstListable is the lowest number that the playlist may still list.
	firstListable  uint64
	targetDuration time.Duration
	isEnded        bool
	changed        wait.Broadcast // notified by Add and End
	// hasPendingGap makes the next entry a discontinuity.
	hasPendingGap bool
	// earlierSegmentCount is the argument of SetEarlierSegmentCount.
	earlierSegmentCount uint64
	earlierTimeline     Timeline

	// lastServed is the highest number that a player has fetched.
	lastServed uint64
	releases   []release // ascending
}

type windowEntry struct {
	Segment
	// number names the segment in URLs. It never repeats, and has gaps.
	number            uint64
	addedAt, deadline time.Duration
	// It stays available for retention after its deadline.
	retention time.Duration
	// longestPlaylist is the duration of the longest playlist that has listed it.
	longestPlaylist time.Duration
	// isListed holds as of the last Add.
	isListed bool
	format   format
	// formatID is the number of the first in a run of entries with one format.
	formatID uint64
	// The two sequence numbers have no gaps. Each counts this entry.
	mediaSequence         uint64
	discontinuitySequence uint64
	// isSwitch marks a discontinuity that in-band parameter sets make needless. switchCount counts this entry.
	isSwitch    bool
	switchCount uint64
	demuxing    []byte
	// decodeTimeSeconds is that of the first fMP4 sample. With timeOffsetSeconds added it never goes back.
	decodeTimeSeconds, timeOffsetSeconds float64
}

// NewWindow returns an empty Window whose deadlines are on the clock now.
func NewWindow(now func() time.Duration) *Window {
	return &Window{now: now, targetDuration: time.Second}
}

// SetEarlierSegmentCount states how many segments were played or missed before the next one.
// Only the first Add uses it: an earlier process may have served those to a player that is still
// open, with discontinuity sequence numbers below count.
func (w *Window) SetEarlierSegmentCount(count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.earlierSegmentCount = uint64(count)
}

// Add appends a segment, whose number must exceed all earlier ones, and keeps its
// slices. A gap in the numbers becomes a discontinuity. It returns false, and adds
// nothing, after the deadline. That check and the addition are atomic for every
// request, however long the process is descheduled.
func (w *Window) Add(number uint64, segment Segment, deadline time.Duration) bool {
	entry := windowEntry{Segment: segment, number: number, deadline: deadline, format: segment.detectFormat(), formatID: number, demuxing: segment.describeDemuxing()}
	entry.decodeTimeSeconds = segment.readDecodeTime()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry.addedAt = w.now()
	if entry.addedAt > deadline {
		return false
	}
	if w.last.number == 0 {
		// Both sequence numbers ascend across a restart.
		entry.mediaSequence, entry.discontinuitySequence, entry.IsDiscontinuity = number, w.earlierSegmentCount, w.earlierSegmentCount > 0
		if entry.IsDiscontinuity {
			entry.timeOffsetSeconds = entry.computeTimeOffset(w.earlierTimeline)
		}
	} else {
		entry.IsDiscontinuity = entry.IsDiscontinuity || w.hasPendingGap
		entry.linkTo(&w.last)
	}
	w.releases = append(w.releases[max(0, len(w.releases)+1-maxReleaseCount):], release{number: number, deadline: deadline, duration: segment.Duration})
	// No tag cancels EXT-X-MAP, and a player cannot start with a playlist of two formats.
	isNewPlaylist := entry.formatID == number || len(w.selectListedLocked()) == 0
	w.entries = append(slices.Clone(w.selectAvailableLocked()), entry)
	if isNewPlaylist {
		w.firstListable = number
	}
	w.targetDuration = max(w.targetDuration, segment.TargetDuration, segment.Duration.Round(time.Second))
	for _, track := range segment.Tracks {
		w.targetDuration = max(w.targetDuration, track.Duration.Round(time.Second))
	}
	w.extendRetentionLocked(entry)
	w.last, w.isEnded, w.hasPendingGap = entry, false, false
	w.last.Media, w.last.Tracks = nil, nil
	w.changed.Notify()
	return true
}

// extendRetentionLocked follows RFC 8216, 6.2.2: a segment that has left the playlist stays available for its duration
// plus that of the longest playlist that listed it. It leaves no later than the playlist with newest expires.
func (w *Window) extendRetentionLocked(newest windowEntry) {
	listed := w.selectListedLocked()
	for index := range w.entries {
		entry := &w.entries[index]
		removedAt := max(newest.addedAt, entry.deadline+listedDurations*w.targetDuration)
		if index >= len(w.entries)-len(listed) {
			entry.longestPlaylist, entry.isListed = max(entry.longestPlaylist, sumDurations(listed)), true
			removedAt = newest.deadline + listedDurations*w.targetDuration
		} else if entry.isListed {
			entry.isListed = false
		} else {
			continue
		}
		entry.retention = removedAt + entry.Duration + entry.longestPlaylist - entry.deadline
	}
}

// linkTo sets the fields that depend on the previous entry.
func (e *windowEntry) linkTo(previous *windowEntry) {
	e.mediaSequence, e.discontinuitySequence, e.switchCount = previous.mediaSequence+1, previous.discontinuitySequence, previous.switchCount
	if e.format == previous.format {
		e.formatID, e.timeOffsetSeconds = previous.formatID, previous.timeOffsetSeconds
	}
	isContinuous := !e.IsDiscontinuity && e.number == previous.number+1 && e.format == previous.format
	if !isContinuous && e.format == previous.format {
		e.timeOffsetSeconds = e.computeTimeOffset(previous.getTimeline())
	}
	if isContinuous && bytes.Equal(e.InitSection, previous.InitSection) {
		return
	}
	e.IsDiscontinuity = true
	e.discontinuitySequence++
	if isContinuous && bytes.Equal(e.demuxing, previous.demuxing) && e.insertParameterSets() != nil {
		e.isSwitch = true
		e.switchCount++
	}
}

// markGapLocked makes a discontinuity of the oldest entry or, without one, of the next.
func (w *Window) markGapLocked() {
	if len(w.entries) == 0 {
		w.hasPendingGap = true
		return
	}
	oldest := w.entries[0]
	for index := range w.entries {
		if !oldest.IsDiscontinuity {
			w.entries[index].discontinuitySequence++
		} else if oldest.isSwitch {
			w.entries[index].switchCount--
		}
	}
	w.entries[0].IsDiscontinuity, w.entries[0].isSwitch = true, false
	newest := w.entries[len(w.entries)-1]
	w.last.discontinuitySequence, w.last.switchCount = newest.discontinuitySequence, newest.switchCount
}

// End marks the playlist as complete, until the next Add.
func (w *Window) End() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isEnded = true
	w.changed.Notify()
}

// Clear forgets every segment, for a new period of watching.
func (w *Window) Clear() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.entries, w.last, w.isEnded, w.hasPendingGap = nil, windowEntry{}, false, false
	w.releases, w.earlierTimeline = nil, Timeline{}
}

func (w *Window) isBufferedLocked() bool {
	count := len(w.selectListedLocked())
	return count >= minSegmentCount || count > 0 && w.isEnded
}

// selectListedLocked returns the entries of the playlist. Those that make up its minimum
// length expire together with its newest entry.
func (w *Window) selectListedLocked() []windowEntry {
	recent := w.selectRecentLocked()
	if len(recent) == 0 {
		return nil
	}
	entries, minDuration := w.entries, minSegmentCount*w.targetDuration
	for entries[0].number < w.firstListable || len(entries) > max(len(recent), minSegmentCount) && sumDurations(entries[1:]) >= minDuration {
		entries = entries[1:]
	}
	return entries
}

func (w *Window) selectAvailableLocked() []windowEntry {
	entries, now := w.entries, w.now()
	for len(entries) > 0 && entries[0].deadline+entries[0].retention < now {
		entries = entries[1:]
	}
	return entries
}

func sumDurations(entries []windowEntry) (total time.Duration) {
	for _, entry := range entries {
		total += entry.Duration
	}
	return total
}

// selectRecentLocked returns the entries whose deadline passed at most listedDurations ago.
func (w *Window) selectRecentLocked() []windowEntry {
	entries, oldest := w.entries, w.now()-listedDurations*w.targetDuration
	for len(entries) > 0 && entries[0].deadline < oldest {
		entries = entries[1:]
	}
	return entries
}

// takeSegment returns a segment for a player, and records it as served.
func (w *Window) takeSegment(number uint64) (windowEntry, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range w.selectAvailableLocked() {
		if entry.number == number {
			w.lastServed = max(w.lastServed, number)
			return entry, true
		}
	}
	return windowEntry{}, false
}

// findInitSection returns the section that a discontinuity sequence uses.
func (w *Window) findInitSection(track int, discontinuitySequence uint64) ([]byte, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range w.entries {
		if entry.discontinuitySequence == discontinuitySequence {
			segment, isFound := entry.selectTrack(track)
			return segment.InitSection, isFound
		}
	}
	return nil, false
}

// hasFormatChangedAfter reports whether a player that started at segment number cannot continue,
// because the format has changed or this process released no such segment.
func (w *Window) hasFormatChangedAfter(number uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.last.number == 0 || w.last.formatID > number
}

// findNewest returns the zero value if no segment is available.
func (w *Window) findNewest() Segment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.entries) == 0 {
		return Segment{}
	}
	return w.entries[len(w.entries)-1].Segment
}
