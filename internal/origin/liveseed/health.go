package liveseed

import (
	"context"
	"fmt"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/wait"
)

const (
	feedCheckInterval = time.Second
	// relayRetryInterval spaces the attempts to pass on a lost feed's last announcement.
	relayRetryInterval = 15 * time.Second
	// lateAlertDuration is how long the operator is told of one late chunk.
	lateAlertDuration = 30 * time.Second
)

// feedHealth records how the feed's chunks arrive. Times are local.
type feedHealth struct {
	// The last reply and the last complete chunk. Both start as the time of the Seeder's start.
	repliedAt, completedAt time.Duration
	// firstReplyTime is the stream time of the epoch's first reply. An earlier chunk may be late only because this origin was down.
	firstReplyTime time.Duration
	// lateUntil ends the alert about a chunk that was late or incomplete.
	lateUntil time.Duration
	// isEncoderStalled reports that a whole chunk of padding has followed a segment.
	isEncoderStalled bool
	// isIdleReported reports that the viewers have been told that no chunk arrives.
	isIdleReported bool
}

func (s *Seeder) getAgeLocked(now time.Duration, header *live.Header) time.Duration {
	return now - s.follower.Clock.ToLocalTime(header.Published)
}

// describeIdleTimeLocked returns the FeedIdleTime of a wire.LiveStatus for a viewer. It stays zero for
// as long as a takeover lasts, because all viewers would otherwise change their origin.
func (s *Seeder) describeIdleTimeLocked(latest live.Stream) time.Duration {
	idleTime := s.config.Host.LocalTime() - s.health.completedAt
	if latest.Epoch == 0 || latest.IsEnded || idleTime <= latest.ChunkDuration*5/2 {
		return 0
	}
	return idleTime
}

// describeAlertLocked returns Totals.Alert.
func (s *Seeder) describeAlertLocked() string {
	announcement, _ := s.checkpoint.getLatest()
	now, stream := s.config.Host.LocalTime(), announcement.Stream
	// Until a feed connects, only the wall clocks tell the age of the checkpoint on the disk.
	isCheckpointExpired := s.follower.Stream.Epoch == 0 && s.config.Host.WallTime().Sub(announcement.IssuedAt) > live.AnnouncementLifetime
	switch maxIdleTime := stream.ChunkDuration * 7 / 4; {
	case stream.Epoch == 0 || stream.IsEnded || isCheckpointExpired || now-s.health.repliedAt > live.AnnouncementLifetime:
		return ""
	case now-s.health.completedAt > maxIdleTime && (now >= s.health.lateUntil || now-s.health.repliedAt > maxIdleTime):
		return fmt.Sprintf("No live chunk has arrived for over %v. Check the broadcaster and its connection.", maxIdleTime)
	case now < s.health.lateUntil:
		return "Live chunks arrive late from the broadcaster, so viewers may miss them. Lower the bitrate or use a better connection."
	case s.health.isEncoderStalled:
		return "The encoder has stopped delivering segments, so viewers have no picture."
	default:
		return ""
	}
}

// monitorFeed logs each alert and handles the loss of the feed, until ctx is cancelled.
func (s *Seeder) monitorFeed(ctx context.Context) {
	var loggedAlert string
	var relayedVersion uint64
	for wait.Sleep(ctx, feedCheckInterval) {
		alert, isLost := s.checkFeed()
		if alert != "" && alert != loggedAlert {
			s.config.Logger.Warn("the live stream is disrupted", "cause", alert)
		}
		loggedAlert = alert
		announcement, document := s.checkpoint.getLatest()
		if !isLost || announcement.Stream.IsEnded || announcement.Version() <= relayedVersion || s.config.Announce == nil {
			continue
		}
		// The viewers of other origins may know of fewer segments.
		if err := s.config.Announce(ctx, document); err != nil {
			s.config.Logger.Debug("no coordinator received the last announcement of a lost feed", "error", err)
			wait.Sleep(ctx, relayRetryInterval)
			continue
		}
		relayedVersion = announcement.Version()
	}
}

// checkFeed tells the viewers when no chunk arrives, and ends the stream of a feed that is lost.
func (s *Seeder) checkFeed() (alert string, isLost bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isLost = s.config.Host.LocalTime()-s.health.repliedAt > live.FeedTimeout
	latest, _ := s.checkpoint.getLatest()
	isIdle := s.describeIdleTimeLocked(latest.Stream) > 0
	if stream := &s.follower.Stream; isLost && stream.Epoch != 0 && !stream.IsEnded {
		stream.IsEnded = true
		s.notifyViewersLocked(false)
	} else if isIdle && !s.health.isIdleReported {
		s.notifyViewersLocked(false)
	}
	s.health.isIdleReported = isIdle
	return s.describeAlertLocked(), isLost
}
