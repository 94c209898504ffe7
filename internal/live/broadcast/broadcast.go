// Package broadcast is the feed: it turns an encoder's segments into signed chunks
// and delivers them to the origins.
//
// Viewers swap pieces of chunk n+1 for those of chunk n, so chunks never stop: padding
// fills the pre-roll and every pause of the encoder, and ends the stream. A chunk's
// sequence number is durably used up before the chunk is signed, so no number is
// ever signed twice. Each run is a new epoch with a clock of its own.
//
// Every segment of the encoder gets a segment number, and keeps its identity: encoder run and media sequence. One
// that is lost or stale uses up its number without a chunk, so viewers count it as missed. A run continues
// after the position at which the previous one stopped, if fingerprints show that it reads the same encoder run.
package broadcast

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/transport"
)

// ErrSuperseded reports that the origins follow another broadcaster.
var ErrSuperseded = errors.New("another broadcaster has taken over the stream; start this one again to take it back, or with --standby to replace that one if it fails")

// ErrEndUnconfirmed reports that no origin or coordinator could be told of the end of the stream.
var ErrEndUnconfirmed = errors.New("no server has confirmed the end of the stream; stop any standby, or it will continue the stream")

// Source supplies the media.
type Source interface {
	// ReadSegment waits for the next segment. It returns false after the last one.
	ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error)
	// FindFingerprints returns those of an earlier segment of run, or zero. It is called concurrently with ReadSegment.
	FindFingerprints(ctx context.Context, run int, sequence uint64) hls.Fingerprints
}

// Config describes one broadcast. Only ReloadCatalog, IsStandby, IsRehearsal, ListenAddress,
// Host and Trace may be zero.
type Config struct {
	Feed    *identity.Identity
	Catalog *catalog.Catalog
	// ReloadCatalog returns the current catalog, whose servers replace those of Catalog.
	ReloadCatalog func() *catalog.Catalog
	// IsStandby broadcasts only once another broadcaster has failed.
	IsStandby bool
	// IsRehearsal continues only a rehearsal, and no other broadcast continues it.
	IsRehearsal bool
	// Budget is that of all origins together, and Rates has the nominal media rate of each rendition.
	// Both are in bytes per second.
	Budget                  int64
	Rates                   []int64
	ChunkDuration, Deadline time.Duration

	Source         Source
	StateDirectory string
	ListenAddress  string
	Host           host.Host
	Trace          *trace.Recorder
	Logger         *slog.Logger
}

// feed is the state that outlives a run.
type feed struct {
	config Config
	// template is the stream of every run, apart from its numbers.
	template live.Stream
	endpoint *transport.Endpoint
	history  feedHistory
	// hasRenumbered keeps two broadcasters that reach different origins from outbidding each other.
	hasRenumbered       bool
	hasPublishedSegment bool
	// encoder is used only by the goroutine of Run.
	encoder encoderIdentity
	// successor is the checkpoint that stopped the last run.
	successor live.Announcement
	backlog   backlog
	// stop makes the feed exit because of an error, without ending the stream.
	stop context.CancelCauseFunc
	// refusingOrigins has the addresses of those that have answered ErrKeyRevoked.
	refusingOrigins sync.Map
}

