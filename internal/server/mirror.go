package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"pollen/internal/origin"
	"pollen/internal/origin/budget"
	"pollen/internal/origin/withdrawal"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

const (
	mirrorInterval = time.Second
	// A copy that fails or leaves the origin unready is repeated after a delay that doubles between these.
	minMirrorDelay = 2 * time.Second
	maxMirrorDelay = time.Minute
	// A fault that outlasts minRehashDelay makes the next copy hash every file. That delay doubles too.
	minRehashDelay = 20 * time.Second
)

// mirrorTarget changes whenever the needed files do. A catalog can precede the log, which has its file tables.
type mirrorTarget struct {
	content, loggedContent uint64
	takedownMask           bitmap.Mask
}

// mirrorSchedule spaces the copies during one fault. The zero value allows one at once.
type mirrorSchedule struct {
	retryTime, rehashTime   time.Time
	retryDelay, rehashDelay time.Duration
}

// recordCopy takes whether the copy has hashed every file, and whether it has ended an earlier error.
func (s *mirrorSchedule) recordCopy(hasRehashed, hadError bool) {
	s.retryDelay = min(max(2*s.retryDelay, minMirrorDelay), maxMirrorDelay)
	s.retryTime = time.Now().Add(s.retryDelay)
	if hasRehashed || hadError || s.rehashDelay == 0 {
		if hasRehashed || s.rehashDelay == 0 {
			s.rehashDelay = max(2*s.rehashDelay, minRehashDelay)
		}
		s.rehashTime = time.Now().Add(s.rehashDelay)
	}
}

// maintainMirrors copies the packs' files from their buckets after each publication, and while the origin reports a fault, until ctx is done.
func (p *Process) maintainMirrors(ctx context.Context) {
	var copied mirrorTarget
	var schedule mirrorSchedule
	for isFirst := true; isFirst || wait.Sleep(ctx, mirrorInterval); isFirst = false {
		current, running, previous := p.config.Directory.Catalog(), p.origin.Load(), p.getMirrorError()
		takedownMask, _ := catalog.FindDueTakedowns(current.Takedowns, time.Now())
		target := mirrorTarget{current.CombinedContentID(), p.config.Directory.State().Catalog.CombinedContentID(), takedownMask}
		isNew, isHealthy := target != copied, previous == nil && (running == nil || running.CheckReady() == nil)
		if isNew || isHealthy {
			schedule = mirrorSchedule{}
		}
		if !isNew && isHealthy || time.Now().Before(schedule.retryTime) || p.findStopCause() != nil {
			continue
		}
		isIndexSuspect := previous == nil && schedule.rehashDelay > 0 && time.Now().After(schedule.rehashTime)
		err := p.copyUntilStopped(ctx, current, isIndexSuspect)
		if err != nil && previous == nil && ctx.Err() == nil {
			p.config.Logger.Error("could not copy a pack's files from its bucket", "error", err)
		}
		p.mirrorError.Store(&err)
		schedule.recordCopy(isIndexSuspect, previous != nil)
		copied = target
	}
}

func (p *Process) getMirrorError() error {
	if stored := p.mirrorError.Load(); stored != nil {
		return *stored
	}
	return nil
}

// copyUntilStopped is copySources that ends, with the cause, once the process may not send.
func (p *Process) copyUntilStopped(ctx context.Context, current *catalog.Catalog, isIndexSuspect bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer wait.StartTask(ctx, func(ctx context.Context) { cancel(p.waitForStopCause(ctx, p.findStopCause, nil)) })()
	if err := p.copySources(ctx, current, isIndexSuspect); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// wrapDownload meters a connection to a bucket, whose acknowledgements wait for the budget at priority.
func (p *Process) wrapDownload(socket *net.TCPConn, priority budget.Priority) net.Conn {
	conn := p.limiter.WrapTCP(socket)
	budget.SetPriority(conn, priority)
	budget.PaceReads(conn)
	return conn
}

func (p *Process) copySources(ctx context.Context, current *catalog.Catalog, isIndexSuspect bool) (err error) {
	_, takenDown := catalog.FindDueTakedowns(current.Takedowns, time.Now())
	filesByURL := map[string][]manifest.File{}
	for _, pack := range current.ListPacks() {
		if url := p.config.Directory.FindSourceURL(&pack.Manifest); url != "" {
			source, err := p.config.Directory.OpenSource(&pack.Manifest)
			if err != nil {
				return err
			}
			url = bucket.NormalizeURL(url)
			filesByURL[url] = append(filesByURL[url], withdrawal.ListNeededFiles(source, takenDown)...)
		}
	}
	for url, files := range filesByURL {
		// A whole copy is served while copySource waits for its lock, which a command holds during its downloads.
		if p.getMirrorError() == nil && !p.config.Directory.HasMirroredFiles(url, files) {
			p.mirrorError.Store(&origin.ErrCopyingSource)
		}
	}
	for url, files := range filesByURL {
		err = errors.Join(err, p.copySource(ctx, current, url, files, isIndexSuspect))
	}
	return err
}

// copySource does nothing if current is outdated once it has the mirror, which a command may have filled with the next version.
func (p *Process) copySource(ctx context.Context, current *catalog.Catalog, url string, files []manifest.File, isIndexSuspect bool) error {
	storage, err := p.config.Directory.OpenSourceBucket(url)
	if err != nil {
		return fmt.Errorf("the pack's source: %w", err)
	}
	defer storage.CloseIdleConnections()
	setDialer(storage, func(conn *net.TCPConn) net.Conn { return p.wrapDownload(conn, budget.Patch) })
	copied, err := p.config.Directory.OpenMirror(ctx, storage)
	if err != nil {
		return err
	}
	_ = p.readBucketOnce(ctx) // pollBucket logs a failure, and the copy must not depend on the log's bucket.
	if p.config.Directory.RefreshCatalog(); p.config.Directory.Catalog().CombinedContentID() == current.CombinedContentID() {
		err = copied.CopyFiles(ctx, files, isIndexSuspect)
	}
	return errors.Join(err, copied.Close())
}
