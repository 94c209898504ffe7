package peer

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/originclient"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// The time allowed for agreed swaps to finish. An interrupted swap stays in the
// ledger, so these limit only how long a slow partner can delay this member.
const (
	shutdownDrainTimeout = 2 * time.Second
	finalDrainTimeout    = 2 * time.Minute
)

// openRetryInterval separates the attempts to start, as on a full disk.
const openRetryInterval = time.Second

// followVersions downloads each version of the pack in turn until ctx is done.
func (m *memberPack) followVersions(ctx context.Context) error {
	// An earlier process may have acted on a catalog that it could not save.
	storedVersion := layout.ReadVersion(m.peer.config.Host.FS(), m.peer.config.StateDirectory, m.name)
	for {
		current, state := m.awaitState(ctx, func(_ *catalog.Catalog, state packState) bool {
			return state.published.Manifest.Version >= storedVersion
		})
		if current == nil {
			return nil
		}
		active, isTransient, err := m.openDownload(ctx, current, state.published)
		if err == nil {
			removeArchives := m.peer.addArchives(active.Store(), active.Store().ListSuperseded())
			m.runDownload(ctx, &state.published.Manifest, active)
			removeArchives(ctx)
			err = active.Close()
			isTransient = isStorageFault(err) // The next load continues from the durable state, as after a crash.
		}
		switch {
		case errors.Is(err, context.Canceled):
		case isTransient || errors.Is(err, space.ErrNoSpace) || errors.Is(err, layout.ErrOutputUnavailable):
			m.setOpenError(err, state.published.Manifest)
			m.purgeClosedPack()
			m.peer.reclaimSpaceAfter(err)
			wait.Sleep(ctx, openRetryInterval)
		case err != nil:
			return err
		}
	}
}

// awaitState returns the catalog and the pack's state once they satisfy condition, or a nil
// catalog when ctx is done.
func (m *memberPack) awaitState(ctx context.Context, condition func(*catalog.Catalog, packState) bool) (*catalog.Catalog, packState) {
	for ctx.Err() == nil {
		if current, state := m.getState(); condition(current, state) {
			return current, state
		}
		select {
		case <-ctx.Done():
		case <-m.changed:
		}
	}
	return nil, packState{}
}

func (m *memberPack) getState() (*catalog.Catalog, packState) {
	m.peer.mutex.Lock()
	defer m.peer.mutex.Unlock()
	return m.peer.catalog, m.packState
}

