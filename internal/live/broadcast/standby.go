package broadcast

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// surveyTimeout is how long a starting broadcaster waits for any origin's checkpoint.
	surveyTimeout = 2 * time.Second
	// observationsPerChunk is the rate at which a standby probes each origin.
	observationsPerChunk = 16
	// takeoverChunks chunk durations without a complete chunk at any origin, or with only
	// padding in place of segments, make a standby take over.
	takeoverChunks = 2
)

// observation is one origin's view of the broadcaster that is on air.
type observation struct {
	checkpoint live.Announcement
	idleTime   time.Duration
}

// verifyCheckpoint returns the zero value if document is nil.
func verifyCheckpoint(feed *identity.Identity, document *wire.Document) (live.Announcement, error) {
	if document == nil {
		return live.Announcement{}, nil
	}
	documents := metadata.NewCache(feed.OperatorKey())
	if err := documents.Accept(document); err != nil {
		return live.Announcement{}, err
	}
	return live.DecodeAnnouncement(documents.Snapshot().Stream)
}

// observeOrigins probes every origin until stop is called.
func (f *feed) observeOrigins(ctx context.Context) (observations <-chan observation, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan observation)
	var observers sync.WaitGroup
	observers.Go(func() {
		f.serveOrigins(ctx, ctx.Done(), func(ctx context.Context, address string) {
			wait.Retry(ctx, wait.Backoff{Initial: redialDelay, Maximum: redialDelay}.DrawDelay, func(int) wait.Outcome {
				err := f.connectToOrigin(ctx, address, func(conn *transport.Conn) error { return f.probeOrigin(ctx, conn, results) })
				f.config.Logger.Debug("cannot observe an origin", "origin", address, "cause", err)
				return wait.Failed
			})
		})
	})
	return results, func() { cancel(); observers.Wait() }
}