// Run broadcasts until the source ends or ctx is cancelled, and then ends the stream. An error,
// such as a revoked key, leaves the stream to a standby or a restart. If another broadcaster
// takes over, Run returns ErrSuperseded. With IsStandby, or before its first segment, it stands by instead.
func Run(ctx context.Context, config Config) error {
	stream := live.Stream{Epoch: 1, NextSequence: 1, NextSegment: 1, ChunkDuration: config.ChunkDuration, Deadline: config.Deadline, IsRehearsal: config.IsRehearsal}
	if err := stream.SetRates(config.Rates); err != nil {
		return err
	}
	if err := stream.Validate(); err != nil {
		return err
	}
	if err := checkBudget(stream, stream.ListRates(), config.Budget); err != nil {
		return err
	}
	lock, err := disk.LockDirectory(config.Host.FS(), config.StateDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	f := &feed{config: config, template: stream, backlog: backlog{maxAge: getMaxSegmentAge(stream)}}
	if f.history, err = loadHistory(config.Host, config.StateDirectory); err != nil {
		return err
	}
	if f.endpoint, err = transport.Listen(transport.Config{Identity: config.Feed, Host: config.Host, Address: config.ListenAddress}); err != nil {
		return err
	}
	// Cancellation of ctx ends only the source. The feed then has the end to deliver.
	feedContext, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	f.stop = stop
	sourceContext, stopSource := context.WithCancel(ctx)
	var reader sync.WaitGroup
	reader.Go(func() { f.readSegments(sourceContext) })
	if config.IsStandby {
		err = f.runStandby(feedContext, ctx.Done())
	} else {
		err = f.runPrimary(feedContext, ctx.Done())
	}
	stopSource()
	reader.Wait()
	return errors.Join(cmp.Or(context.Cause(feedContext), err), f.endpoint.Close())
}

// runPrimary stands by if it is replaced in its pre-roll, which only shows that another encoder was started first.
// That may have been a trial, so it starts a new stream if its first segment follows the end of the other.
func (f *feed) runPrimary(ctx context.Context, cancelled <-chan struct{}) error {
	for f.surveyOrigins(ctx, 0) {
		f.config.IsStandby = false
		if err := f.broadcastStream(ctx); !errors.Is(err, ErrSuperseded) || f.hasPublishedSegment {
			return err
		}
		f.config.Logger.Warn("another broadcaster has taken over the stream before this one's first segment; check the encoder")
		f.config.IsStandby = true
		if err := f.runStandby(ctx, cancelled); err != nil || f.hasPublishedSegment {
			return err
		}
		// An encoder that ran during the other stream belongs to that broadcast, which has ended.
		if f.hasReceivedMedia() {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-cancelled:
			return nil
		case <-time.After(f.config.ChunkDuration): // The other broadcaster is delivering its last chunk.
		}
		if !f.waitForMedia(ctx, cancelled) {
			return nil
		}
		f.config.Logger.Warn("the other broadcaster's stream has ended before this one's first segment; starting a new stream")
	}
	return nil
}

func (f *feed) hasReceivedMedia() bool {
	return slices.ContainsFunc(f.backlog.listSegments(f.config.Host.LocalTime()), func(segment queuedSegment) bool { return segment.hadMedia })
}

// waitForMedia returns false if ctx is cancelled, cancelled is closed or the source ends before it delivers a segment.
func (f *feed) waitForMedia(ctx context.Context, cancelled <-chan struct{}) bool {
	for {
		changed := f.backlog.changed.Changed()
		if f.backlog.isSourceEnded() {
			return false
		}
		if f.hasReceivedMedia() {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-cancelled:
			return false
		case <-changed:
		}
	}
}

// broadcastStream starts one run, and another if that one's numbers prove too low.
func (f *feed) broadcastStream(ctx context.Context) error {
	mayReplaceEarlierRun := !f.config.IsStandby
	for {
		b, before := newBroadcaster(f), f.history
		err := b.run(ctx, mayReplaceEarlierRun)
		if b.otherPosition.NextSegment > before.position.NextSegment && b.otherPosition.writtenAt > b.startedAt {
			if f.history = f.history.yieldTo(f.successor); !isClosed(b.sampled) {
				f.discardRun(b.stream, b.otherPosition)
			}
		}
		switch {
		case errors.Is(err, errOutdated):
			f.hasRenumbered = true
		case errors.Is(err, errEarlierRun):
			mayReplaceEarlierRun = false
		case errors.Is(err, errPaddingRefused):
		default:
			return err
		}
		f.config.Logger.Warn("restarting the stream", "cause", err)
		// The higher numbers may be those of a working standby, which the first survey did not show.
		if !f.config.IsStandby && !f.hasReceivedMedia() && !f.surveyOrigins(ctx, max(b.higherVersion, f.successor.Version())) {
			return nil
		}
	}
}

// readSegments fills the backlog until the source ends. It stops the feed if the source fails, or if
// its first segment cannot be seeded.
func (f *feed) readSegments(ctx context.Context) {
	for hasMedia := false; ; {
		segment, ok, err := f.config.Source.ReadSegment(ctx)
		if ok && len(segment.Renditions) > 0 {
			err, hasMedia = f.admitSegment(&segment, !hasMedia), true
		}
		switch {
		case ctx.Err() != nil || !ok && err == nil:
			f.backlog.close()
			return
		case err != nil:
			f.stop(err)
			return
		}
		f.backlog.addSegment(f.config.Host.LocalTime(), segment)
	}
}

// admitSegment refuses a first segment that cannot be seeded. Once the audience is watching, it
// only warns, and removes the renditions that fit no chunk.
func (f *feed) admitSegment(segment *hls.SourceSegment, isFirst bool) error {
	err := checkSegment(f.template, segment.Renditions, f.config.Budget)
	duration := segment.Renditions[0].Duration
	// A keyframe at a scene cut restarts the encoder's interval, so the right settings give up to twice the duration.
	isFatal := isFirst && (err != nil || duration >= 2*f.template.ChunkDuration)
	if err == nil && duration > getMaxSegmentDuration(f.template) {
		err = fmt.Errorf("it lasts %v, expected %v; set the encoder's segment duration and keyframe interval", duration, f.template.ChunkDuration)
	}
	if isFatal {
		return fmt.Errorf("the encoder's first segment: %w", err)
	}
	isSkipped := len(segment.Renditions[0].Media) == 0
	if err != nil {
		f.config.Logger.Warn("viewers may miss a segment", "media_sequence", segment.Sequence, "skipped", isSkipped, "cause", err)
	}
	if isSkipped {
		segment.Renditions = nil
	}
	return nil
}

func (f *feed) getCatalog() *catalog.Catalog {
	if f.config.ReloadCatalog == nil {
		return f.config.Catalog
	}
	return f.config.ReloadCatalog()
}

// serveOrigins calls serve for each origin, with a context that ends when the catalog no
// longer lists it. Once stopFollowing is closed, it waits for those calls and returns.
func (f *feed) serveOrigins(ctx context.Context, stopFollowing <-chan struct{}, serve func(ctx context.Context, address string)) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for cancels := make(map[string]context.CancelFunc); ; {
		current := f.getCatalog()
		f.endpoint.SetRevokedKeys(current.RevokedKeys)
		if f.isKeyRevoked(current) {
			f.stop(ErrKeyRevoked)
		}
		origins := current.Origins
		for address, cancel := range cancels {
			if !slices.ContainsFunc(origins, func(origin catalog.Origin) bool { return origin.Address == address }) {
				cancel()
				delete(cancels, address)
			}
		}
		for _, origin := range origins {
			if cancels[origin.Address] == nil {
				originContext, cancel := context.WithCancel(ctx)
				cancels[origin.Address] = cancel
				tasks.Go(func() { serve(originContext, origin.Address) })
			}
		}
		select {
		case <-stopFollowing:
			return
		case <-time.After(f.config.ChunkDuration):
		}
	}
}

// checkBudget returns an error unless the origins can seed all data and parity
// pieces of renditions with mediaRates. All rates are in bytes per second.
func checkBudget(stream live.Stream, mediaRates []int64, budgetRate int64) error {
	var mediaRate int64
	for _, rate := range mediaRates {
		mediaRate += rate
	}
	seedingRate := stream.ComputeSeedingRate(mediaRates)
	requiredRate := seedingRate * seedingRate / budget.ComputeLimits(int64(seedingRate)).RefillRate
	if float64(budgetRate) >= requiredRate {
		return nil
	}
	return fmt.Errorf("a stream of %v needs a budget of %v/s, but the budget is %v/s; lower the bitrate or raise the budget",
		units.Rate(mediaRate), units.Size(requiredRate), units.Size(budgetRate))
}

// estimatePreRoll returns the time in which every member can get a first piece.
func estimatePreRoll(stream live.Stream, memberCount int, budgetRate int64) time.Duration {
	const admissionBytes = 5500 // for a viewer's notices, probes, first piece and introductions, if it is already connected
	seconds := float64(memberCount) * admissionBytes / budget.ComputeLimits(budgetRate).RefillRate
	return stream.Deadline + time.Duration(seconds)*time.Second
}
