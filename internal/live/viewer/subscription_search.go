package viewer

import (
	"context"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// searchInterval spaces the searches for an origin that has the feed. Each costs every viewer a
// handshake at each origin, and all are futile if the broadcaster has failed.
const searchInterval = time.Minute

const (
	// minReturnDelay is the least time between two attempts of a viewer to return to an origin that it prefers.
	minReturnDelay     = 5 * time.Second
	returnProbeTimeout = 10 * time.Second
	// maxLoneAudienceSize is what an origin with a share of 1% states to its only viewer.
	maxLoneAudienceSize = 100
)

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
// the others have been tried. The last origin is left too, for the member's first choice: the audience
// must be divided by the origins' shares when the broadcaster returns.
// isStreamOpen reports that the viewer has a stream without a signed end, of which another origin may know more.
func (o *originSearch) shouldLeave(now time.Duration, status *wire.LiveStatus, originCount int, isAnnounced, isStreamOpen bool) bool {
	if status.FeedIdleTime == 0 && (len(status.Stream) > 0 || !isStreamOpen) {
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
	if originCount == 1 || o.leftCount >= originCount {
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
	if current == nil || !search.shouldLeave(now, status, len(current.Origins), v.isAnnouncedLocked(), s.hasJoinedLocked() && !s.isEndedLocked()) {
		return nil
	}
	s.expectRangesLocked(now, status.Ranges)
	if search.leftCount == len(current.Origins) {
		return errSearchFutile
	}
	return errOriginBehind
}

// waitForPreferredOrigin returns a connection to an origin that precedes address in the member's current order,
// as soon as one has the stream. It returns the zero value once ctx is cancelled.
func (s *session) waitForPreferredOrigin(ctx context.Context, address string) originConnection {
	v := s.viewer
	for wait.Sleep(ctx, minReturnDelay+v.config.Host.RandomDuration(max(2*minReturnDelay, s.computeRetrySpread()))) {
		for rank := 0; rank != v.findRank(address) && rank < len(v.waitForOrigins(ctx)); rank++ {
			origin, err := v.dialOrigin(ctx, rank)
			if err != nil {
				continue
			}
			if s.canSupplyStream(ctx, origin.Conn) {
				return origin
			}
			_ = origin.Close() // Nothing was pending on it.
		}
	}
	return originConnection{}
}

// canSupplyStream probes an origin. It reports whether that has the stream, or no stream is on air.
// It reads up to the reply, which must not be taken for that of a later probe.
func (s *session) canSupplyStream(ctx context.Context, conn *transport.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, returnProbeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for err := conn.Send(&wire.LiveProbe{}); err == nil; {
		var message wire.Message
		message, err = conn.Receive()
		if status, isStatus := message.(*wire.LiveStatus); isStatus && status.IsReply {
			offered, _ := live.DecodeStream(status.Stream) // It is zero without a stream.
			s.viewer.mutex.Lock()
			defer s.viewer.mutex.Unlock()
			isCurrent := offered.Epoch >= s.follower.Stream.Epoch || offered.Epoch == 0 && s.isEndedLocked()
			return isCurrent && status.FeedIdleTime == 0 && !s.isOriginBehindLocked(offered)
		}
	}
	return false
}
