// Package viewer is the live part of a peer: it trades a stream's pieces on the
// peer's engine and serves the chunks that arrive in time to a local player.
//
// The engine owns the picker. Once in each round it takes Viewer.mutex, to apply the queued
// pieces and events and to publish a snapshot, so holdings never change during a round. The
// swarm stays in the engine while nobody watches, so that open swaps can be settled.
// Playout has its own goroutine, and waits neither for a round nor for a sync.
//
// A Viewer is safe for concurrent use. Its spool and its counts of segments survive a
// crash, and the segments that fall due before the restart are counted as missed.
package viewer

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/live/policy"
	"pollen/internal/peer/trade"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	spoolDirectoryName = "live"
	// playerTimeout is how long after the player's last request watching stops. It
	// exceeds the one-minute timers of a browser's background tab.
	playerTimeout       = 2 * time.Minute
	maintenanceInterval = 5 * time.Second
)

// Engine is the part of trade.Engine that a Viewer calls.
type Engine interface {
	AddSwarm(swarm trade.Swarm)
	Wake()
	FindOpenSwaps(content wire.ContentID) trade.OpenSwaps
	GetBlockedStreamTime() time.Time
}

// Config holds a Viewer's dependencies. Only Host and Trace may be zero.
type Config struct {
	OperatorKey    ed25519.PublicKey
	Member         identity.MemberID
	StateDirectory string
	// AlwaysWatch trades the stream even while no player is open.
	AlwaysWatch bool
	Engine      Engine
	Endpoint    *transport.Endpoint
	// Random is used only in the engine's rounds.
	Random *rand.Rand
	// Catalog returns the current catalog, or nil.
	Catalog func() *catalog.Catalog
	// IsCatalogConfirmed reports whether a server has recently agreed with the catalog.
	IsCatalogConfirmed func() bool
	// OnTradingChange is called when FillReport starts or stops naming the stream.
	// It must not block or call the Viewer.
	OnTradingChange func()
	Host            host.Host
	Trace           *trace.Recorder
	Logger          *slog.Logger
}

// Viewer watches the operator's live streams.
type Viewer struct {
	config   Config
	verifier *live.Verifier
	spool    *live.Spool
	window   *hls.Window
	player   *hls.Player
	// playerOpened tells Run of a new session. It has capacity one.
	playerOpened chan struct{}
	// playoutChanged wakes runPlayout, and countsChanged wakes saveCounts.
	playoutChanged, countsChanged wait.Signal
	// countsGeneration is that of the next save. It belongs to saveCounts.
	countsGeneration uint32
	// hasSpoolFailed reports that the last piece could not be written.
	hasSpoolFailed atomic.Bool
	// isUnsuppliedAlone holds from when too little arrives without a partner, until there is one.
	isUnsuppliedAlone atomic.Bool
	// uplinkTest makes concurrent requests share one test.
	uplinkTest      singleflight.Group
	isTestingUplink atomic.Bool
	// testLimiter throttles the pack during an uplink test, in blocks.
	testLimiter *rate.Limiter
	// reservation is nil without one. reservationMutex serializes its changes, which wake followReservations.
	reservation        atomic.Pointer[reservationRecord]
	reservationMutex   sync.Mutex
	reservationChanged wait.Signal

	mutex       sync.Mutex
	session     *session // nil while nobody watches
	announced   live.Announcement
	announcedAt time.Duration
	tally       live.Tally
	// openingSaveDeadline, unless zero, is the local time until which outcomes wait for the first save of an opened
	// tally. The next process could not count them otherwise. isSaving reports that Run saves it.
	openingSaveDeadline time.Duration
	isSaving            bool
	playerURL           string
}

