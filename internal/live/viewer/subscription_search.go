package viewer

import (
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
)

// searchInterval spaces the searches for an origin that has the feed. Each costs every viewer a
// handshake at each origin, and all are futile if the broadcaster has failed.
const searchInterval = time.Minute

// originSearch decides whether to leave an origin that has no feed. It performs no I/O.
type originSearch struct {
	// leftCount origins have been left since startedAt, which is in local time.
	leftCount int
	startedAt time.Duration
	// hasSeenLoss reports that an origin has had no chunk for live.FeedTimeout.
	hasSeenLoss bool
}

// shouldLeave reports whether another origin may have the feed that status lacks. An origin
// cannot tell a lost broadcaster from a lost link, so that loss counts only after
// the others have been tried.
func (o *originSearch) shouldLeave(now time.Duration, status *wire.LiveStatus, originCount int, isAnnounced bool) bool {
	if status.FeedIdleTime == 0 {
		if len(status.Stream) > 0 {
			*o = originSearch{}
		}
		return false
	}
	isLost := status.FeedIdleTime > live.FeedTimeout
	if o.leftCount == 0 || isLost && !o.hasSeenLoss || isAnnounced && now-o.startedAt > searchInterval {
		o.leftCount, o.startedAt = 0, now
	}
	o.hasSeenLoss = o.hasSeenLoss || isLost
	if o.leftCount >= originCount-1 {
		return false
	}
	o.leftCount++
	return true
}

// checkOriginFeed returns errOriginBehind if the viewer should leave the origin that sent status.
func (s *session) checkOriginFeed(search *originSearch, status *wire.LiveStatus) error {
	v := s.viewer
	now, current := v.config.Host.LocalTime(), v.config.Catalog()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if current == nil || !search.shouldLeave(now, status, len(current.Origins), v.isAnnouncedLocked()) {
		return nil
	}
	s.expectRangesLocked(now, status.Ranges)
	return errOriginBehind
}
