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
	// answeredOrigins has their addresses.
	answeredOrigins map[string]bool
	// latest is the highest checkpoint, first seen at local time latestSeenAt.
	latest       live.Announcement
	latestSeenAt time.Duration
	// hasCurrentAnswer reports that an origin had not lost its feed, so that no standby had a cause to replace that.
	hasCurrentAnswer bool
}

func (s *originSurvey) addObservation(now time.Duration, observed observation) {
	s.answeredOrigins[observed.address] = true
	s.hasCurrentAnswer = s.hasCurrentAnswer || observed.isMeasured && now-observed.signedAt <= getSilenceTimeout(observed.checkpoint)
	if observed.checkpoint.Version() > s.latest.Version() {
		s.latest, s.latestSeenAt = observed.checkpoint, now
	}
}

// isComplete reports whether none of origins is expected to know a later run.
func (s *originSurvey) isComplete(origins []catalog.Origin) bool {
	return s.hasCurrentAnswer || s.hasEveryAnswer(origins)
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

// surveyOrigins learns of the runs on other machines, and returns true once this one may go on air. Its padding
// would replace their segments, so it waits for its encoder while another may have a running stream. knownVersion, unless
// zero, is that of another run's announcement. It returns false if ctx is cancelled or the source ends during that wait.
func (f *feed) surveyOrigins(ctx context.Context, knownVersion uint64) bool {
	observations, stop := f.observeOrigins(ctx)
	defer stop()
	logWait := sync.OnceFunc(func() {
		f.config.Logger.Info("another broadcaster has the stream; this one replaces it once its encoder delivers a segment")
	})
	survey := originSurvey{answeredOrigins: make(map[string]bool)}
	for timeout := time.After(surveyTimeout); ; {
		changed, isSourceEnded := f.backlog.changed.Changed(), f.backlog.isSourceEnded()
		if origins := f.getCatalog().Origins; timeout == nil || survey.isComplete(origins) {
			lacksKnownRun := knownVersion > survey.latest.Version() && !live.IsEndVersion(knownVersion) && !survey.hasEveryAnswer(origins)
			switch {
			case f.hasEncoderOutput():
				return true
			case lacksKnownRun || survey.hasOtherBroadcaster(f.config.Host.LocalTime(), f.history):
				logWait()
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
		case observed := <-observations:
			if len(survey.answeredOrigins) == 0 {
				timeout = time.After(surveyTimeout)
			}
			survey.addObservation(f.config.Host.LocalTime(), observed)
			f.history = f.history.mergeObservation(observed)
		}
	}
}

// hasEncoderOutput also holds for the encoder of the position, which then accounts for every segment.
func (f *feed) hasEncoderOutput() bool {
	return f.hasReceivedMedia() || slices.ContainsFunc(f.backlog.listSegments(f.config.Host.LocalTime()), f.history.position.hasPublished)
}
