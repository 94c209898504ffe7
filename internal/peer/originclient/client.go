package originclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/peer/partners"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
	"pollen/internal/transport"
)

const (
	// The delay before a reconnect doubles between these limits, or up to catalog.Catalog.ComputeRetrySpread.
	minRedialDelay = 100 * time.Millisecond
	maxRedialDelay = 5 * time.Second
	// stableSessionTime is how long a session must last to reset the delay.
	stableSessionTime = time.Second
)

// Config configures Run.
type Config struct {
	Endpoint *transport.Endpoint
	Member   identity.MemberID
	Host     host.Host
	// Catalog names the origins, and has the limit of matched rescue.
	Catalog *catalog.Catalog
	// GetCatalog, if not nil, returns the member's newest catalog.
	GetCatalog func() *catalog.Catalog
	// Header is that of the pack. It defaults to Catalog.Manifest.
	Header *manifest.Header
	// GetHeader, if not nil, returns Header with its current Deadline and Published.
	GetHeader func() *manifest.Header
	Consumer  Consumer
	// SeedRequests may be nil. So may OnSeedTime, which is called with the Delay of each wire.SeedTime.
	OnSeedTime   func(delay time.Duration)
	SeedRequests <-chan SeedRequest
	// OnBudget, if not nil, is called with the budget of all origins in bytes per
	// second whenever an origin states its own, which may differ from Catalog's.
	OnBudget func(bytesPerSecond float64)
	// OnUnserved, if not nil, is called periodically while nothing arrives, and each origin is unreachable, or cannot read or withholds what the member lacks.
	// isOutage means that all are unreachable.
	OnUnserved func(isOutage bool)
	// OnFullAssist, if not nil, is called for each grant while demand.NeedsFullAssist holds.
	OnFullAssist func()
	// OnStatus, if not nil, is called for each PackStatus, which shows that an origin is reachable.
	OnStatus func()
	// GetRegistrationTime, if not nil, returns when the member's session with a coordinator began, or last announced an origin's restart.
	GetRegistrationTime func() time.Time
	// AwaitUplink, if not nil, blocks while something more urgent needs the uplink, or until cancel is closed.
	AwaitUplink func(cancel <-chan struct{})
	// AwaitProbe, if not nil, blocks while a coordinator measures the uplink, or until its context is done.
	AwaitProbe func(context.Context)
	// Trace and Logger may be nil.
	Trace  *trace.Recorder
	Logger *slog.Logger
}

// client holds what the links to all origins share.
type client struct {
	Config
	header      manifest.Header
	links       []*link     // most preferred first
	assistLink  *link       // to catalog.Catalog.FindAssistingOrigin
	memberCount int         // of the pack's audience
	hasPriority atomic.Bool // of the last Demand
	// storedCount is the number of granted pieces passed to the Consumer.
	storedCount atomic.Int64
	// hasMeasuredUpload is set once an upload to an origin has shown what the uplink carries.
	hasMeasuredUpload atomic.Bool
	// isSwarmSmall is the latest statement of the primary origin, and false before it.
	isSwarmSmall                atomic.Bool
	faultChanged, supplyChanged wait.Signal
}

// link is the relation to one origin, across connections.
type link struct {
	*client
	origin    catalog.Origin
	wake      wait.Signal
	isFailing atomic.Bool
	isLost    atomic.Bool
	fault     atomic.Int32 // a sourceFault
	isStalled atomic.Bool  // see observeProgress
	// offeredBudget is that of the last catalog that offerCatalog has passed on.
	offeredBudget atomic.Int64

	// Only the goroutine of maintainConnection uses the rest.
	isReleased    bool
	budgetRate    float64 // this origin's, in bytes per second
	stallDetector partners.StallDetector
	lagMeter      demand.LagMeter
	// offerTime is when offerLowerBudget next passes on the catalog, or zero.
	offerTime time.Time
	// isFirstCopyOver is from the last PackStatus.
	isFirstCopyOver bool
	// grantedCount is the number of pieces granted for candidates.
	grantedCount int
	// timeoutCount is the number of consecutive sessions that timed out.
	timeoutCount int
	// refusalCount is the number of consecutive sessions in which the origin lacked the pack.
	refusalCount int
	lastDemand   atomic.Pointer[Demand] // nil until the first
}

