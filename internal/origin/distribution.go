package origin

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	// assignmentBurst is the budget time by which assigning may catch up after a late timer.
	assignmentBurst = 100 * time.Millisecond
	// maxLimiterBacklog is the number of waiting writes at which assigning pauses. Pieces
	// then leave one after another, and each is assigned on current information.
	maxLimiterBacklog = 2
	// demandPollInterval is how often a rate-limited demand is checked again.
	demandPollInterval = 10 * time.Millisecond
	// errorLogInterval limits how often a recurring local error is logged.
	errorLogInterval = 10 * time.Second
)

// distribution serves one version of the pack.
type distribution struct {
	isBuild                 bool
	packName, originAddress string
	source                  *manifest.Source
	header                  manifest.Header
	content                 wire.ContentID
	limiter                 *budget.Limiter
	counters                *counters
	logger                  *slog.Logger

	computeRemainingEgress func() int64
	hasBudgetFlag          bool
	isMirrored             bool // source is a copy of a bucket

	log        *deliveryLog
	pacer      *rate.Limiter // in pieces
	buffers    sync.Pool     // of *[]byte, one piece each
	seedReads  chan struct{} // a semaphore
	errorLog   rate.Sometimes
	wake       wait.Signal
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex                               sync.Mutex
	superSeeder                         *superseed.Seeder
	sessions                            map[identity.MemberID]*session
	sendingCount                        int       // transfers that have not finished writing
	isSeeding                           bool      // as last announced
	isDamaged                           bool      // as last announced
	budgetRate, announcedRate           int64     // bytes per second
	statusRepeatTime                    time.Time // zero while the status is not repeated
	omittedBytes                        int       // see creditOmittedBytesLocked
	isClosed                            bool
	readErrors                          map[int]error // by piece
	scanError                           error         // of the latest scan of the source
	takedowns                           []catalog.Takedown
	withdrawn                           *bitmap.Bitmap // by appliedTakedowns; replaced, never modified
	appliedTakedowns                    bitmap.Mask
	takedownTime, announcedTakedownTime int64 // see wire.PackStatus
	isInAudience                        func(identity.MemberID) bool
	isAssistElsewhere                   bool  // the catalog has assist, from another origin
	assistBytes                         int64 // its part of counters.newAssistBytes
	hasAssistLimit                      bool  // of the last setLimits
	accountedMatchedBytes               int64 // the part of counters.matchedEgressBytes that is its own, or from before its start
	seedSchedule                        superseed.SeedSchedule
	sessionLimit                        *superseed.SessionLimit
}

// startDistribution starts goroutines that run until close.
func startDistribution(o *Origin, current *catalog.Catalog, pack catalog.Pack, source *manifest.Source, policy superseed.Config) *distribution {
	log := o.getLog(pack)
	past, isFirst := log.startVersion(source)
	if isFirst {
		o.counters.loggedAssistBytes.Add(past.sumAssistedBytes())
	}
	policy.Delivered, policy.AssistedBytes, policy.StartTime = past.pieces, past.listMemberAssist(), time.Now()
	policy.OwnPieces = log.selectOwnPieces(policy)
	balance := o.getMatchedBalance(pack.Name)
	policy.UnmatchedBytes, policy.UnspentMatchedBytes = past.unmatchedBytes, balance.unspentBytes
	ctx, cancel := context.WithCancel(context.Background())
	d := &distribution{
		source: source, header: source.Header(), content: wire.ContentID(source.Header().ContentID()),
		limiter: o.limiter, computeRemainingEgress: o.computeRemainingEgress, counters: &o.counters, logger: o.config.Logger,
		log: log, pacer: rate.NewLimiter(1, 1), seedReads: make(chan struct{}, maxSeedReadCount),
		buffers:  sync.Pool{New: func() any { return new(make([]byte, policy.PieceSize)) }},
		errorLog: rate.Sometimes{Interval: errorLogInterval}, wake: wait.NewSignal(), cancel: cancel,
		superSeeder: superseed.NewSeeder(policy, o.config.Host.NewRandom()),
		sessions:    make(map[identity.MemberID]*session), readErrors: make(map[int]error), withdrawn: bitmap.New(policy.PieceCount),
		sessionLimit:          superseed.NewSessionLimit(o.config.MaxSessions, policy.PieceSize),
		accountedMatchedBytes: balance.countedBytes, hasBudgetFlag: o.config.Budget != units.Budget{}, originAddress: o.config.Address, packName: pack.Name, isBuild: pack.IsBuild, isMirrored: !pack.IsBuild && o.config.Directory.FindSourceURL(&pack.Manifest) != "",
	}
	d.sessionLimit.RestoreAbsences(policy.StartTime, past.absenceExpiries)
	d.superSeeder.SetAbsentCount(d.sessionLimit.CountAbsent(policy.StartTime))
	d.isSeeding = d.superSeeder.IsSeeding()
	d.setLimits(policy)
	d.logger.Info("serving the pack", "version", d.header.Version, "pieces", policy.PieceCount,
		"unassigned_pieces", d.superSeeder.UnassignedCount(), "budget_bytes_per_second", policy.Rate)
	d.restrictAccess(current, pack)
	d.goroutines.Go(func() { d.assignPieces(ctx) })
	d.goroutines.Go(func() { d.maintainSessions(ctx) })
	d.goroutines.Go(func() { d.monitorSource(ctx) })
	d.goroutines.Go(func() { d.scrubSource(ctx) })
	d.goroutines.Go(func() {
		for wait.Sleep(ctx, compactionInterval) {
			d.log.compactFile()
		}
	})
	return d
}

