package hls

import (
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
	state              deliveryState
}

type deliveryState uint8

const (
	// deliveryPending means that no player has fetched the segment.
	deliveryPending deliveryState = iota
	// deliverySettled means that a player has fetched it, or that none was playing.
	deliverySettled
	// deliveryLost means that an open player did not play it. This state is final.
	deliveryLost
)

// playerActivity is what a Window knows of its players, which it does not tell apart.
type playerActivity struct {
	// requestedAt is the time of the last request, if hasRequested is set. It omits any suspend.
	requestedAt  time.Duration
	hasRequested bool
	// waitingCount is the number of playlist requests that are in progress.
	waitingCount int
	// hasFetched reports that the player has fetched a segment since it was opened.
	hasFetched bool
	// lastServed is the highest number that a player has fetched.
	lastServed uint64
	// canDetectNewFFmpeg reports that ffmpeg's last playlist request used a persistent connection, or got the end.
	canDetectNewFFmpeg bool
}

func (w *Window) isPlayerOpenLocked() bool {
	return w.player.waitingCount > 0 || w.player.hasRequested && w.now()-w.player.requestedAt <= listedDurations*w.targetDuration
}

func (w *Window) recordRequest() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.now()
	if !w.isPlayerOpenLocked() {
		w.player.hasFetched = false
		w.settlePendingLocked(func(released release) bool { return released.deadline < now })
	}
	w.player.requestedAt, w.player.hasRequested = now, true
}

// recordFFmpegPlaylistRequest detects a new ffmpeg player, which may choose its first segment. ffmpeg opens
// a playlist with "Connection: close" and, unless http_persistent is off, reloads it with "keep-alive".
func (w *Window) recordFFmpegPlaylistRequest(isPersistent bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.player.canDetectNewFFmpeg && !isPersistent {
		w.player.hasFetched = false
	}
	w.player.canDetectNewFFmpeg = isPersistent
}

// recordFFmpegEnd records that ffmpeg got an ended playlist, which it never reloads.
func (w *Window) recordFFmpegEnd() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.player.canDetectNewFFmpeg = true
}

// addWaitingRequests keeps a player open while its request waits for a segment.
func (w *Window) addWaitingRequests(count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.player.waitingCount += count
}

func (w *Window) settlePendingLocked(isSelected func(release) bool) {
	for index, released := range w.releases {
		if released.state == deliveryPending && isSelected(released) {
			w.releases[index].state = deliverySettled
		}
	}
}

func (w *Window) markLostLocked(isSelected func(release) bool) {
	for index, released := range w.releases {
		if released.state != deliveryLost && isSelected(released) {
			w.releases[index].state = deliveryLost
			w.lostCount++
		}
	}
}

// recordFetchLocked lets a player choose its first segment, so that it has lost no earlier one.
func (w *Window) recordFetchLocked(number uint64) {
	w.settlePendingLocked(func(released release) bool {
		return released.number == number || released.number < number && !w.player.hasFetched
	})
	w.player.hasFetched, w.player.lastServed = true, max(w.player.lastServed, number)
	w.onServed()
}

// recordSkip records that the page did not show the segments from first to last, fetched or not.
func (w *Window) recordSkip(first, last uint64, wasPaused bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isSkipped := func(released release) bool { return first <= released.number && released.number <= last }
	if wasPaused {
		w.settlePendingLocked(isSkipped)
	} else {
		w.markLostLocked(isSkipped)
	}
}

// TakeLostCount returns the number of released segments that an open player has lost since the
// previous call: those withdrawn or passed over before it fetched them, and those that the page skipped.
func (w *Window) TakeLostCount() (count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.now()
	w.markLostLocked(func(released release) bool {
		// Until the deadline, concurrent requests may still arrive out of order.
		return released.state == deliveryPending && released.number < w.player.lastServed && released.deadline < now
	})
	count, w.lostCount = w.lostCount, 0
	return count
}

// CountUnserved returns what TakeLostCount would, if no player made another request.
func (w *Window) CountUnserved() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := w.lostCount
	if w.isPlayerOpenLocked() {
		for _, released := range w.releases {
			if w.isAwaitingFetchLocked(released) {
				count++
			}
		}
	}
	return count
}

func (w *Window) isAwaitingFetchLocked(released release) bool {
	return released.state == deliveryPending && len(w.entries) > 0 && released.number >= w.entries[0].number
}

// WithdrawExpired removes the segments whose deadline precedes resumedAt, the end of a suspend
// that began at suspendedAt. A player that was open then has lost those that it had yet to fetch.
func (w *Window) WithdrawExpired(suspendedAt, resumedAt time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.now()
	w.player.requestedAt = min(now, w.player.requestedAt+now-suspendedAt)
	withdrawnCount := 0
	for withdrawnCount < len(w.entries) && w.entries[withdrawnCount].deadline < resumedAt {
		withdrawnCount++
	}
	if withdrawnCount == 0 {
		return
	}
	lastWithdrawn := w.entries[withdrawnCount-1].number
	if w.isPlayerOpenLocked() {
		w.markLostLocked(func(released release) bool {
			return released.number <= lastWithdrawn && w.isAwaitingFetchLocked(released)
		})
	}
	w.entries = w.entries[withdrawnCount:]
	if lastWithdrawn > w.player.lastServed {
		w.markGapLocked()
	}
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
	// StartDelaySeconds is the time until the page should start to show it. It is negative afterwards.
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
		isListed := slices.ContainsFunc(listed, func(entry windowEntry) bool { return entry.number == released.number })
		state.Segments = append(state.Segments, SegmentState{released.number, (released.deadline + loadMargin - now).Seconds(), released.duration.Seconds(), isListed})
	}
	return state
}
