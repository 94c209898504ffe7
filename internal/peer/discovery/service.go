// Package discovery finds partners for a member.
//
// Candidates come from the member's coordinator while one is reachable, and
// otherwise from a stand-in and an address book of earlier candidates and partners' partners.
// The same paths carry the signed documents and the signals that start a
// reverse dial or a hole punch, so the swarm keeps working with every
// coordinator down.
//
// A Service is safe for concurrent use. Its documents and address book survive a
// crash: a document is saved before its callback runs, so a restarted member
// never goes back to an older catalog.
package discovery

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/exchange/metadata"
	"pollen/internal/exchange/rendezvous"
	"pollen/internal/platform/host"
	"pollen/internal/platform/keyedlimit"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/nat/entries"
)

// Config holds the dependencies of a Service. The On callbacks may be nil.
type Config struct {
	Endpoint *transport.Endpoint
	// Identity also supplies the coordinator addresses until a catalog arrives.
	Identity *identity.Identity
	// StateDirectory keeps the documents and the address book; "" keeps nothing.
	StateDirectory string
	Host           host.Host
	// Ledger is nil in a process that only fetches the catalog.
	Ledger Ledger
	// Report returns the member's current state. It is called from several
	// goroutines, Connect's caller included, and must not block.
	Report func() wire.Report
	// OnCatalog receives the saved catalog, if any, and then each newer one.
	OnCatalog func(*catalog.Catalog)
	// OnStream does the same for the verified payload of the stream announcement.
	// One goroutine calls both, OnCatalog first.
	OnStream func(payload []byte)
	// OnReleasedKeys does the same for the embargo keys, after OnCatalog.
	OnReleasedKeys func(embargo.KeySet)
	// OnConfirmation is called when IsConfirmed may have changed. It must not block.
	OnConfirmation func()
	// OnUnreachable is called each time that every coordinator has been tried without success.
	OnUnreachable func()
	// OnReceipts receives the coordinator's answers to the periods in Report. It must not block.
	OnReceipts func(*wire.Receipts)
	// OnPredecessors receives the members that this one has replaced, at each registration.
	OnPredecessors func([]identity.MemberID)
	// OnRateEstimate receives the upload rate that a coordinator's probe measured.
	OnRateEstimate func(bytesPerSecond int64)
	Trace          *trace.Recorder
	Logger         *slog.Logger
}

// Service is the discovery service of one member.
type Service struct {
	config    Config
	documents *metadata.Cache
	started   time.Time
	device    *deviceState
	// runContext is that of Run, and only its goroutines may read it. It is done before any session's context that it cancels.
	runContext context.Context
	// lifetime exists before Run, and ends some time after runContext.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// reportChanged wakes the goroutine that reports to the coordinator.
	reportChanged wait.Signal
	// retryRequested ends the delay before the next registration.
	retryRequested wait.Signal
	// reportPermit is held from the call of Config.Report until its result has a Sequence.
	reportPermit chan struct{}
	// signals holds the members to dial or punch towards; overflow is dropped.
	signals       chan receivedSignal
	gossipLimiter *rate.Limiter
	lowEntryDials *rate.Limiter
	// partnerIsAhead wakes fetchFromPartners, and hasNews wakes relayDocuments.
	partnerIsAhead, hasNews wait.Signal
	// isSentinel is that of the last registration. sentinelChanged wakes requestKeys.
	isSentinel      atomic.Bool
	sentinelChanged wait.Signal
	// largeUpdates limits those that each member gets from this one.
	largeUpdates *keyedlimit.Limiter[identity.MemberID]
	// registrationRetry, unless it is nil, has the versions that the next registration states.
	registrationRetry atomic.Pointer[wire.DocumentVersions]
	// searchResponses maps each member that was asked for a port search to a chan *wire.PortSearch.
	searchResponses sync.Map
	// lacksCoordinator is set from when every coordinator has failed until the next registration.
	lacksCoordinator atomic.Bool
	// silentCoordinator is nil unless the last session has ended for lack of an answer. It is the last of the catalog to be dialed.
	silentCoordinator atomic.Pointer[string]
	swarmHours        atomic.Pointer[presence.Swarm]
	probeEnded        atomic.Pointer[chan struct{}] // closed at the end of the latest probe
	rendezvousServer  *rendezvous.Server
	// isConfirmed is set while the last server to state its pack stated the member's.
	isConfirmed atomic.Bool
	// serverContactTime is the Host.LocalTime of that statement or of the last session's end, whichever is later.
	serverContactTime atomic.Int64
	hasSession        atomic.Bool
	// offeredFormerCatalog is the last of metadata.Snapshot.FormerCatalogs that a coordinator was sent.
	offeredFormerCatalog atomic.Pointer[catalog.Catalog]
	// cutOffStatus is the coordinator's last status if that has IsCutOff, else nil.
	cutOffStatus  atomic.Pointer[wire.CatalogStatus]
	cutOffChanged wait.Signal
	listeningPort uint16        // set by Run
	savedVersions wire.Versions // of the state file; owned by deliverDocuments
	// unsavedTime is when the save of a new catalog first failed, or zero. deliverDocuments owns it.
	unsavedTime time.Time

	mutex       sync.Mutex
	self        wire.Contact
	session     *session // nil unless registered with a coordinator
	standIn     *standIn // or nil
	links       map[identity.MemberID]*Link
	olderLinks  []*Link // open, but replaced in links by a later one to the same partner
	book        *addressBook
	answerQuota answerQuota
	attempts    attemptRecord
	queues      map[wire.ContentID]*candidateQueue
	// reportCount numbers the reports.
	reportCount uint64
	// addressProof is from the last registration.
	addressProof wire.AddressProof
	// quota is the last one received. It stays in force without a coordinator.
	quota wire.UploadQuota
	// sourcesChanged is notified when a candidate may have become available.
	sourcesChanged wait.Broadcast
	loadError      error
}