// setOpenError reports the pack as paused by err, with its last known progress.
func (m *memberPack) setOpenError(err error, header manifest.Header) {
	p := m.peer
	_, state := m.getState()
	progress := state.readProgress((*download.Download).Status)
	paused := download.Status{State: wire.StatePaused, Stall: wire.StallStorageUnavailable, StorageError: err}
	if errors.Is(err, space.ErrNoSpace) {
		paused.Stall = wire.StallDiskFull
	}
	paused.HeldBytes, paused.CarriedBytes, paused.FinishedFileCount = progress.HeldBytes, progress.CountCarriedBytes(), progress.FinishedFileCount
	if paused.HeldBytes == 0 {
		estimate := inventory.EstimateProgress(p.config.Host.FS(), p.config.StateDirectory, m.name, header)
		paused.HeldBytes, paused.CarriedBytes, paused.FinishedFileCount = estimate.HeldBytes, estimate.CarriedBytes, estimate.FinishedFileCount
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if m.download != nil || m.openStatus.Stall != paused.Stall {
		p.notifyProgress()
	}
	m.download, m.openStatus = nil, paused
}

func (p *Peer) notifyProgress() {
	p.statusChanged.Notify()
	p.packsChanged.Notify()
	p.loadChanged.Notify()
}

// openDownload first completes any move of the output directory, whose errors are transient like that of a locked file.
func (m *memberPack) openDownload(ctx context.Context, current *catalog.Catalog, published catalog.Pack) (active *download.Download, isTransient bool, err error) {
	p := m.peer
	p.openPermit <- struct{}{}
	defer func() { <-p.openPermit }()
	if err := p.moveOutput(ctx); err != nil {
		return nil, true, err
	}
	active, err = download.Open(download.Config{
		Header:               published.Manifest,
		PackName:             m.name,
		Member:               p.identity.Member(),
		Host:                 p.config.Host,
		StateDirectory:       p.config.StateDirectory,
		OutputDirectory:      p.config.OutputDirectory,
		Order:                published.Order,
		EmbargoKeys:          m.getKeysFor(&published.Manifest),
		FindOwedPieces:       p.findOwedPieces,
		HasUnansweredRequest: p.hasUnansweredRequest,
		LacksSpace:           p.lacksSpace,
		Cache:                &m.cache,
		IsInAudience:         func(member identity.MemberID) bool { return (*m.audience.Load())(member) },
		BudgetRate:           float64(current.Budget),
		UsesEntrySwaps:       current.UsesEntrySwaps(published),
		Uplink:               p.endpoint.Uplink(),
		Topology:             p.discovery,
		Trace:                p.trace,
		Engine:               p.engine,
		Random:               p.random,
		ListPositions:        func() []download.Position { return p.config.Playback.ListPositions(published.Manifest.ContentID()) },
		OnStatusChange:       p.notifyProgress,
	})
	if err == nil {
		p.hasOpenedStore.Store(true)
	}
	return active, err != nil && m.isStorageFaultTransient(err), err
}

// isStorageFaultTransient reports whether a store that failed to open is to pause. Until the directories
// have worked for some pack, most faults instead mean that the output directory was badly chosen.
func (m *memberPack) isStorageFaultTransient(err error) bool {
	if disk.IsMediumError(err) { // It can also hide the progress from EstimateProgress.
		return true
	}
	config := m.peer.config
	hasProgress := func(state packState) bool {
		return inventory.EstimateProgress(config.Host.FS(), config.StateDirectory, state.published.Name, state.published.Manifest).HeldBytes > 0
	}
	if _, states := m.peer.getPackStates(); !m.peer.hasOpenedStore.Load() && !config.IsResumed && !slices.ContainsFunc(states, hasProgress) {
		return errors.As(err, new(*os.LinkError)) && disk.IsInaccessible(err)
	}
	return isStorageFault(err) || errors.As(err, new(*output.InUseError))
}

// runDownload trades until the version is replaced or ctx is done, and then lets
// the agreed swaps finish.
func (m *memberPack) runDownload(ctx context.Context, header *manifest.Header, active *download.Download) {
	p := m.peer
	ctx, reopen := context.WithCancel(ctx)
	defer reopen()
	defer m.startOutagePatch(ctx, m.applyPatch(ctx, header, active.Store()), header, active, reopen)()
	m.setDownload(header, active)
	p.selectCurrentPack()
	defer wait.StartTask(context.WithoutCancel(ctx), active.Run)()
	p.engine.AddSwarm(active.Swarm())

	stopUnevenSwaps := func() {}
	for m.awaitTurn(ctx, header) {
		if !m.isEdition {
			stopUnevenSwaps = p.startUnevenSwaps(ctx, active)
		}
		if !m.runOriginClient(ctx, header, active) {
			break
		}
		stopUnevenSwaps()
	}
	defer stopUnevenSwaps()

	drainTimeout := finalDrainTimeout
	if ctx.Err() != nil && !errors.Is(context.Cause(ctx), errComplete) {
		drainTimeout = shutdownDrainTimeout
	}
	drainContext, cancel := newDrainContext(p.shutdown, drainTimeout)
	defer cancel()
	p.engine.RemoveSwarm(drainContext, active.Swarm().Info().Content)
}

// newDrainContext returns a context that ends after timeout, or shutdownDrainTimeout after
// shutdown is closed.
func newDrainContext(shutdown <-chan struct{}, timeout time.Duration) (context.Context, context.CancelFunc) {
	drainContext, cancel := context.WithTimeout(context.Background(), timeout)
	return drainContext, wait.StartTask(drainContext, func(ctx context.Context) {
		defer cancel()
		select {
		case <-shutdown:
			wait.Sleep(ctx, shutdownDrainTimeout)
		case <-ctx.Done():
		}
	})
}

func (m *memberPack) setDownload(header *manifest.Header, active *download.Download) {
	m.peer.mutex.Lock()
	defer m.peer.mutex.Unlock()
	if m.hasVersion(header) {
		m.download = active
		m.peer.loadChanged.Notify()
		active.SetHeader(m.published.Manifest)
		active.Store().SetOrder(m.published.Order)
		active.Store().SetEmbargoKeys(m.getKeysLocked())
	}
}

// awaitTurn waits until the pack is the current one. It returns false if header is replaced or ctx is done first.
func (m *memberPack) awaitTurn(ctx context.Context, header *manifest.Header) bool {
	current, state := m.awaitState(ctx, func(_ *catalog.Catalog, state packState) bool { return state.isCurrent || !state.hasVersion(header) })
	return current != nil && state.hasVersion(header)
}

// runOriginClient keeps the origin client running with the newest list of origins, while the
// pack is the current one. It returns false if header is replaced or ctx is done first.
func (m *memberPack) runOriginClient(ctx context.Context, header *manifest.Header, active *download.Download) bool {
	p := m.peer
	current, state := m.getState()
	for current != nil && state.isCurrent && state.hasVersion(header) {
		config := originclient.Config{
			Endpoint: p.endpoint, Member: p.identity.Member(), Catalog: current, GetCatalog: p.discovery.Catalog, Header: header, GetHeader: active.GetHeader, Host: p.config.Host,
			Trace: p.trace, Consumer: plannedDownload{active, p}, OnBudget: active.SetBudgetRate, OnUnserved: m.deferTurn, Logger: p.config.Logger,
			GetRegistrationTime: p.discovery.GetRegistrationTime, OnStatus: p.endOutageDeferrals, AwaitUplink: p.viewer.AdmitPackBlock,
			SeedRequests: active.SeedRequests(), OnSeedTime: active.ScheduleBarter, AwaitProbe: p.discovery.AwaitProbe, OnFullAssist: active.SuspendSwaps,
		}
		stopOriginClient := wait.StartTask(ctx, func(ctx context.Context) { originclient.Run(ctx, config) })
		current, state = m.awaitState(ctx, func(next *catalog.Catalog, state packState) bool {
			isUnchanged := slices.Equal(next.Origins, config.Catalog.Origins) && next.GetMatchedRescuePercent() == config.Catalog.GetMatchedRescuePercent()
			return !state.isCurrent || !state.hasVersion(header) || !isUnchanged
		})
		stopOriginClient()
	}
	return current != nil && state.hasVersion(header)
}
