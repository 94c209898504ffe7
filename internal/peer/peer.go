// Package peer is the process that runs on a member's device.
//
// It connects the member's identity, ledger and network endpoint to the trading
// engine, and follows the operator's catalog from one version of each pack to the
// next. Everything that it needs to resume is in the state directory, which one
// process uses at a time. A Peer is safe for concurrent use.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"pollen/internal/live/viewer"
	"pollen/internal/peer/blocklist"
	"pollen/internal/peer/discovery"
	"pollen/internal/peer/download"
	"pollen/internal/peer/install"
	"pollen/internal/peer/playback"
	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/trade"
	"pollen/internal/peer/update"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/proxy"
)

// ErrRevoked is returned by Run when the catalog revokes this member.
var ErrRevoked = errors.New("the operator has revoked this invitation; ask for a new one")

// errComplete stops a peer that was asked to exit on completion.
var errComplete = errors.New("the pack is complete")

// Config configures a Peer. Only OutputDirectory is required.
type Config struct {
	// Invitation may be nil if the state directory has an identity.
	Invitation      *identity.Invitation
	OutputDirectory string
	// StateDirectory defaults to layout.DefaultStateName in OutputDirectory.
	StateDirectory string
	// ProfileDirectory, if set, records the state directories that this user has started.
	ProfileDirectory string
	ListenAddress    string
	// UploadLimit is in bytes per second. Zero means no limit.
	UploadLimit float64
	// OnlineHours is when the member says that its computer is on.
	OnlineHours completion.Hours
	// EditionChoice, unless nil, replaces the stored one.
	EditionChoice *edition.Choice
	// DeclinesDonation keeps the member from giving extra pieces in uneven swaps.
	DeclinesDonation bool
	PortMapping      bool
	// NoPortSearch stops the member from starting and answering port searches.
	NoPortSearch bool
	// Proxy and UsesPort443 are those of transport.Config.
	Proxy       proxy.Selector
	UsesPort443 bool
	// EntryRateScale is transport.Config.EntryRateScale.
	EntryRateScale float64
	// ExitOnComplete makes Run return once the pack is complete and every agreed
	// swap has finished.
	ExitOnComplete bool
	// IsResumed means that an earlier Peer of this run has used StateDirectory. NewWithRetry then waits while that is absent.
	IsResumed bool
	// DownloadAgain makes New call Peer.DownloadAgain.
	DownloadAgain bool
	// Watch trades a live stream even while no player is open.
	Watch bool
	// Playback reads the files during Run. Peers that replace each other share one, so that its readers continue.
	Playback *playback.Library
	// DescribeProgram, unless nil, supplies Status.Program.
	DescribeProgram func() install.Status
	// Version is that of this build.
	Version buildversion.Version
	// Program defaults to release.GetRunningProgram. Installer is nil in a member that only shows a notice of an update.
	Program        release.Program
	Installer      update.Installer
	WireVersion    byte // see transport.Config
	TraceDirectory string
	Host           host.Host
	WrapSender     func(*transport.Conn, transport.Sender) transport.Sender // see transport.Config
	Logger         *slog.Logger
}

func (c *Config) applyDefaults() {
	c.StateDirectory = cmp.Or(c.StateDirectory, filepath.Join(c.OutputDirectory, layout.DefaultStateName))
	c.Playback = cmp.Or(c.Playback, new(playback.Library))
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
}

// Peer is one member's device.
type Peer struct {
	config     Config
	processID  uint32 // for wire.Report
	identity   *identity.Identity
	trace      *trace.Recorder
	ledger     *ledger.Ledger
	endpoint   *transport.Endpoint
	discovery  *discovery.Service
	engine     *trade.Engine
	random     *rand.Rand // shared by engine and download.Open
	viewer     *viewer.Viewer
	updater    *update.Updater
	receipts   *receiptLog
	closers    []io.Closer
	stateLock  io.Closer       // one of closers
	shutdown   <-chan struct{} // of the context of Run
	openPermit chan struct{}   // full while a pack moves or opens its store
	// observePermit is full during observePacks, so that observations are recorded in order.
	observePermit chan struct{}

	packsChanged     wait.Signal
	statusChanged    wait.Signal
	settlementDue    wait.Signal // for settleOpenSwaps
	loadChanged      wait.Signal // for TuneRuntime
	isPausedByMember atomic.Bool
	hasOpenedStore   atomic.Bool // of any pack, which shows that the directories are usable
	onlineHours      atomic.Pointer[completion.Hours]
	history          atomic.Pointer[presence.History] // nil before Run
	declinesDonation atomic.Bool
	takedowns        atomic.Pointer[takedownState] // nil before the first catalog
	handlePool       fileio.HandlePool             // of the packs' stores
	copyFinder       copies.Finder                 // guarded by moveMutex
	movedShare       atomic.Pointer[float64]       // nil unless moveOutput is moving files
	moveMutex        sync.Mutex                    // keeps takedowns from running during a move
	// followedEditions has the names of the editions that followCatalog runs, which owns it.
	followedEditions []string

	mutex        sync.Mutex
	catalog      *catalog.Catalog
	releasedKeys embargo.KeySet
	storeKeys    []embargo.Key // see passKeysToStores
	packs        []*memberPack // the member's packs in catalog, in the order of listPacksLocked
}

