package viewer

import (
	"time"

	"pollen/internal/live"
)

// initialOutage is the part of an outage of the feed that preceded the opening of the player. Its
// segments get their numbers only when the feed returns, so they look like later ones.
type initialOutage struct {
	duration     time.Duration
	droppedCount int
}

// recordFeedIdleTimeLocked applies the FeedIdleTime of an origin's status. After live.FeedTimeout
// the stream has ended, and the next one numbers no segment of the outage.
func (s *session) recordFeedIdleTimeLocked(now, idleTime time.Duration) {
	if idleTime <= live.FeedTimeout {
		s.outage.duration = max(s.outage.duration, idleTime-(now-s.waiting.startedAt))
	}
}

// dropOutageSegmentsLocked removes the segments of the initialOutage from the playout, before the first
// outcome. The encoder may have stopped too, so it keeps as many as fit into the time since.
func (s *session) dropOutageSegmentsLocked(now time.Duration) {
	if s.hasOutcome || s.hasRestoredCounts || !s.hasJoinedLocked() {
		return
	}
	stream, openDuration := s.follower.Stream, now-s.waiting.startedAt
	keptCount := int(openDuration / stream.ChunkDuration)
	if epochAge := s.follower.Clock.ToStreamTime(now); epochAge < openDuration { // Its segments may be short.
		keptCount = max(keptCount, int(epochAge/stream.MinChunkSpacing()))
	}
	if count := s.playout.DropOldest(int(s.outage.duration/stream.ChunkDuration)-s.outage.droppedCount, keptCount+1, stream.Epoch); count > 0 {
		s.outage.droppedCount += count
		s.viewer.counts.FirstSegment = s.playout.NextOutcome()
	}
}
