package hls

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxReleaseCount bounds Window.releases, at over four hours of 4 s segments.
	maxReleaseCount = 4096
	// describedReleaseCount exceeds the number of released segments whose playing time has not ended.
	describedReleaseCount = 32
)

// release is what a Window keeps of a segment, also after its media has expired.
type release struct {
	number             uint64
	deadline, duration time.Duration
	// isShown reports that some page has shown it, so that the skip of another page is no miss.
	isSkipped, isShown bool
}

// RestoreReleases lets the page report a skip of the segments that the previous process released, in ascending order.
func (w *Window) RestoreReleases(numbers []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, number := range numbers {
		w.releases = append(w.releases, release{number: number})
	}
}

func (w *Window) recordShown(number uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index, isFound := slices.BinarySearchFunc(w.releases, number, func(released release, number uint64) int { return cmp.Compare(released.number, number) }); isFound {
		w.releases[index].isShown = true
	}
}

// recordSkip records that the page did not show the segments from first to last. It returns the
// released ones among them that no page has reported before.
func (w *Window) recordSkip(first, last uint64) (numbers []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.recordSkipLocked(first, last)
}

func (w *Window) recordSkipLocked(first, last uint64) (numbers []uint64) {
	for index, released := range w.releases {
		if first <= released.number && released.number <= last && !released.isSkipped && !released.isShown {
			w.releases[index].isSkipped, numbers = true, append(numbers, released.number)
		}
	}
	return numbers
}

// WithdrawExpired removes the segments whose deadline precedes resumedAt, the end of a suspend. Unless isProved is set, those
// that have not expired on the window's clock may be withdrawn early. It returns the ones among them that no player has fetched, as skipped.
func (w *Window) WithdrawExpired(resumedAt time.Duration, isProved bool) (skipped []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var lastWithdrawn uint64
	for len(w.entries) > 0 && w.entries[0].deadline < resumedAt {
		if entry := w.entries[0]; !isProved && entry.number > w.lastServed && entry.deadline >= w.now() {
			skipped = append(skipped, w.recordSkipLocked(entry.number, entry.number)...)
		}
		lastWithdrawn, w.entries = w.entries[0].number, w.entries[1:]
	}
	if lastWithdrawn > w.lastServed {
		w.markGapLocked()
	}
	return skipped
}

// ShortenDeadlines moves every deadline earlier by lostTime, which the clock is known to have omitted.
func (w *Window) ShortenDeadlines(lostTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range w.entries {
		w.entries[index].deadline -= lostTime
	}
	for index := range w.releases {
		w.releases[index].deadline -= lostTime
	}
}

// PlaylistState is what the player page needs to show each segment at its time.
type PlaylistState struct {
	// Segments has the latest released segments in ascending order, listed or not.
	Segments []SegmentState `json:"segments"`
}

// SegmentState describes one released segment.
type SegmentState struct {
	Number uint64 `json:"number"`
	// StartDelaySeconds is the time until the deadline, by which the page must start to show it. It is negative afterwards.
	StartDelaySeconds float64 `json:"start_delay_seconds"`
	DurationSeconds   float64 `json:"duration_seconds"`
	IsListed          bool    `json:"listed"`
}

// DescribePlaylist returns the current state of the playlist.
func (w *Window) DescribePlaylist() PlaylistState {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state, listed, now := PlaylistState{Segments: []SegmentState{}}, w.selectListedLocked(), w.now()
	for _, released := range w.releases[max(0, len(w.releases)-describedReleaseCount):] {
		if released.duration == 0 {
			continue // The previous process released it.
		}
		isListed := slices.ContainsFunc(listed, func(entry windowEntry) bool { return entry.number == released.number })
		state.Segments = append(state.Segments, SegmentState{released.number, (released.deadline - now).Seconds(), released.duration.Seconds(), isListed})
	}
	return state
}