func (d *distribution) setLimits(policy superseed.Config) {
	piecesPerSecond := float64(max(policy.Rate, 1)) / float64(policy.PieceSize)
	d.pacer.SetLimit(rate.Limit(piecesPerSecond))
	d.pacer.SetBurst(1 + int(piecesPerSecond*assignmentBurst.Seconds()))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.superSeeder.SetLimits(time.Now(), policy)
	isTakeover := !d.hasAssistLimit || d.superSeeder.IsAssistPaused() // followAssistCounts ends the pause.
	d.hasAssistLimit = policy.AssistLimit > 0
	d.superSeeder.SetAssistPaused(isTakeover && d.hasAssistLimit && policy.OriginCount > 1)
	d.budgetRate = max(policy.Rate, 1)
	d.wake.Notify()
}

// restrictAccess adopts the takedowns and the assisting origin of current, and disconnects the members outside the
// audience of pack.
func (d *distribution) restrictAccess(current *catalog.Catalog, pack catalog.Pack) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isInAudience = func(member identity.MemberID) bool { return current.IsInAudience(pack, member) }
	d.isAssistElsewhere = current.AssistLimit > 0 && current.FindAssistingOrigin() != d.originAddress
	d.takedowns = current.Takedowns
	d.applyTakedownsLocked(time.Now())
	for member, s := range d.sessions {
		if !d.isInAudience(member) {
			d.dropSessionLocked(s)
		}
	}
}

func (d *distribution) admitsMember(member identity.MemberID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isInAudience(member)
}

// close disconnects every member and waits for the distribution's goroutines.
func (d *distribution) close() {
	d.cancel()
	d.mutex.Lock()
	d.isClosed = true
	sessions := slices.Collect(maps.Values(d.sessions))
	d.mutex.Unlock()
	for _, s := range sessions {
		closeConnection(s.conn)
	}
	d.goroutines.Wait()
}

// assignPieces starts one transfer whenever the budget allows it.
func (d *distribution) assignPieces(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.wake:
		case <-timer.C:
		}
		if delay, isPending := d.assignPiecesWithinBudget(); isPending {
			timer.Reset(delay)
		}
	}
}

// assignPiecesWithinBudget returns how soon to try again without an event.
func (d *distribution) assignPiecesWithinBudget() (delay time.Duration, isPending bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer d.announceStatusLocked()
	now := time.Now()
	d.superSeeder.SetRemainingEgress(d.computeRemainingEgress())
	for d.hasBudgetForPieceLocked(now) {
		d.superSeeder.SetOtherAssist(d.counters.sumAssistBytes() - d.assistBytes)
		d.superSeeder.SetOtherMatched(d.counters.matchedEgressBytes.Load() - d.accountedMatchedBytes)
		grant, ok := d.superSeeder.Next(now)
		if !ok {
			return demandPollInterval, d.superSeeder.HasDemand()
		}
		if d.omittedBytes >= d.header.PieceSize {
			d.omittedBytes -= d.header.PieceSize
		} else if d.pacer.TokensAt(now) > 0 { // Aborted transfers leave a deficit of at most one piece.
			d.pacer.ReserveN(now, 1)
		}
		switch {
		case grant.Reason == superseed.GrantAssist && !grant.IsRelayed:
			d.countAssistLocked(1)
		case grant.Reason == superseed.GrantMatched:
			d.countMatchedLocked()
		}
		s := d.sessions[grant.Member]
		s.sendingCount++
		d.sendingCount++
		s.hasNeed = s.hasNeed && !grant.EndsDemand
		demand := s.demand
		d.goroutines.Go(func() { d.transferPiece(s, grant, &demand) })
	}
	return max(d.computePieceTime()/4, time.Millisecond), true
}

func (d *distribution) countAssistLocked(pieceCount int) {
	byteCount := int64(pieceCount) * int64(d.header.PieceSize)
	d.assistBytes += byteCount
	d.counters.newAssistBytes.Add(byteCount)
}

// hasBudgetForPieceLocked reports whether a transfer may start. The pacer and the backlog only keep
// transfers from overlapping: one may always run, so that no pack waits for another's first copy.
func (d *distribution) hasBudgetForPieceLocked(now time.Time) bool {
	isDue := d.pacer.TokensAt(now) >= 1 || d.omittedBytes >= d.header.PieceSize
	return d.sendingCount == 0 || isDue && d.limiter.CountWaiters(budget.Pack) < maxLimiterBacklog
}

// computePieceTime returns how long the budget takes to emit one piece.
func (d *distribution) computePieceTime() time.Duration {
	return time.Duration(float64(time.Second) / float64(d.pacer.Limit()))
}
