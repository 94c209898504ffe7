package viewer

import (
	"slices"
	"time"

	"pollen/internal/live"
)

// waitingPeriod is the time before a session joins a stream. A viewer that is asleep, cut off or
// restarting when the stream starts has missed the segments that are published meanwhile.
type waitingPeriod struct {
	// startedAt is the local time at which the player was opened.
	startedAt time.Duration
	// At local time confirmedAt an origin had no stream, and the segments below firstUnknown
	// were known to be published. firstUnknown is zero without such a reply.
	confirmedAt  time.Duration
	firstUnknown uint64
}

// newWaitingPeriod continues that of the previous process, if it saved one.
func newWaitingPeriod(v *Viewer) waitingPeriod {
	now := v.config.Host.LocalTime()
	if !v.counts.isWaiting() {
		return waitingPeriod{startedAt: now}
	}
	return waitingPeriod{v.countsSavedAt, v.countsSavedAt, v.counts.FirstSegment}
}

// addLostTime accounts for a suspend that local time omits.
func (w *waitingPeriod) addLostTime(lostTime time.Duration) {
	w.startedAt, w.confirmedAt = w.startedAt-lostTime, w.confirmedAt-lostTime
}

// confirmWaitingLocked records that an origin has no stream.
func (s *session) confirmWaitingLocked(now time.Duration) {
	s.waiting.confirmedAt, s.waiting.firstUnknown = now, max(1, s.waiting.firstUnknown)
	for _, segments := range live.MergeEpochs(s.epochs, s.viewer.announced.ListEpochs()...) {
		s.waiting.firstUnknown = max(s.waiting.firstUnknown, segments.NextSegment)
	}
	s.viewer.countsChanged.Notify()
}

// findFirstOwedLocked returns the first segment that was published during the waiting period, or
// stream.NextSegment. An origin without a stream may only lack the feed of one that has run for
// long, so its reply accounts for no more segments than fit into the time since.
func (s *session) findFirstOwedLocked(now time.Duration, stream live.Stream) uint64 {
	first := stream.NextSegment
	if w := s.waiting; w.firstUnknown != 0 {
		remainingCount := uint64(max(0, now-w.confirmedAt) / stream.ChunkDuration)
		for _, segments := range slices.Backward(live.MergeEpochs(s.epochs, live.Announcement{Stream: stream}.ListEpochs()...)) {
			count := min(remainingCount, segments.NextSegment-min(segments.NextSegment, max(segments.Epoch, w.firstUnknown)))
			if count > 0 {
				first, remainingCount = min(first, segments.NextSegment-count), remainingCount-count
			}
		}
	}
	if s.follower.Clock.ToLocalTime(0) >= s.waiting.startedAt {
		return min(first, stream.Epoch)
	}
	return first
}

// resumeFromWaitingLocked must precede the first join of a playout that continues no earlier one.
func (s *session) resumeFromWaitingLocked(now time.Duration, stream live.Stream) {
	counts := &s.viewer.counts
	if first := s.findFirstOwedLocked(now, stream); first < stream.NextSegment {
		s.playout, counts.FirstSegment, counts.NextSegment = live.ResumePlayout(first), first, first
		s.expectEpochsLocked(now, s.epochs)
	}
}
