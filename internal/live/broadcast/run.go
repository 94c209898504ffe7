package broadcast

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	announceInterval = 30 * time.Second
	// endTimeout is how long a run tries to tell any server of the end of the stream.
	endTimeout = 20 * time.Second
)

// errEarlierRun ends a run that started after another one, but could not learn of its higher numbers.
var errEarlierRun = errors.New("an origin knows an earlier broadcast with higher numbers")

// errPaddingRefused ends a run without encoder output that would replace one with segments.
var errPaddingRefused = errors.New("another broadcaster is publishing segments")

// errOutdated ends a run that an origin follows although the members know a higher epoch.
// That origin has lost its checkpoint.
var errOutdated = errors.New("the members know a broadcast with higher numbers")

// broadcaster is the state of one run, which is one epoch.
type broadcaster struct {
	*feed
	// startedAt is the local time at which the stream clock is zero.
	startedAt time.Duration
	// abort stops the run without ending the stream.
	abort context.CancelCauseFunc
	// markSampled closes sampled, once an origin has sampled the clock.
	sampled     chan struct{}
	markSampled func()
	// markEndDelivered closes endDelivered, once an origin or a coordinator has confirmed the end.
	endDelivered     chan struct{}
	markEndDelivered func()
	// mayReplaceEarlierRun allows errEarlierRun.
	mayReplaceEarlierRun bool
	// previousEpoch is that of the last run with this state directory.
	previousEpoch uint64

	mutex         sync.Mutex // also guards feed.history and feed.successor
	stream        live.Stream
	recent        []*live.Chunk  // oldest first
	published     wait.Broadcast // notified when recent grows
	pauseDetector live.PauseDetector
	lastJumpTime  time.Duration
	// higherVersion, unless zero, is that of another run's announcement, first seen at
	// stream time outdatedAt.
	higherVersion uint64
	outdatedAt    time.Duration
	// otherPosition is the latest of a run that has superseded this one.
	otherPosition position
}

func newBroadcaster(f *feed) *broadcaster {
	clock := f.config.Host
	b := &broadcaster{feed: f, startedAt: clock.LocalTime(), sampled: make(chan struct{}), endDelivered: make(chan struct{}), stream: f.template}
	epoch := f.history.chooseEpoch(clock.WallTime())
	b.stream.Epoch, b.stream.NextSequence, b.stream.NextSegment = epoch, epoch, epoch
	b.markSampled = sync.OnceFunc(func() { close(b.sampled) })
	b.markEndDelivered = sync.OnceFunc(func() { close(b.endDelivered) })
	b.stream.ID, b.previousEpoch, f.history.ownEpoch = f.history.chooseStreamID(b.stream), f.history.ownEpoch, epoch
	b.pauseDetector.MeasurePause(clock) // A pause may precede the first probe.
	return b
}

// run broadcasts the source's segments, until those end, another run supersedes this one or ctx is cancelled.
func (b *broadcaster) run(ctx context.Context, mayReplaceEarlierRun bool) error {
	b.mayReplaceEarlierRun = mayReplaceEarlierRun
	reserved := b.stream
	reserved.NextSequence++ // No later run may have this epoch, even if no chunk follows.
	if err := b.history.saveWithStream(b.config.Host, b.config.StateDirectory, reserved); err != nil {
		return err
	}
	b.config.Logger.Info("broadcasting; the pre-roll lasts until the first segment", "epoch", b.stream.Epoch,
		"pre_roll_for_all_members", estimatePreRoll(b.stream, b.getCatalog().MemberCount, b.config.Budget))
	ctx, b.abort = context.WithCancelCause(ctx)
	defer b.abort(nil)
	var deliveries sync.WaitGroup
	ended := make(chan struct{})
	deliveries.Go(func() { b.serveOrigins(ctx, ended, b.deliverToOrigin) })
	deliveries.Go(func() { b.announceStream(ctx, ended) })

	err := b.publishStream(ctx)
	if !b.getStream().IsEnded {
		b.abort(err)
	}
	close(ended)
	delivered := make(chan struct{})
	go func() { deliveries.Wait(); close(delivered) }()
	err = cmp.Or(err, b.waitForEndDelivery(ctx, delivered))
	b.abort(nil)
	<-delivered
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, errOutdated):
		b.history.nextSequence = max(b.stream.NextSequence, live.EstimateSequence(b.higherVersion)) + takeoverMargin
	case !errors.Is(cause, errEarlierRun):
		b.history.nextSequence = max(b.history.nextSequence, b.stream.NextSequence, b.stream.Epoch+1)
	}
	if isClosed(b.sampled) {
		b.history = b.history.mergeRun(b.stream)
	}
	if errors.Is(context.Cause(ctx), errOutdated) && live.IsEndVersion(b.higherVersion) {
		b.history.isEnded = true // The next run follows that end, so it starts a stream.
	}
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return err
}