// Run requests pieces for the consumer until ctx is done. Its demands go to the primary
// origin, which is the most preferred one that is reachable and has the pack.
func Run(ctx context.Context, config Config) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &client{Config: config, header: *cmp.Or(config.Header, config.Catalog.Manifest), faultChanged: wait.NewSignal(), supplyChanged: wait.NewSignal()}
	if c.GetHeader == nil {
		c.GetHeader = func() *manifest.Header { return &c.header }
	}
	pack, _ := config.Catalog.FindContent(c.header.ContentID())
	c.memberCount = config.Catalog.CountAudience(pack)
	for _, origin := range catalog.RankOrigins(config.Member, config.Catalog.Origins) {
		budgetRate := max(float64(config.Catalog.Budget)*origin.Share, 1)
		c.links = append(c.links, &link{client: c, origin: origin, budgetRate: budgetRate, wake: wait.NewSignal()})
		if origin.Address == config.Catalog.FindAssistingOrigin() {
			c.assistLink = c.links[len(c.links)-1]
		}
	}
	defer config.Consumer.SetOriginLost(false) // Nothing is known without a client.
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for _, l := range c.links {
		goroutines.Go(func() { l.maintainConnection(ctx) })
	}
	goroutines.Go(func() { c.serveSeedRequests(ctx) })
	if config.OnUnserved != nil {
		goroutines.Go(func() { c.watchSupply(ctx) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-config.Consumer.DemandChanged():
			c.wakeLinks()
		case <-c.supplyChanged:
			config.Consumer.SetOriginLost(c.hasLostEveryOrigin())
		}
	}
}

func (c *client) wakeLinks() {
	for _, l := range c.links {
		l.wake.Notify()
	}
}

// isPrimary reports whether every more preferred origin is failing. A named member prefers
// the one that assists it, because another would ask it for uploads, which delay its pieces.
func (l *link) isPrimary() bool {
	if l.hasPriority.Load() && !l.assistLink.isFailing.Load() {
		return l == l.assistLink
	}
	preferred := l.links[:slices.Index(l.links, l)]
	return !slices.ContainsFunc(preferred, func(other *link) bool { return !other.isFailing.Load() })
}

func (l *link) setFailing(isFailing bool) {
	if l.isFailing.Swap(isFailing) != isFailing {
		l.faultChanged.Notify()
		l.wakeLinks()
	}
}

func (l *link) maintainConnection(ctx context.Context) {
	backoff := wait.Backoff{Initial: minRedialDelay, Maximum: max(maxRedialDelay, l.Catalog.ComputeRetrySpread()), Jitter: 0.5, Entropy: l.Host}
	wait.Retry(ctx, backoff.DrawDelay, func(int) wait.Outcome { return l.runSessions(ctx) })
}

// runSessions connects whenever shouldConnect is true, until a session fails.
func (l *link) runSessions(ctx context.Context) wait.Outcome {
	for ctx.Err() == nil {
		if !l.shouldConnect() {
			select {
			case <-ctx.Done():
			case <-l.wake:
			case <-time.After(wait.UntilTick(idlePollInterval)):
			}
			continue
		}
		start := time.Now()
		var release *releaseError
		switch err := l.runSession(ctx); {
		case errors.As(err, &release) && release.LacksContent:
			l.setSourceFault(sourceAbsent)
			l.markLost()
			wait.Sleep(ctx, max(release.RetryAfter, minRedialDelay)<<min(l.refusalCount, maxTimeoutDoublings))
			l.refusalCount++
		case release != nil:
			l.isReleased = true
			wait.Sleep(ctx, max(release.RetryAfter, minRedialDelay))
		case err != nil && ctx.Err() == nil:
			l.Logger.Debug("origin session ended", "origin", l.origin.Address, "error", err)
			l.setLost(l.isLost.Load() || !errors.Is(err, errReplyTimeout))
			l.setFailing(true)
			if time.Since(start) > stableSessionTime {
				return wait.Stable
			}
			return wait.Failed
		}
	}
	return wait.Done
}

// shouldConnect reports whether the member has a need for this origin, or should
// offer to take part of its first copy. In a large swarm only the most preferred
// origin gets that offer, since a handshake costs budget.
func (l *link) shouldConnect() bool {
	state := l.Consumer.Demand()
	shouldOffer := !l.isReleased && (l == l.links[0] || l.isSwarmSmall.Load())
	return l.canReceive(state) && (shouldOffer || l.buildDemand(state).HasNeed())
}

func (c *client) canReceive(state Demand) bool {
	return !state.IsPaused && state.HeldCount < c.header.PieceCount()
}