// New opens the state directory and the listening port. The caller must call
// Run, which releases them.
func New(config Config) (*Peer, error) {
	config.applyDefaults()
	p := &Peer{
		config:        config,
		processID:     rand.Uint32(),
		packsChanged:  wait.NewSignal(),
		statusChanged: wait.NewSignal(),
		settlementDue: wait.NewSignal(),
		loadChanged:   wait.NewSignal(),
		openPermit:    make(chan struct{}, 1),
		observePermit: make(chan struct{}, 1),
		random:        rand.New(&lockedSource{source: config.Host.NewRandom()}),
	}
	p.SetOnlineHours(config.OnlineHours)
	p.SetDonation(!config.DeclinesDonation)
	if err := p.openResources(); err != nil {
		return nil, space.ExplainNoSpace(errors.Join(err, p.closeResources()))
	}
	return p, nil
}

// NewWithRetry is New, but waits while the disk is full or has an I/O error, while another program has a state file
// open, and while the state of a resumed member is absent. Meanwhile ReadStatus reports the member as paused.
func NewWithRetry(ctx context.Context, config Config) (*Peer, error) {
	config.applyDefaults()
	p, err := New(config)
	if !isStartFaultTransient(config, err) {
		return p, err
	}
	config.Logger.Warn("paused", "cause", err)
	waiting := &Peer{config: config}
	var statusLock io.Closer
	releaseStatusLock := func() {
		if statusLock != nil {
			_ = statusLock.Close() // It ends with the process at the latest.
			statusLock = nil
		}
	}
	defer releaseStatusLock()
	for ; isStartFaultTransient(config, err); p, err = New(config) {
		if disk.IsLockLost(statusLock) {
			releaseStatusLock()
		}
		if statusLock == nil && waiting.checkResumedState() == nil {
			if isStatusFileLocked(config.StateDirectory) {
				return nil, fmt.Errorf("lock %s: %w", config.StateDirectory, disk.ErrLocked)
			}
			statusLock = waiting.lockStatusFile()
		}
		waiting.writeStatusFile(Status{Time: config.Host.WallTime(), State: wire.StatePaused.String(), Cause: err.Error()}, replaceStatusFile)
		if !wait.Sleep(ctx, openRetryInterval) {
			break
		}
	}
	return p, err
}

func (p *Peer) openResources() (err error) {
	config := p.config
	if err := cmp.Or(p.checkResumedState(), p.checkIdentityAvailable(), p.checkLocationIsNew()); err != nil {
		return err
	}
	if p.stateLock, err = p.lockState(); err != nil {
		return err
	}
	p.closers = append(p.closers, p.stateLock)
	defer func() { p.reclaimSpaceAfter(err) }()
	if err := switchMembership(config.Host.FS(), config.StateDirectory, config.Invitation); err != nil {
		return err
	}
	if err := p.openMembership(); err != nil {
		return err
	}
	p.recordLocation()
	p.endpoint, err = listenAtFormerPort(transport.Config{
		Identity: p.identity, Host: config.Host, Address: config.ListenAddress, PortMapping: config.PortMapping, WrapSender: config.WrapSender,
		StateDirectory: config.StateDirectory, EntryRateScale: config.EntryRateScale, Proxy: config.Proxy, UsesPort443: config.UsesPort443,
		WireVersion: config.WireVersion,
	})
	if err != nil {
		return err
	}
	p.closers = append(p.closers, p.endpoint)
	p.endpoint.SetPortSearch(!config.NoPortSearch)
	p.SetUploadLimit(config.UploadLimit)
	if config.EditionChoice != nil {
		if err := p.SetEditionChoice(*config.EditionChoice); err != nil {
			return err
		}
	}
	if config.DownloadAgain {
		if err := p.DownloadAgain(); err != nil {
			return err
		}
	}
	return p.createServices()
}