func (f *feed) probeOrigin(ctx context.Context, conn *transport.Conn, results chan<- observation) error {
	for ; ctx.Err() == nil; wait.Sleep(ctx, f.config.ChunkDuration/observationsPerChunk) {
		status, err := exchangeMessages[*wire.LiveStatus](conn, &wire.LiveProbe{}, f.config.Deadline)
		if err != nil {
			return err
		}
		checkpoint, err := verifyCheckpoint(f.config.Feed, status.Announcement)
		if err != nil {
			return err
		}
		select {
		case results <- observation{checkpoint, status.FeedIdleTime}:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// surveyOrigins learns of the runs on other machines from the first origin that answers.
func (f *feed) surveyOrigins(ctx context.Context) {
	observations, stop := f.observeOrigins(ctx)
	defer stop()
	select {
	case observed := <-observations:
		f.history = f.history.mergeAnnouncement(observed.checkpoint)
	case <-time.After(surveyTimeout):
	case <-ctx.Done():
	}
}

// waitForTakeover discards the source's segments until the broadcaster on air fails. It
// then returns the newest, if that one did not broadcast it. isNeeded is false once the
// source or the observed stream has ended. An unusable first segment is an error at once, and
// not at the takeover.
func (f *feed) waitForTakeover(ctx context.Context) (pending []hls.Segment, isNeeded bool, err error) {
	f.config.Logger.Info("standing by; this broadcaster takes over if the one on air fails")
	observations, stop := f.observeOrigins(ctx)
	defer stop()
	monitor, silence := primaryMonitor{chunkDuration: f.config.ChunkDuration, ownSequence: f.history.nextSequence}, time.NewTimer(f.config.Deadline)
	defer silence.Stop()
	for {
		select {
		case segment, ok := <-f.segments:
			if !ok {
				return nil, false, nil
			}
			if err := checkSegment(f.template, slices.Clone(segment), f.config.Budget); err != nil && pending == nil {
				return nil, false, fmt.Errorf("the encoder's first segment: %w", err)
			}
			pending = segment
			monitor.addSegment(f.config.Host.LocalTime())
		case <-silence.C:
			f.config.Logger.Warn("no origin answers, so this standby cannot take over")
		case observed := <-observations:
			silence.Reset(f.config.Deadline)
			f.history = f.history.mergeAnnouncement(observed.checkpoint)
			if cause := monitor.addObservation(f.config.Host.LocalTime(), observed); cause != "" {
				f.config.Logger.Warn("taking over the broadcast", "cause", cause)
				// The random part keeps two standbys from choosing one epoch.
				f.history.nextSequence = max(f.history.nextSequence, monitor.latest.Stream.NextSequence+takeoverMargin) + f.config.Host.NewRandom().Uint64N(takeoverMargin)
				if monitor.unpublishedCount == 0 {
					return nil, true, nil
				}
				return pending, true, nil
			}
			if monitor.hasSeenProgress && monitor.latest.Stream.IsEnded {
				f.config.Logger.Info("the stream has ended")
				return nil, false, nil
			}
		}
	}
}

// primaryMonitor decides when the broadcaster on air has failed. It performs no I/O.
type primaryMonitor struct {
	chunkDuration time.Duration
	// ownSequence exceeds every number that this standby has used.
	ownSequence uint64
	latest      live.Announcement
	// hasSeenProgress tells a running stream from the checkpoint of one that was killed long ago.
	hasObservation, hasSeenProgress bool
	// The last observation, and the last publication and complete chunk at any origin.
	observedAt, publishedAt, completedAt time.Duration
	// unpublishedCount is the number of the standby's segments since the primary's last one.
	// The first of them arrived at unpublishedAt.
	unpublishedCount int
	unpublishedAt    time.Duration
}

func (m *primaryMonitor) addSegment(now time.Duration) {
	if m.unpublishedCount == 0 {
		m.unpublishedAt = now
	}
	m.unpublishedCount++
}

// lacksSegments also requires time to have passed, because the standby's own segments
// arrive in a burst after it or its encoder was paused.
func (m *primaryMonitor) lacksSegments(now time.Duration) bool {
	return m.unpublishedCount > takeoverChunks && now-m.unpublishedAt > getMaxSegmentDuration(m.latest.Stream)
}

// addObservation returns the reason to take over, if there is one.
func (m *primaryMonitor) addObservation(now time.Duration, observed observation) (cause string) {
	if !m.hasObservation || now-m.observedAt > m.chunkDuration {
		// After an outage of the standby itself, another origin may have better news.
		m.publishedAt, m.completedAt, m.unpublishedCount = now-m.chunkDuration, now-m.chunkDuration, 0
	}
	if checkpoint := observed.checkpoint; checkpoint.Version() > m.latest.Version() {
		if checkpoint.Stream.NextSegment != m.latest.Stream.NextSegment {
			m.unpublishedCount = 0
		}
		if checkpoint.Stream.Epoch != m.latest.Stream.Epoch {
			m.completedAt = now
		}
		m.hasSeenProgress = m.hasSeenProgress || m.hasObservation && !checkpoint.Stream.IsEnded && observed.idleTime < takeoverChunks*m.chunkDuration
		m.latest, m.publishedAt = checkpoint, now
	}
	m.hasObservation, m.observedAt, m.completedAt = true, now, max(m.completedAt, now-observed.idleTime)
	switch stream := m.latest.Stream; {
	case !m.hasSeenProgress || stream.IsEnded:
		return ""
	case stream.Epoch < m.ownSequence: // The origins have lost this standby's checkpoint.
		return "viewers may refuse the other broadcaster's lower numbers"
	case now-m.publishedAt > getMaxSegmentDuration(stream):
		return "the origins have lost the other broadcaster"
	case now-m.completedAt > takeoverChunks*m.chunkDuration:
		return "no chunk reaches the origins"
	case stream.NextSegment > stream.Epoch && m.lacksSegments(now):
		return "the other broadcaster has no segments"
	default:
		return ""
	}
}
