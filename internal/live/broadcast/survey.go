package broadcast

import (
	"context"
	"slices"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/catalog"
)

const (
	// surveyTimeout is how long a starting broadcaster waits for the first origin's checkpoint, and then for the others.
	surveyTimeout = 2 * time.Second
	// recoveryTimeout is the silence after which padding replaces another broadcaster, so that its stream does not expire.
	recoveryTimeout = live.FeedTimeout - dialTimeout
)

// originSurvey is what the origins have told a starting broadcaster. It performs no I/O.
type originSurvey struct {
	// answeredOrigins has their addresses, and stoppedOrigins those that have refused a connection.
	answeredOrigins, stoppedOrigins map[string]bool
	// latest is the highest checkpoint, first seen at local time latestSeenAt.
	latest       live.Announcement
	latestSeenAt time.Duration
	// hasCurrentAnswer reports that an origin had not lost its feed, so that no standby had a cause to replace that.
	hasCurrentAnswer bool
	// hasRestartedOrigin reports that an origin had just started, without a checkpoint of this broadcaster's last run.
	hasRestartedOrigin bool
	// workingUntil, unless zero, is the local time until which latest shows a broadcaster that publishes segments.
	workingUntil time.Duration
}

func (s *originSurvey) addObservation(now time.Duration, observed observation, ownEpoch uint64) {
	s.answeredOrigins[observed.address] = true
	s.hasRestartedOrigin = s.hasRestartedOrigin || !observed.isMeasured && observed.idleTime < surveyTimeout && observed.checkpoint.Stream.Epoch != ownEpoch
	s.hasCurrentAnswer = s.hasCurrentAnswer || observed.isMeasured && now-observed.signedAt <= getSilenceTimeout(observed.checkpoint)
	if observed.checkpoint.Version() > s.latest.Version() {
		if s.workingUntil = 0; observed.isMeasured && observed.checkpoint.Stream.Epoch != ownEpoch && mayFollowSegment(observed.checkpoint, s.latest) {
			s.workingUntil = observed.signedAt + getSilenceTimeout(observed.checkpoint)
		}
		s.latest, s.latestSeenAt = observed.checkpoint, now
	}
}

// mayFollowSegment returns false if checkpoint follows padding. Unless previous is of the same run, only the position's age shows that.
func mayFollowSegment(checkpoint, previous live.Announcement) bool {
	stream := checkpoint.Stream
	if stream.Epoch == previous.Stream.Epoch {
		return stream.NextSegment > previous.Stream.NextSegment
	}
	return stream.NextSegment > stream.Epoch && checkpoint.Position.Age <= getMaxSegmentAge(stream)+stream.ChunkDuration
}

// isComplete reports whether none of origins is expected to know a later run or position. One that
// has restarted may have lost the position of a standby, which is about to reconnect.
func (s *originSurvey) isComplete(origins []catalog.Origin, known position) bool {
	isPending := func(origin catalog.Origin) bool {
		return !s.answeredOrigins[origin.Address] && !s.stoppedOrigins[origin.Address]
	}
	expectsStandby := s.hasRestartedOrigin && known.isRunning()
	return s.hasCurrentAnswer || len(s.answeredOrigins) > 0 && !slices.ContainsFunc(origins, isPending) && !expectsStandby
}

func (s *originSurvey) hasEveryAnswer(origins []catalog.Origin) bool {
	return !slices.ContainsFunc(origins, func(origin catalog.Origin) bool { return !s.answeredOrigins[origin.Address] })
}

// hasOtherBroadcaster reports whether another broadcaster has a running stream. A silent one may only be cut off.
func (s *originSurvey) hasOtherBroadcaster(now time.Duration, history feedHistory) bool {
	epoch := s.latest.Stream.Epoch
	silence := now - min(history.activeAt, s.latestSeenAt) // activeAt may depend on a slow wall clock.
	return epoch != 0 && epoch != history.ownEpoch && history.position.isRunning() && silence <= recoveryTimeout
}

// maySupersedeUnseenStandby reports whether the last known stream has not ended, and an epoch that is taken
// from wallTime may exceed that of a standby which has continued it. An origin refuses a lower epoch by itself.
func (s *originSurvey) maySupersedeUnseenStandby(wallTime time.Time, known position) bool {
	nextSegment := known.NextSegment
	if !known.isRunning() {
		if nextSegment = s.latest.Stream.NextSegment; s.latest.Stream.IsEnded || nextSegment <= known.NextSegment {
			return false
		}
	}
	return convertToEpoch(wallTime) >= nextSegment+takeoverMargin
}

// findWaitCause returns why a broadcaster without encoder output must stay off air, or "".
func (f *feed) findWaitCause(survey *originSurvey, origins []catalog.Origin, knownVersion uint64) string {
	lacksAnswer := !survey.hasEveryAnswer(origins)
	lacksKnownRun := knownVersion > survey.latest.Version() && !live.IsEndVersion(knownVersion) && lacksAnswer
	switch {
	case lacksKnownRun || survey.hasOtherBroadcaster(f.config.Host.LocalTime(), f.history):
		return "another broadcaster has the stream; this one replaces it once its encoder delivers a segment"
	case lacksAnswer && survey.maySupersedeUnseenStandby(f.config.Host.WallTime(), f.history.position):
		return "a standby may be continuing the last stream; this broadcaster starts once every origin answers or its encoder delivers a segment"
	default:
		return ""
	}
}

// surveyOrigins learns of the runs on other machines, and returns true once this one may go on air. Its padding
// would replace their segments, so it waits for its encoder while another may have a running stream. knownVersion, unless
// zero, is that of another run's announcement. It returns false if ctx is cancelled or the source ends during that wait.
func (f *feed) surveyOrigins(ctx context.Context, knownVersion uint64) bool {
	refusals := make(chan string)
	observations, stop := f.observeOrigins(ctx, refusals)
	defer stop()
	var logOnce sync.Once
	survey := originSurvey{answeredOrigins: make(map[string]bool), stoppedOrigins: make(map[string]bool)}
	for timeout := time.After(surveyTimeout); ; {
		changed, isSourceEnded := f.backlog.changed.Changed(), f.backlog.isSourceEnded()
		if origins := f.getCatalog().Origins; timeout == nil || survey.isComplete(origins, f.history.position) {
			switch cause := f.findWaitCause(&survey, origins, knownVersion); {
			case f.hasEncoderOutput():
				f.replacesWorkingBroadcaster = survey.workingUntil != 0 && f.config.Host.LocalTime() <= survey.workingUntil
				return true
			case cause != "":
				logOnce.Do(func() { f.config.Logger.Info(cause) })
			case len(survey.answeredOrigins) > 0:
				return true
			}
			if isSourceEnded {
				return false
			}
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		case <-timeout:
			if timeout = nil; len(survey.answeredOrigins) == 0 {
				f.config.Logger.Warn("no origin answers; retrying")
			}
		case address := <-refusals:
			survey.stoppedOrigins[address] = true
		case observed := <-observations:
			if len(survey.answeredOrigins) == 0 {
				timeout = time.After(surveyTimeout)
			}
			survey.addObservation(f.config.Host.LocalTime(), observed, f.history.ownEpoch)
			f.history = f.history.mergeObservation(observed)
		}
	}
}

// hasEncoderOutput also holds for the encoder of the position, which then accounts for every segment.
func (f *feed) hasEncoderOutput() bool {
	return f.hasReceivedMedia() || slices.ContainsFunc(f.backlog.listSegments(f.config.Host.LocalTime()), f.history.position.hasPublished)
}
