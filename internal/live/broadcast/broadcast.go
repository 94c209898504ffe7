// Package broadcast is the feed: it turns an encoder's segments into signed chunks
// and delivers them to the origins.
//
// Viewers swap pieces of chunk n+1 for those of chunk n, so chunks never stop: padding
// fills the pre-roll and every pause of the encoder, and ends the stream. A chunk's
// sequence number is durably used up before the chunk is signed, so no number is
// ever signed twice. Each run is a new epoch with a clock of its own.
package broadcast

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/operator/config"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/metadata"
	"pollen/internal/transport"
)

const announceInterval = 30 * time.Second

// Source supplies the media.
type Source interface {
	// ReadSegment waits for the next segment, and returns false after the last.
	ReadSegment(ctx context.Context) (hls.Segment, bool, error)
}

// Config describes one broadcast. Only ListenAddress, Host and Trace may be zero.
type Config struct {
	Feed    *identity.Identity
	Catalog *catalog.Catalog
	// Budget is that of all origins together, and Rate the nominal media rate.
	// Both are in bytes per second.
	Budget, Rate            int64
	ChunkDuration, Deadline time.Duration

	Source         Source
	StateDirectory string
	ListenAddress  string
	Host           host.Host
	Trace          *trace.Recorder
	Logger         *slog.Logger
}

// broadcaster is the state of one run.
type broadcaster struct {
	config   Config
	endpoint *transport.Endpoint
	history  feedHistory // of the earlier runs
	// startedAt is the local time at which the stream clock is zero.
	startedAt time.Duration

	mutex     sync.Mutex
	stream    live.Stream
	recent    []*live.Chunk  // oldest first
	published wait.Broadcast // notified when recent grows

	// Guarded by mutex too.
	pauseDetector live.PauseDetector
	lastJumpTime  time.Duration
}

func newBroadcaster(config Config, history feedHistory) *broadcaster {
	epoch := history.chooseEpoch(config.Host.WallTime())
	b := &broadcaster{config: config, history: history, startedAt: config.Host.LocalTime(), stream: live.Stream{
		Epoch: epoch, NextSequence: epoch, NextSegment: epoch,
		Rate: config.Rate, ChunkDuration: config.ChunkDuration, Deadline: config.Deadline,
	}}
	b.pauseDetector.MeasurePause(config.Host) // A pause may precede the first probe.
	return b
}

// Run broadcasts until the source ends or fails or ctx is cancelled. In each case it
// then finishes the stream, which takes up to two chunk durations.
func Run(ctx context.Context, config Config) error {
	lock, err := disk.LockDirectory(config.Host.FS(), config.StateDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	history, err := loadHistory(config.Host.FS(), config.StateDirectory)
	if err != nil {
		return err
	}
	b := newBroadcaster(config, history)
	if err := b.stream.Validate(); err != nil {
		return err
	}
	if err := checkBudget(b.stream, float64(config.Rate), config.Budget); err != nil {
		return err
	}
	b.endpoint, err = transport.Listen(transport.Config{Identity: config.Feed, Host: config.Host, Address: config.ListenAddress})
	if err != nil {
		return err
	}
	config.Logger.Info("broadcasting; the pre-roll lasts until the first segment", "epoch", b.stream.Epoch,
		"pre_roll_for_all_members", estimatePreRoll(b.stream, config.Catalog.MemberCount, config.Budget))
	return errors.Join(b.run(ctx), b.endpoint.Close())
}

func (b *broadcaster) run(ctx context.Context) error {
	// The deliveries outlive ctx, because they carry the last chunk.
	deliveryContext, stopDeliveries := context.WithCancel(context.WithoutCancel(ctx))
	defer stopDeliveries()
	var deliveries sync.WaitGroup
	for _, origin := range b.config.Catalog.Origins {
		deliveries.Go(func() { b.deliverToOrigin(deliveryContext, origin.Address) })
	}
	ended := make(chan struct{})
	deliveries.Go(func() { b.announceStream(deliveryContext, ended) })

	err := b.publishStream(ctx)
	close(ended)
	defer time.AfterFunc(b.config.ChunkDuration, stopDeliveries).Stop()
	deliveries.Wait()
	return err
}

// announceStream tells every member that the stream is on air, and finally that it
// has ended. Between renewals it repeats the announcement for restarted coordinators.
func (b *broadcaster) announceStream(ctx context.Context, ended <-chan struct{}) {
	var announcement live.Announcement
	var renewedAt time.Time
	for isEnded := false; ; {
		if isEnded || time.Since(renewedAt) >= live.AnnouncementRenewalInterval {
			announcement, renewedAt = live.Announcement{Stream: b.getStream(), IssuedAt: b.config.Host.WallTime()}, time.Now()
			announcement.Stream.IsEnded = isEnded
		}
		document := metadata.SignStream(b.config.Feed, announcement.Version(), announcement.Encode())
		if err := metadata.Announce(ctx, b.endpoint, b.config.Catalog.Coordinators, document); err != nil {
			b.config.Logger.Warn("no coordinator received the stream announcement", "error", err)
		}
		if isEnded {
			return
		}
		select {
		case <-ended:
			isEnded = true
		case <-time.After(announceInterval):
		}
	}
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

// checkBudget returns an error unless the origins can seed all data and parity
// pieces of a stream of mediaRate. Both rates are in bytes per second.
func checkBudget(stream live.Stream, mediaRate float64, budgetRate int64) error {
	seedingRate := 2 * mediaRate * stream.PieceCost() / float64(stream.PieceSize())
	requiredRate := seedingRate * seedingRate / budget.ComputeLimits(int64(seedingRate)).RefillRate
	if float64(budgetRate) >= requiredRate {
		return nil
	}
	return fmt.Errorf("a stream of %v needs a budget of %v/s, but the budget is %v/s; lower the bitrate or raise the budget",
		config.Rate(mediaRate), config.Size(requiredRate), config.Size(budgetRate))
}

// estimatePreRoll returns the time in which every member can get a first piece.
func estimatePreRoll(stream live.Stream, memberCount int, budgetRate int64) time.Duration {
	const marginFactor = 1.5 // for handshakes and the share of the budget that grants never get
	seconds := marginFactor * float64(memberCount) * stream.PieceCost() / budget.ComputeLimits(budgetRate).RefillRate
	return stream.Deadline + time.Duration(seconds)*time.Second
}