// Open restores the spool and adds the live swarm to the engine. The caller must call
// Run, which releases the spool.
func Open(config Config) (*Viewer, error) {
	v := &Viewer{
		config:             config,
		verifier:           live.NewVerifier(config.OperatorKey),
		playerOpened:       make(chan struct{}, 1),
		playoutChanged:     wait.NewSignal(),
		countsChanged:      wait.NewSignal(),
		reservationChanged: wait.NewSignal(),
		testLimiter:        rate.NewLimiter(policy.MinPackRate, packBurst),
	}
	v.window = hls.NewWindow(config.Host.LocalTime)
	v.loadCounts()
	v.loadTimeline()
	v.loadReservation()
	var err error
	if v.spool, err = live.OpenSpool(config.Host.FS(), filepath.Join(config.StateDirectory, spoolDirectoryName), v.verifier); err != nil {
		return nil, err
	}
	v.player = hls.NewPlayer(v.window, v)
	for _, holding := range v.spool.ListHoldings(0, false) {
		v.traceHolding(holding)
		if header := holding.Header; !header.IsPadding() && header.Segment >= v.tally.NextSegment() && len(holding.Indexes) >= header.DataPieceCount {
			v.tally.AddPossiblyPlayed(header) // The counts are saved after a release.
		}
	}
	if config.AlwaysWatch {
		v.KeepWatching()
	}
	config.Engine.AddSwarm(&swarm{Viewer: v})
	return v, nil
}

// Run watches while a player is open, until ctx is cancelled.
func (v *Viewer) Run(ctx context.Context) error {
	// The last counts are known only once playout and the player have stopped.
	saveContext, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	var saver sync.WaitGroup
	v.mutex.Lock()
	loadedCounts := v.tally.Encode()
	v.isSaving = true
	v.mutex.Unlock()
	saver.Go(func() { v.saveCounts(saveContext, loadedCounts) })
	defer saver.Wait()
	defer stopSaving()
	defer wait.StartTask(ctx, v.followReservations)()
	idleTimer := time.After(playerTimeout)
	for pruneTimer := time.After(maintenanceInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-pruneTimer:
			v.pruneSpool(live.MaxSequence)
		case <-idleTimer:
			v.closeRestoredCounts()
		case <-v.playerOpened:
			v.runSession(ctx)
			pruneTimer = time.After(maintenanceInterval)
		}
	}
	v.player.Close(context.Cause(ctx))
	return v.spool.Close()
}

// KeepWatching implements hls.Viewer.
func (v *Viewer) KeepWatching() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.session == nil {
		if v.tally.NextSegment() == 0 {
			v.window.Clear()
		}
		v.session = newSession(v)
		v.playerOpened <- struct{}{} // Only runSession, after receiving, clears v.session.
	}
	v.session.idleTime = 0
	v.session.detectSuspendLocked()
}

// runSession runs the current session until the player has gone.
func (v *Viewer) runSession(ctx context.Context) {
	v.mutex.Lock()
	current := v.session
	v.mutex.Unlock()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { current.runPlayout(ctx) })
	tasks.Go(func() { current.runSyncer(ctx) })
	tasks.Go(func() { current.maintainSubscription(ctx) })

	// Pruning lags by one interval, so that the ledger lists every swap that was
	// agreed for an expired chunk.
	for expiredBelow, isWatching := uint64(0), true; isWatching; {
		if !wait.Sleep(ctx, maintenanceInterval) {
			return
		}
		v.pruneSpool(expiredBelow)
		expiredBelow, isWatching = v.checkSession()
	}
	v.config.OnTradingChange()
	v.config.Engine.Wake()
}

// checkSession runs once per maintenanceInterval. It returns the oldest chunk in use,
// and ends a session without player.
func (v *Viewer) checkSession() (oldestSequence uint64, isWatching bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	oldestSequence = v.session.trading.oldestOffered
	if !v.session.mayBeInStandbyLocked() {
		v.session.idleTime += maintenanceInterval
	}
	if !v.config.AlwaysWatch && v.session.idleTime > playerTimeout {
		v.closeCountsLocked()
		v.session = nil
	}
	return oldestSequence, v.session != nil
}

func (v *Viewer) pruneSpool(firstSequence uint64) {
	open := v.config.Engine.FindOpenSwaps(wire.LiveContent)
	v.mutex.Lock()
	stream := v.announced.Stream
	if v.session.hasJoinedLocked() {
		stream = v.session.follower.Stream
	}
	v.mutex.Unlock()
	if err := v.spool.Prune(firstSequence, stream.ComputeAnswerDistance(), open.Unacknowledged, open.Unanswered); err != nil {
		v.config.Logger.Warn("could not prune the live spool", "error", err)
	}
}