// waitForEndDelivery gives every server the upload time of the last chunk. It waits longer only
// while none knows of the end, because a standby would then take the stream for interrupted.
func (b *broadcaster) waitForEndDelivery(ctx context.Context, delivered <-chan struct{}) error {
	timeout := time.After(endTimeout)
	select {
	case <-delivered:
	case <-ctx.Done():
	case <-time.After(b.getStream().MaxUploadTime()):
	}
	if isClosed(b.endDelivered) || !isClosed(b.sampled) || ctx.Err() != nil {
		return nil
	}
	b.config.Logger.Warn("no server has confirmed the end of the stream; retrying")
	select {
	case <-b.endDelivered:
	case <-ctx.Done():
	case <-timeout:
		return ErrEndUnconfirmed
	}
	return nil
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// announceStream tells every member that the stream is on air, and finally that it
// has ended. Between renewals it repeats the announcement for restarted coordinators.
func (b *broadcaster) announceStream(ctx context.Context, ended <-chan struct{}) {
	select {
	case <-b.sampled: // Members would abandon the run on air for one that reaches no origin.
	case <-ctx.Done():
	}
	var document *wire.Document
	var renewedAt time.Time
	for isEnded, retryCount := false, 0; ctx.Err() == nil; {
		if isEnded || time.Since(renewedAt) >= live.AnnouncementRenewalInterval {
			announcement := b.describeAnnouncement()
			announcement.Stream.IsEnded = isEnded
			document, renewedAt = b.signAnnouncement(announcement), time.Now()
		}
		version, err := metadata.ExchangeVersion(ctx, b.endpoint, b.getCatalog().Coordinators, document)
		if err != nil && ctx.Err() == nil && (!isEnded || retryCount == 0) {
			b.config.Logger.Warn("no coordinator received the stream announcement", "error", err)
		}
		b.recordAnnouncedVersion(version)
		if isEnded && (err == nil || isClosed(b.endDelivered)) {
			b.markEndDelivered()
			return
		} else if isEnded {
			retryCount++
			wait.Sleep(ctx, redialDelay)
		}
		select {
		case <-ctx.Done():
		case <-ended:
			isEnded = true
		case <-time.After(announceInterval):
		}
	}
}

func (b *broadcaster) recordAnnouncedVersion(version uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.higherVersion == 0 && version > (live.Announcement{Stream: b.stream}).Version()+1 {
		b.higherVersion, b.outdatedAt = version, b.readStreamTime()
	}
}

// recordSample notes that an origin follows this run.
func (b *broadcaster) recordSample() {
	b.markSampled()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A run that is really on air has reached every origin within the deadline.
	if b.higherVersion != 0 && !b.hasRenumbered && b.readStreamTime()-b.outdatedAt > b.stream.Deadline {
		b.abort(errOutdated)
	}
}

func (b *broadcaster) describeAnnouncement() live.Announcement {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return live.Announcement{
		Stream: b.stream, IssuedAt: b.config.Host.WallTime(), Ranges: b.history.ranges,
		StreamTime: b.readStreamTime(), Position: b.history.position.describe(b.config.Host.LocalTime()),
	}
}

func (b *broadcaster) getHistory() feedHistory {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.history
}

func (b *broadcaster) signAnnouncement(announcement live.Announcement) *wire.Document {
	return metadata.SignStream(b.config.Feed, announcement.Version(), announcement.Encode())
}

func (b *broadcaster) getStream() live.Stream {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.stream
}

func (b *broadcaster) getRecentChunks() (recent []*live.Chunk, published <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.recent, b.published.Changed()
}

func (b *broadcaster) readStreamTime() time.Duration { return b.config.Host.LocalTime() - b.startedAt }
