package broadcast

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// observationsPerChunk is the rate at which a standby probes each origin.
	observationsPerChunk = 16
	// takeoverChunks segments of its own may pass before a standby replaces a broadcaster that sends only padding.
	takeoverChunks = 2
)

// observation is one origin's view of the broadcaster that is on air.
type observation struct {
	// address is that of the origin, if it answered a probe.
	address    string
	checkpoint live.Announcement
	idleTime   time.Duration
	// signedAt is the local time of the checkpoint. It depends on wall clocks unless isMeasured is set.
	signedAt   time.Duration
	isMeasured bool
	receivedAt time.Duration
}

func (o observation) getPosition() position {
	stated := o.checkpoint.Position
	return position{stated, o.signedAt - stated.Age, o.isMeasured && stated.Age > 0, o.receivedAt}
}

func (f *feed) verifyObservation(status *wire.LiveStatus) (observation, error) {
	checkpoint, err := verifyCheckpoint(f.config.Feed, status.Announcement)
	age := status.AnnouncementAge
	if age <= 0 {
		age = measureWallAge(f.config.Host, checkpoint.IssuedAt.Add(time.Second/2)) // IssuedAt is rounded down.
	}
	now := f.config.Host.LocalTime()
	return observation{checkpoint: checkpoint, idleTime: status.FeedIdleTime, signedAt: now - age, isMeasured: status.AnnouncementAge > 0, receivedAt: now}, err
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

// observeOrigins probes every origin until stop is called. refusals, unless nil, receives the address of each that refuses a connection.
func (f *feed) observeOrigins(ctx context.Context, refusals chan<- string) (observations <-chan observation, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan observation)
	var observers sync.WaitGroup
	observers.Go(func() {
		f.serveOrigins(ctx, ctx.Done(), func(ctx context.Context, address string) {
			wait.Retry(ctx, wait.Backoff{Initial: redialDelay, Maximum: redialDelay}.DrawDelay, func(int) wait.Outcome {
				err := f.connectToOrigin(ctx, address, func(conn *transport.Conn) error { return f.probeOrigin(ctx, conn, address, results) })
				f.config.Logger.Debug("cannot observe an origin", "origin", address, "cause", err)
				if refusals != nil && transport.IsRefused(err) {
					select {
					case refusals <- address:
					case <-ctx.Done():
					}
				}
				return wait.Failed
			})
		})
	})
	return results, func() { cancel(); observers.Wait() }
}

