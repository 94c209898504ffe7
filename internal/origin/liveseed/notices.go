package liveseed

import (
	"context"
	"maps"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

// Notices to a large audience are paced. Queued at once, they and the probes that they cause would delay the
// replies beyond the viewers' timeouts, and every viewer would reconnect (journal/viewer-admission.md).
const (
	// noticeBytes is the egress for a notice, the reply to its probe and the acknowledgements.
	noticeBytes = 480
	// noticeShare is the share of the budget that notices take. A viewer that gets none learns from its next probe.
	noticeShare    = 0.15
	noticeInterval = 250 * time.Millisecond
	// minImmediateNoticeCount viewers are told at once with any budget.
	minImmediateNoticeCount = 64
)

// notifyViewersLocked tells every viewer the state of the stream. A jump of the clock
// may make a viewer play late, so that notice is not paced.
func (s *Seeder) notifyViewersLocked(hasClockJumped bool) {
	stream := s.follower.Stream
	s.config.Logger.Info("live stream changed", "epoch", stream.Epoch, "ended", stream.IsEnded, "viewers", len(s.viewers),
		"seeded_pieces", s.totals.SeededCount, "granted_pieces", s.totals.GrantedCount)
	s.unnotified = maps.Clone(s.viewers)
	count := max(minImmediateNoticeCount, int(s.countNoticesPerInterval()))
	if hasClockJumped {
		count = len(s.unnotified)
	}
	if s.sendNoticesLocked(count, hasClockJumped) {
		s.noticesQueued.Notify()
	}
}

func (s *Seeder) countNoticesPerInterval() float64 {
	return noticeShare * s.config.Limiter.Limits().RefillRate * noticeInterval.Seconds() / noticeBytes
}

// sendNoticesLocked tells up to count viewers, and reports whether others remain.
func (s *Seeder) sendNoticesLocked(count int, hasClockJumped bool) bool {
	latest, _ := s.checkpoint.getLatest()
	status := &wire.LiveStatus{HasClockJumped: hasClockJumped, Ranges: latest.Ranges, FeedIdleTime: s.describeIdleTimeLocked(latest.Stream)}
	if stream := s.follower.Stream; stream.Epoch != 0 {
		status.Stream = stream.Encode()
	}
	for member, viewer := range s.unnotified {
		if count--; count < 0 {
			return true
		}
		viewer.enqueueControl(status)
		delete(s.unnotified, member)
	}
	s.unnotified = nil
	return false
}

// sendQueuedNotices runs until ctx is cancelled.
func (s *Seeder) sendQueuedNotices(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.noticesQueued:
		}
		for hasMore := true; hasMore && wait.Sleep(ctx, noticeInterval); {
			s.mutex.Lock()
			hasMore = s.sendNoticesLocked(max(1, int(s.countNoticesPerInterval())), false)
			s.mutex.Unlock()
		}
	}
}