func (p *Peer) createServices() (err error) {
	config := p.config
	p.receipts = openReceiptLog(config.Host, config.StateDirectory, p.identity.Member(), config.Logger)
	p.discovery = discovery.New(discovery.Config{
		Endpoint:       p.endpoint,
		Identity:       p.identity,
		StateDirectory: config.StateDirectory,
		Host:           config.Host,
		Ledger:         p.ledger,
		Report:         p.buildCoordinatorReport,
		OnCatalog:      p.setCatalog,
		OnReleasedKeys: p.setReleasedKeys,
		OnConfirmation: p.statusChanged.Notify,
		OnUnreachable:  func() { p.updater.NotifyChange() },
		OnReceipts:     func(receipts *wire.Receipts) { p.receipts.acceptReceipts(receipts); p.statusChanged.Notify() },
		OnPredecessors: p.savePredecessors,
		OnStream:       func(payload []byte) { p.viewer.SetAnnouncement(payload) },
		OnRateEstimate: func(bytesPerSecond int64) { p.endpoint.Uplink().SetEstimate(float64(bytesPerSecond)) },
		Trace:          p.trace,
		Logger:         config.Logger,
	})
	if err := p.discovery.LoadError(); err != nil {
		return err
	}
	p.engine = trade.NewEngine(trade.Config{
		Self: p.identity.Member(), Ledger: p.ledger, IsLedgerVerified: p.discovery.IsLedgerVerified, Network: network{p},
		CountInterruptions: p.discovery.CountInterruptions, ConfirmLedger: p.discovery.ConfirmLedger,
		BlockPool: blocklist.NewPool(config.Host.FS(), filepath.Join(config.StateDirectory, "blocks")),
		Random:    p.random, Trace: p.trace, Logger: config.Logger,
	})
	p.viewer, err = viewer.Open(viewer.Config{
		OperatorKey: p.identity.OperatorKey(), Member: p.identity.Member(), StateDirectory: config.StateDirectory, AlwaysWatch: config.Watch,
		Host: config.Host, Engine: p.engine, Endpoint: p.endpoint, Catalog: p.getCatalog, OnTradingChange: p.discovery.NotifyChange,
		IsCatalogConfirmed: func() bool { return p.discovery.IsConfirmed(p.getCatalog()) },
		Random:             p.random, Trace: p.trace, Logger: config.Logger,
	})
	p.updater = p.createUpdater()
	return err
}

func (p *Peer) closeResources() (err error) {
	for _, closer := range slices.Backward(p.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// Run trades until ctx is done, and then returns nil. It returns an error for a
// condition that waiting cannot resolve. It may be called once.
func (p *Peer) Run(ctx context.Context) error {
	p.shutdown = ctx.Done()
	defer p.config.Playback.Attach(playbackMember{p})()
	// The services outlive the download, whose last swaps need them.
	serviceContext, stopServices := context.WithCancelCause(context.WithoutCancel(ctx))
	downloadContext, stopDownload := context.WithCancelCause(ctx)
	var services sync.WaitGroup
	services.Go(func() { stopDownload(p.discovery.Run(serviceContext)) })
	services.Go(func() { stopDownload(p.discovery.WaitForReplacement(serviceContext)) })
	services.Go(func() { p.engine.Run(serviceContext) })
	services.Go(func() { stopDownload(p.viewer.Run(serviceContext)) })
	services.Go(func() { p.recordHistory(serviceContext) })
	services.Go(func() { p.acceptPartners(serviceContext) })
	services.Go(func() { p.settleOpenSwaps(serviceContext) })
	services.Go(func() { p.publishStatus(serviceContext, stopDownload) })

	stopUpdater := wait.StartTask(downloadContext, p.updater.Run)
	p.waitForMissedDeadlines(downloadContext)
	err := p.followCatalog(downloadContext)
	stopUpdater()
	if errors.Is(err, ErrRevoked) {
		p.purgeStoppedPacks()
	}
	if cause := context.Cause(downloadContext); ctx.Err() == nil && !errors.Is(cause, errComplete) {
		err = errors.Join(err, cause)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrStateLost) && disk.IsLockLost(p.stateLock) { // A failure can precede publishStatus's check.
		err = errors.Join(err, ErrStateLost)
	}
	// A store may have finished while it stopped, and the last report gets the receipt.
	p.observePacks()
	stopServices(err) // An open player page shows the cause.
	services.Wait()
	p.receipts.recordExit(p.readProgress((*download.Download).Status))
	p.receipts.saveFile()
	// The member may save files while the peer is stopped. After an error the next start repeats it.
	_ = output.EndAbsentFiles(p.config.Host.FS(), p.config.StateDirectory)
	return errors.Join(err, p.closeResources())
}

// StateDirectory returns Config.StateDirectory or its default.
func (p *Peer) StateDirectory() string { return p.config.StateDirectory }

// Player returns the handler of the player page and its playlists, which answers until
// Run returns. A Peer opens no HTTP socket.
func (p *Peer) Player() http.Handler { return p.viewer.Player() }

// SetPlayerURL makes the status name url as the address of Player.
func (p *Peer) SetPlayerURL(url string) { p.viewer.SetPlayerURL(url) }

// SetPaused stops the pack download once the agreed swaps have finished, or resumes it.
func (p *Peer) SetPaused(paused bool) {
	p.isPausedByMember.Store(paused)
	p.selectCurrentPack()
}

// SetUploadLimit caps all traffic at bytesPerSecond. Zero removes the cap.
func (p *Peer) SetUploadLimit(bytesPerSecond float64) { p.endpoint.Uplink().SetLimit(bytesPerSecond) }

// SetPortSearch replaces the negation of Config.NoPortSearch.
func (p *Peer) SetPortSearch(isEnabled bool) { p.endpoint.SetPortSearch(isEnabled) }