// New returns a Service with the state that an earlier process saved, if any.
func New(config Config) *Service {
	s := &Service{
		config:          config,
		documents:       metadata.NewCache(config.Identity.OperatorKey()),
		started:         time.Now(),
		device:          newDeviceState(),
		reportChanged:   wait.NewSignal(),
		retryRequested:  wait.NewSignal(),
		reportPermit:    make(chan struct{}, 1),
		cutOffChanged:   wait.NewSignal(),
		partnerIsAhead:  wait.NewSignal(),
		sentinelChanged: wait.NewSignal(),
		hasNews:         wait.NewSignal(),
		largeUpdates:    keyedlimit.New[identity.MemberID](largeUpdatesPerSecond, largeUpdateBurst),
		signals:         make(chan receivedSignal, signalQueueCapacity),
		gossipLimiter:   rate.NewLimiter(gossipRequestsPerSecond, gossipRequestsPerSecond),
		lowEntryDials:   rate.NewLimiter(rate.Every(entries.Lifetime/lowEntryCount), lowEntryCount/4),
		self:            wire.Contact{Member: config.Identity.Member()},
		links:           map[identity.MemberID]*Link{},
		book:            newAddressBook(config.Host.NewRandom()),
		answerQuota:     answerQuota{},
		queues:          map[wire.ContentID]*candidateQueue{},
	}
	s.rendezvousServer = rendezvous.NewServer(maxClientCount, s.Catalog, config.Host.NewRandom())
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	if err := s.loadState(); err != nil && s.loadError == nil {
		config.Logger.Warn("continuing without the saved addresses and catalog", "error", err)
	}
	s.savedVersions = s.documents.Snapshot().Versions
	if s.self.Route.Public.IsValid() {
		config.Endpoint.SetRoute(s.self.Route)
	}
	return s
}

// Run keeps the member registered and delivers documents until ctx is cancelled.
// It retries every failure but one: with no catalog yet, every coordinator
// belonging to another operator gives identity.ErrWrongOperator.
func (s *Service) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	s.runContext = ctx
	context.AfterFunc(ctx, s.endLifetime)
	s.listeningPort = s.config.Endpoint.Address().Port()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { s.deliverDocuments(ctx) })
	tasks.Go(func() { s.fetchFromPartners(ctx) })
	tasks.Go(func() { s.answerSignals(ctx) })
	tasks.Go(func() { s.pollOrigins(ctx) })
	tasks.Go(func() { s.pollFirstOrigin(ctx) })
	tasks.Go(func() { s.requestKeys(ctx) })
	tasks.Go(func() { s.maintainRendezvous(ctx) })
	tasks.Go(func() { s.watchForPauses(ctx) })
	for ctx.Err() == nil {
		if err := s.registerUntilNetworkChanges(ctx); err != nil {
			return err
		}
		s.updateSources(s.book.resetBackoffs)
	}
	return nil
}

// NotifyChange tells the coordinator at once if the state, the stall cause or
// the traded contents in Config.Report have changed. It never blocks.
func (s *Service) NotifyChange() { s.reportChanged.Notify() }

// IsRegistered reports whether the member has a session with a coordinator.
func (s *Service) IsRegistered() bool { return s.hasSession.Load() }

func (s *Service) getSession() *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.session
}

// updateSources runs change under the mutex and wakes every waiting Connect.
func (s *Service) updateSources(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.sourcesChanged.Notify()
}

// describeSelf returns the member's report and contact. The probed or saved rate
// stands in until the member has measured its own. A report with a higher Sequence has a later state.
func (s *Service) describeSelf() (wire.Report, wire.Contact) {
	s.reportPermit <- struct{}{}
	defer func() { <-s.reportPermit }()
	report := s.config.Report()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report.UploadRate = cmp.Or(report.UploadRate, s.self.UploadRate)
	s.self.UploadRate = report.UploadRate
	s.reportCount++
	report.Sequence = s.reportCount
	return report, s.self
}

// deliverDocuments saves each new document, passes it to the callbacks and
// offers it to the partners. Between documents it saves the address book.
func (s *Service) deliverDocuments(ctx context.Context) {
	defer s.saveState()
	var delivered wire.Versions
	for {
		changed := s.documents.Changed()
		snapshot := s.documents.Snapshot()
		s.saveState()
		s.refuseRevokedKeys()
		if snapshot.Versions[wire.CatalogDocument] > delivered[wire.CatalogDocument] && s.config.OnCatalog != nil {
			s.config.OnCatalog(snapshot.Catalog)
		}
		if snapshot.Versions[wire.KeysDocument] > delivered[wire.KeysDocument] && s.config.OnReleasedKeys != nil {
			s.config.OnReleasedKeys(snapshot.ReleasedKeys)
		}
		if snapshot.Versions[wire.StreamDocument] > delivered[wire.StreamDocument] && s.config.OnStream != nil {
			s.config.OnStream(snapshot.Stream)
		}
		if delivered.Lacks(snapshot.Versions) && s.lacksCoordinator.Load() {
			s.hasNews.Notify()
		}
		delivered = snapshot.Versions
		s.announcePeerInfo()
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(s.computeSaveDelay()):
		}
	}
}
