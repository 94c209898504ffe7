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
	// coordinatorRetryInterval spaces the requests to the coordinators about a silent feed.
	coordinatorRetryInterval = 15 * time.Second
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
	// workingUntil is the time until which the last segment shows a working encoder.
	workingUntil time.Duration
	// isIdleReported reports that the viewers have been told that no chunk arrives, and isLostReported
	// that none has for live.FeedTimeout.
	isIdleReported, isLostReported bool
	// announcedVersion is the newest that a coordinator has stated.
	announcedVersion uint64
}

// recordCompleteChunkLocked takes the header of a chunk of the base rendition. A run that continues a stream
// starts with padding, for up to two chunk durations even if its encoder works.
func (s *Seeder) recordCompleteChunkLocked(header *live.Header) {
	latest, _ := s.checkpoint.getLatest()
	now, stream := s.config.Host.LocalTime(), s.follower.Stream
	isSegmentOverdue := header.Segment > header.Epoch || latest.Position.NextSegment > stream.ID && header.Published > 2*stream.ChunkDuration
	s.health.completedAt = now
	if !header.IsPadding() {
		s.health.isEncoderStalled, s.health.workingUntil = false, now+2*stream.ChunkDuration
	} else if header.Duration == 0 && isSegmentOverdue {
		s.health.isEncoderStalled = true
	}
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
	isEndAnnounced := live.IsEndVersion(s.health.announcedVersion) && s.health.announcedVersion > announcement.Version()
	switch maxIdleTime := stream.ChunkDuration * 7 / 4; {
	case stream.Epoch == 0 || stream.IsEnded || isEndAnnounced || isCheckpointExpired || now-s.health.repliedAt > live.AnnouncementLifetime:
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
		alert := s.checkFeed()
		if alert != "" && alert != loggedAlert {
			s.config.Logger.Warn("the live stream is disrupted", "cause", alert)
		}
		loggedAlert = alert
		announcement, document := s.checkpoint.getLatest()
		if s.measureSilence() <= live.FeedTimeout || announcement.Stream.IsEnded || announcement.Version() <= relayedVersion || s.config.Announce == nil {
			continue
		}
		// The viewers of other origins may know of fewer segments.
		if err := s.config.Announce(ctx, document); err != nil {
			s.config.Logger.Debug("no coordinator received the last announcement of a lost feed", "error", err)
			wait.Sleep(ctx, coordinatorRetryInterval)
			continue
		}
		relayedVersion = announcement.Version()
	}
}

// followAnnouncedVersion asks the coordinators while the feed is silent, because they may know
// of an end that this origin has missed. It returns when ctx is cancelled.
func (s *Seeder) followAnnouncedVersion(ctx context.Context) {
	for s.config.FetchVersion != nil && wait.Sleep(ctx, feedCheckInterval) {
		latest, document := s.checkpoint.getLatest()
		if silence := s.measureSilence(); document == nil || latest.Stream.IsEnded || silence <= latest.Stream.MaxUploadTime() || silence > live.AnnouncementLifetime {
			continue
		}
		version, _ := s.config.FetchVersion(ctx) // Without an answer the alert stays.
		s.mutex.Lock()
		s.health.announcedVersion = max(s.health.announcedVersion, version)
		s.mutex.Unlock()
		wait.Sleep(ctx, coordinatorRetryInterval)
	}
}

func (s *Seeder) measureSilence() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.config.Host.LocalTime() - s.health.repliedAt
}

// checkFeed tells the viewers when no chunk arrives, and again when the feed is lost or returns. It returns Totals.Alert.
func (s *Seeder) checkFeed() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest, _ := s.checkpoint.getLatest()
	idleTime := s.describeIdleTimeLocked(latest.Stream)
	isIdle, isLost := idleTime > 0, idleTime > live.FeedTimeout
	if isIdle && !s.health.isIdleReported || isLost != s.health.isLostReported {
		s.notifyViewersLocked(false)
	}
	s.health.isIdleReported, s.health.isLostReported = isIdle, isLost
	return s.describeAlertLocked()
}
