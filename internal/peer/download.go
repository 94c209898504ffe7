package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/originclient"
	"pollen/internal/peer/store"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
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

func (p *Peer) setCatalog(next *catalog.Catalog) {
	previous, progress := p.readProgress((*download.Download).Status)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous != nil && next.ContentID() != previous.ContentID() {
		// The old version must not be reported complete again. Its progress stands
		// in until the store has counted what the correction keeps.
		p.download, p.openStatus = nil, &download.Status{
			State:             wire.StateStarting,
			HeldBytes:         min(progress.HeldBytes, next.Manifest.TotalSize-next.Manifest.DataOffset()),
			FinishedFileCount: min(progress.FinishedFileCount, next.Manifest.FileCount),
			SkippedFileCount:  min(progress.SkippedFileCount, next.Manifest.FileCount),
			SkippedBytes:      min(progress.SkippedBytes, max(next.Manifest.TotalSize-progress.HeldBytes, 0)),
		}
	}
	p.catalog = next
	if p.download != nil {
		p.download.Store().SetOrder(next.Order)
	}
	p.engine.SetRevoked(next.IsRevoked)
	p.catalogChanged.Notify()
	p.statusChanged.Notify()
}

func (p *Peer) getCatalog() *catalog.Catalog {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.catalog
}

// followCatalog downloads each version of the pack in turn until ctx is done.
func (p *Peer) followCatalog(ctx context.Context) error {
	// An earlier process may have acted on a catalog that it could not save.
	storedVersion := store.ReadVersion(p.config.Host.FS(), p.config.StateDirectory)
	for {
		current, err := p.awaitCatalog(ctx, func(c *catalog.Catalog) bool { return c.Manifest != nil && c.PackVersion() >= storedVersion })
		if current == nil {
			return err
		}
		moveErr := p.moveOutput(ctx)
		if moveErr == nil {
			err = p.downloadVersion(ctx, current)
		}
		switch {
		case errors.Is(moveErr, context.Canceled):
		case moveErr != nil || errors.Is(err, store.ErrNoSpace) || errors.Is(err, store.ErrOutputUnavailable):
			p.setOpenError(cmp.Or(moveErr, err))
			p.reclaimSpaceAfter(err)
			wait.Sleep(ctx, openRetryInterval)
		case err != nil:
			return err
		}
	}
}

// setOpenError reports the peer as paused by err, with its last known progress.
func (p *Peer) setOpenError(err error) {
	current, progress := p.readProgress((*download.Download).Status)
	paused := &download.Status{State: wire.StatePaused, Stall: wire.StallStorageUnavailable, StorageError: err}
	if errors.Is(err, store.ErrNoSpace) {
		paused.Stall = wire.StallDiskFull
	}
	paused.HeldBytes, paused.FinishedFileCount = progress.HeldBytes, progress.FinishedFileCount
	if paused.HeldBytes == 0 {
		estimate := store.EstimateProgress(p.config.Host.FS(), p.config.StateDirectory, *current.Manifest)
		paused.HeldBytes, paused.FinishedFileCount = estimate.HeldBytes, estimate.FinishedFileCount
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.openStatus == nil || p.openStatus.Stall != paused.Stall {
		p.statusChanged.Notify()
	}
	p.download, p.openStatus = nil, paused
}

// awaitCatalog returns the current catalog once it satisfies condition. It
// returns nil when ctx is done, and with ErrRevoked when the member is revoked.
func (p *Peer) awaitCatalog(ctx context.Context, condition func(*catalog.Catalog) bool) (*catalog.Catalog, error) {
	for ctx.Err() == nil {
		current := p.getCatalog()
		if current.IsRevoked(p.identity.Member()) {
			return nil, ErrRevoked
		}
		if current != nil && condition(current) {
			return current, nil
		}
		select {
		case <-ctx.Done():
		case <-p.catalogChanged:
		}
	}
	return nil, nil
}

// downloadVersion gets and then maintains the version in current, until another
// replaces it or ctx is done.
func (p *Peer) downloadVersion(ctx context.Context, current *catalog.Catalog) error {
	active, err := p.openDownload(current)
	if err != nil {
		return err
	}
	removeArchives := p.addArchives(active.Store())
	err = p.runDownload(ctx, current, active)
	removeArchives(ctx)
	return errors.Join(err, active.Close())
}

func (p *Peer) openDownload(current *catalog.Catalog) (*download.Download, error) {
	return download.Open(download.Config{
		Header:          *current.Manifest,
		Host:            p.config.Host,
		StateDirectory:  p.config.StateDirectory,
		OutputDirectory: p.config.OutputDirectory,
		Order:           current.Order,
		FindOwedPieces:  p.findOwedPieces,
		HashedFiles:     p.hashedFiles,
		BudgetRate:      float64(current.Budget),
		Uplink:          p.endpoint.Uplink(),
		Topology:        p.discovery,
		Trace:           p.trace,
		Engine:          p.engine,
		Random:          p.random,
		OnStatusChange:  p.statusChanged.Notify,
	})
}

// runDownload trades until the version is replaced or ctx is done, and then lets
// the agreed swaps finish.
func (p *Peer) runDownload(ctx context.Context, current *catalog.Catalog, active *download.Download) error {
	p.setDownload(current, active)
	stopStore := wait.StartTask(context.WithoutCancel(ctx), active.Run)
	p.engine.AddSwarm(active.Swarm())
	defer p.startUnevenSwaps(ctx, current.Manifest, active)()

	err := p.runOriginClient(ctx, current, active)

	drainTimeout := finalDrainTimeout
	if err != nil || ctx.Err() != nil && !errors.Is(context.Cause(ctx), errComplete) {
		drainTimeout = shutdownDrainTimeout
	}
	drainContext, cancel := newDrainContext(p.shutdown, drainTimeout)
	defer cancel()
	p.engine.RemoveSwarm(drainContext, active.Swarm().Info().Content)
	stopStore()
	return err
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

func (p *Peer) setDownload(source *catalog.Catalog, active *download.Download) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source.ContentID() == p.catalog.ContentID() {
		p.download, p.openStatus = active, nil
		active.SetPaused(p.paused)
		active.Store().SetOrder(p.catalog.Order)
	}
}

// runOriginClient keeps the origin client running with the current list of origins,
// until the pack version changes or ctx is done.
func (p *Peer) runOriginClient(ctx context.Context, current *catalog.Catalog, active *download.Download) error {
	for {
		config := originclient.Config{
			Endpoint: p.endpoint, Member: p.identity.Member(), Catalog: current, Host: p.config.Host,
			Trace: p.trace, Consumer: plannedDownload{active, p}, OnBudget: active.SetBudgetRate, Logger: p.config.Logger,
		}
		stopOriginClient := wait.StartTask(ctx, func(ctx context.Context) { originclient.Run(ctx, config) })
		next, err := p.awaitCatalog(ctx, func(c *catalog.Catalog) bool {
			return c.ContentID() != current.ContentID() || !slices.Equal(c.Origins, current.Origins)
		})
		stopOriginClient()
		if next == nil || next.ContentID() != current.ContentID() {
			return err
		}
		current = next
	}
}
