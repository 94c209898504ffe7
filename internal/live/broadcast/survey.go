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
	// recoveryTimeout is the silence after which padding replaces another broadcaster, so that its stream stays on air.
	recoveryTimeout = live.FeedTimeout - dialTimeout
)

// originSurvey is what the origins have told a starting broadcaster. It performs no I/O.
type originSurvey struct {
	// answeredOrigins has their addresses, and stoppedOrigins those that have refused a connection.
	answeredOrigins, stoppedOrigins map[string]bool
	// latest is the highest checkpoint, signed by local time latestSignedAt.
	latest         live.Announcement
	latestSignedAt time.Duration
	// hasCurrentAnswer reports that an origin had not lost its feed, so that no standby had a cause to replace that.
	hasCurrentAnswer bool
	// hasRestartedOrigin reports that an origin had just started, without a checkpoint of this broadcaster's last run.
	hasRestartedOrigin bool
}

func (s *originSurvey) addObservation(now time.Duration, observed observation, ownEpoch uint64) {
	s.answeredOrigins[observed.address] = true
	s.hasRestartedOrigin = s.hasRestartedOrigin || !observed.isMeasured && observed.idleTime < surveyTimeout && observed.checkpoint.Stream.Epoch != ownEpoch
	s.hasCurrentAnswer = s.hasCurrentAnswer || observed.isMeasured && now-observed.signedAt <= getSilenceTimeout(observed.checkpoint)
	if observed.checkpoint.Version() > s.latest.Version() {
		s.latest, s.latestSignedAt = observed.checkpoint, observed.signedAt
	}
}

// isComplete reports whether none of origins is expected to know a later run or position. One that
// has restarted may have lost the position of a standby, which is about to reconnect.
func (s *originSurvey) isComplete(origins []catalog.Origin, history feedHistory) bool {
	isPending := func(origin catalog.Origin) bool {
		return !s.answeredOrigins[origin.Address] && !s.stoppedOrigins[origin.Address]
	}
	expectsStandby := s.hasRestartedOrigin && history.isStreamRunning()
	return s.hasCurrentAnswer || len(s.answeredOrigins) > 0 && !slices.ContainsFunc(origins, isPending) && !expectsStandby
}

func (s *originSurvey) hasEveryAnswer(origins []catalog.Origin) bool {
	return !slices.ContainsFunc(origins, func(origin catalog.Origin) bool { return !s.answeredOrigins[origin.Address] })
}

// hasOtherBroadcaster reports whether another broadcaster has a running stream. A silent one may only be cut off.
func (s *originSurvey) hasOtherBroadcaster(now time.Duration, history feedHistory) bool {
	epoch := s.latest.Stream.Epoch
	return epoch != 0 && epoch != history.ownEpoch && history.isStreamRunning() && now-s.latestSignedAt <= recoveryTimeout
}

// mustWaitForEncoder reports whether padding could replace the segments of another broadcaster.
func (f *feed) mustWaitForEncoder(survey *originSurvey, origins []catalog.Origin, knownVersion uint64) bool {
	lacksKnownRun := knownVersion > survey.latest.Version() && !live.IsEndVersion(knownVersion) && !survey.hasEveryAnswer(origins)
	return lacksKnownRun || survey.hasOtherBroadcaster(f.config.Host.LocalTime(), f.history)
}

// surveyOrigins learns of the runs on other machines, and returns true once this one may go on air. Its padding
// would replace their segments, so it waits for its encoder while another may have a running stream. knownVersion, unless
// zero, is that of another run's announcement. It returns false if ctx is cancelled or the source ends during that wait.
func (f *feed) surveyOrigins(ctx context.Context, knownVersion uint64) bool {
	refusals := make(chan string)
	observations, stop := f.observeOrigins(ctx, refusals)
	defer stop()
	var logOnce sync.Once
	hasAskedCoordinators, hasAskedForEnd := false, false
	survey := originSurvey{answeredOrigins: make(map[string]bool), stoppedOrigins: make(map[string]bool)}
	for timeout := time.After(surveyTimeout); ; {
		changed, isSourceEnded := f.backlog.changed.Changed(), f.backlog.isSourceEnded()
		if origins := f.getCatalog().Origins; timeout == nil || survey.isComplete(origins, f.history) {
			if !hasAskedCoordinators && len(survey.answeredOrigins) > 0 && !survey.hasEveryAnswer(origins) && !f.hasReceivedMedia() {
				knownVersion, hasAskedCoordinators = max(knownVersion, f.fetchAnnouncedVersion(ctx)), true
			}
			if f.history.latestEpoch == 0 && !hasAskedForEnd && len(survey.answeredOrigins) > 0 { // The origins may have lost their checkpoints.
				f.history.isEnded, hasAskedForEnd = live.IsEndVersion(max(knownVersion, f.fetchAnnouncedVersion(ctx))), true
			}
			switch {
			case f.hasReceivedMedia():
				return true
			case f.mustWaitForEncoder(&survey, origins, knownVersion):
				logOnce.Do(func() {
					f.config.Logger.Info("another broadcaster has the stream; this one replaces it once its encoder delivers a segment")
				})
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
			f.mergeObservation(observed)
			f.history = f.history.yieldTo(observed.checkpoint)
		}
	}
}