func (f *feed) probeOrigin(ctx context.Context, conn *transport.Conn, address string, results chan<- observation) error {
	for ; ctx.Err() == nil; wait.Sleep(ctx, f.config.ChunkDuration/observationsPerChunk) {
		status, err := exchangeMessages[*wire.LiveStatus](conn, &wire.LiveProbe{}, f.config.Deadline)
		if err != nil {
			return err
		}
		observed, err := f.verifyObservation(status)
		if err != nil {
			return err
		}
		observed.address = address
		select {
		case results <- observed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// runStandby broadcasts whenever the broadcaster on air has failed, until the stream ends or cancelled is closed.
func (f *feed) runStandby(ctx context.Context, cancelled <-chan struct{}) error {
	for f.waitForTakeover(ctx, cancelled) {
		if err := f.broadcastStream(ctx); !errors.Is(err, ErrSuperseded) {
			return err
		}
		f.config.Logger.Warn("another broadcaster has taken over the stream")
	}
	return nil
}

// waitForTakeover returns true once the broadcaster on air has failed and the standby's encoder
// works. It returns false once the source or the observed stream has ended.
func (f *feed) waitForTakeover(ctx context.Context, cancelled <-chan struct{}) bool {
	f.config.Logger.Info("standing by; this broadcaster takes over if the one on air fails")
	observations, stop := f.observeOrigins(ctx, nil)
	defer stop()
	monitor := primaryMonitor{chunkDuration: f.config.ChunkDuration, ownEpoch: f.history.ownEpoch}
	if f.successor.Stream.Epoch != 0 {
		monitor.follow(f.config.Host.LocalTime(), f.successor)
	}
	silence, lastCause := time.NewTimer(f.config.Deadline), ""
	defer silence.Stop()
	for {
		changed, isSourceEnded := f.backlog.changed.Changed(), f.backlog.isSourceEnded()
		if isSourceEnded && !f.hasSegmentToPublish() && !isClosed(cancelled) {
			f.config.Logger.Warn("the encoder's playlist has ended, so this standby exits")
			return false
		}
		select {
		case <-ctx.Done():
			return false
		case <-cancelled:
			return false
		case <-changed:
		case <-silence.C:
			f.config.Logger.Warn("no origin answers, so this standby cannot take over")
		case observed := <-observations:
			silence.Reset(f.config.Deadline)
			f.mergeObservation(observed)
			f.history = f.history.yieldTo(observed.checkpoint)
			f.recognizeEncoder(f.history.position, f.history.streamID)
			now := f.config.Host.LocalTime()
			if !monitor.hasSeenProgress {
				f.backlog.raiseOwedSince(now - f.config.ChunkDuration)
			}
			cause := monitor.addObservation(now, observed, f.backlog.listSegments(now))
			canTakeOver := cause != "" && f.hasSegmentToPublish()
			if monitor.hasSeenProgress && monitor.latest.Stream.IsEnded || canTakeOver && f.isEndAnnounced(ctx, monitor.latest) {
				f.config.Logger.Info("the stream has ended")
				return false
			}
			if canTakeOver {
				f.config.Logger.Warn("taking over the broadcast", "cause", cause)
				// The random part keeps two standbys from choosing one epoch.
				f.history.nextSequence = max(f.history.nextSequence, monitor.latest.Stream.NextSequence+takeoverMargin) + f.config.Host.NewRandom().Uint64N(takeoverMargin)
				return true
			}
			if cause != "" && lastCause == "" {
				f.config.Logger.Warn("this standby will take over when its encoder delivers a new segment", "cause", cause)
			}
			lastCause = cause
		}
	}
}

// isEndAnnounced asks the coordinators whether the run of checkpoint has ended while no origin could hear of it.
func (f *feed) isEndAnnounced(ctx context.Context, checkpoint live.Announcement) bool {
	version := f.fetchAnnouncedVersion(ctx)
	return live.IsEndVersion(version) && version > checkpoint.Version() && version < checkpoint.Version()+takeoverMargin
}

// fetchAnnouncedVersion returns that of the newest announcement on any coordinator, or zero without an answer.
func (f *feed) fetchAnnouncedVersion(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, f.config.ChunkDuration/4)
	defer cancel()
	version, _ := metadata.FetchStreamVersion(ctx, f.endpoint, f.getCatalog().Coordinators)
	return version
}

// primaryMonitor decides when the broadcaster on air has failed. It performs no I/O.
type primaryMonitor struct {
	chunkDuration time.Duration
	// ownEpoch is the last that this standby has used.
	ownEpoch uint64
	latest   live.Announcement
	// hasSeenProgress tells a running stream from the checkpoint of one that was killed long ago.
	hasObservation, hasSeenProgress bool
	// hasExcusedOutage reports that a short outage has already extended the wait for the next publication.
	hasExcusedOutage bool
	// The last observation, and the last publication and complete chunk at any origin.
	observedAt, publishedAt, completedAt time.Duration
	// segmentAt is when the other broadcaster last published a segment or started.
	segmentAt time.Duration
}

// follow starts with the broadcaster of checkpoint, which has just replaced this standby.
func (m *primaryMonitor) follow(now time.Duration, checkpoint live.Announcement) {
	m.latest, m.hasObservation, m.hasSeenProgress = checkpoint, true, true
	m.observedAt, m.publishedAt, m.completedAt, m.segmentAt = now, now, now, now
}

// getSilenceTimeout exceeds the time after which the broadcaster of checkpoint sends padding.
func getSilenceTimeout(checkpoint live.Announcement) time.Duration {
	chunkDuration := checkpoint.Stream.ChunkDuration
	return min(max(checkpoint.Position.Duration, chunkDuration), 2*chunkDuration) + chunkDuration/2
}

// lacksSegments reports whether the standby has had three segments since the other broadcaster's last.
func (m *primaryMonitor) lacksSegments(now time.Duration, segments []queuedSegment) bool {
	first := slices.IndexFunc(segments, func(segment queuedSegment) bool { return segment.writtenAt > m.segmentAt })
	if first < 0 || len(segments)-first <= takeoverChunks {
		return false
	}
	// The other broadcaster may have shared a pause of the source, and must finish its padding first.
	workingSince := segments[first].receivedAt
	for index := first; index < first+takeoverChunks; index++ {
		if resumedAt := segments[index+1].receivedAt; resumedAt-segments[index].receivedAt > getSilenceTimeout(m.latest) {
			workingSince = resumedAt
		}
	}
	return now-workingSince > getSilenceTimeout(m.latest)
}

// addObservation returns the reason to take over, if there is one. segments are the standby's own.
func (m *primaryMonitor) addObservation(now time.Duration, observed observation, segments []queuedSegment) (cause string) {
	// After an outage of the standby or of the origin, the other broadcaster needs time to reconnect.
	if outage := now - m.observedAt; !m.hasObservation || outage > m.chunkDuration {
		resumedAt := now
		if m.hasObservation && observed.isMeasured && observed.idleTime > outage-m.chunkDuration {
			resumedAt += min(outage, dialTimeout) // The origin was cut off from both, and TCP's retransmissions back off for up to as long.
		}
		m.publishedAt, m.completedAt, m.segmentAt = resumedAt-m.chunkDuration, resumedAt-m.chunkDuration, resumedAt
	} else if outage > m.chunkDuration/4 && !m.hasExcusedOutage {
		m.publishedAt, m.completedAt, m.hasExcusedOutage = max(m.publishedAt, now-m.chunkDuration), max(m.completedAt, now-m.chunkDuration), true
	}
	if checkpoint := observed.checkpoint; checkpoint.Version() > m.latest.Version() {
		if fingerprints := checkpoint.Position.Fingerprints; len(fingerprints) > 0 && !slices.Equal(fingerprints, m.latest.Position.Fingerprints) {
			m.segmentAt = now
		}
		if checkpoint.Stream.Epoch != m.latest.Stream.Epoch {
			m.completedAt, m.segmentAt = now, now
		}
		m.hasSeenProgress = m.hasSeenProgress || m.hasObservation && !checkpoint.Stream.IsEnded && observed.idleTime < takeoverChunks*m.chunkDuration
		m.latest, m.publishedAt, m.hasExcusedOutage = checkpoint, now, false
	}
	m.hasObservation, m.observedAt, m.completedAt = true, now, max(m.completedAt, now-observed.idleTime)
	switch stream := m.latest.Stream; {
	case !m.hasSeenProgress || stream.IsEnded:
		return ""
	case stream.Epoch < m.ownEpoch: // The origins have lost this standby's checkpoint.
		return "viewers may refuse the other broadcaster's lower numbers"
	case now-m.publishedAt > getSilenceTimeout(m.latest):
		return "the origins have lost the other broadcaster"
	case now-m.completedAt > getSilenceTimeout(m.latest)+m.chunkDuration/2:
		return "no chunk reaches the origins"
	case m.lacksSegments(now, segments):
		return "the other broadcaster has no segments"
	default:
		return ""
	}
}
