package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/trace"
)

const (
	resumeInterval = time.Second
	// A scan for changed files costs one stat call for each file. The time until the
	// next is scanIdleRatio times its duration, within these bounds.
	scanIdleRatio   = 500
	minScanInterval = 2 * time.Second
	maxScanInterval = time.Minute
	// downloadScanIntervalPerFile makes scans rarer until the store claims to be complete.
	downloadScanIntervalPerFile = 10 * time.Millisecond
	// urgentCommitRatio makes a commit immediate once it would add this fraction
	// to the holdings, so that a new member soon has pieces to swap.
	urgentCommitRatio = 8
)

// Run commits written pieces, finishes and repairs files, and pauses and
// resumes the store, until ctx is cancelled.
func (s *Store) Run(ctx context.Context) {
	scanTimer := time.NewTimer(minScanInterval)
	defer scanTimer.Stop()
	scrubTicker := time.NewTicker(scrubInterval)
	defer scrubTicker.Stop()
	rulesTimer := time.NewTimer(wait.UntilTick(rulesPollInterval))
	defer rulesTimer.Stop()
	rulesPollTime := time.Now()
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer s.setAwaitsTable(false)
	for ctx.Err() == nil {
		s.setAwaitsTable(s.pack == nil)
		var err error
		select {
		case <-ctx.Done():
			return
		case <-s.scanRequest:
			scanTimer.Reset(0)
		case <-scanTimer.C:
			start := time.Now()
			err = s.scanOutput()
			interval := s.computeScanInterval(time.Since(start))
			if interval == minScanInterval {
				interval = wait.UntilTick(interval)
			}
			scanTimer.Reset(interval)
		case <-rulesTimer.C:
			rulesTimer.Reset(wait.UntilTick(rulesPollInterval))
		case <-scrubTicker.C:
			err = s.scrubBatch()
		case <-s.wakeup:
		case <-timer.C:
		}
		if time.Since(rulesPollTime) >= minRulesPollInterval {
			rulesPollTime = time.Now()
			if s.isSelectionStale() {
				scanTimer.Reset(0)
			}
		}
		if err == nil {
			delay, hasWork := s.getCommitDelay()
			err = s.runStep(hasWork && delay <= 0)
		}
		if err != nil {
			s.setAwaitsTable(false)
			s.pauseUntilReloaded(ctx, err)
		}
		if delay, hasWork := s.getCommitDelay(); hasWork {
			timer.Reset(delay)
		}
		if s.hasBackgroundWork() {
			s.wakeup.Notify()
		}
	}
}

func (s *Store) hasBackgroundWork() bool { return s.drainableCount > 0 || s.pack.needsHashing() }

func (s *Store) computeScanInterval(scanDuration time.Duration) time.Duration {
	interval := max(minScanInterval, scanIdleRatio*scanDuration)
	if s.status.State == Downloading {
		interval = max(interval, time.Duration(s.config.Header.FileCount)*downloadScanIntervalPerFile)
	}
	return min(interval, maxScanInterval)
}

func (s *Store) scanOutput() error {
	if err := output.CheckVersionPresent(s.version); err != nil {
		return err
	}
	if s.pack == nil {
		s.purgeWithoutPack()
		s.removeFormerFiles()
		return nil
	}
	s.leftoverPaths, s.awaitsLeftover = output.RemoveLeftovers(s.version.Location)
	isChanged, err := s.releaseOccupants()
	if err == nil && s.isSelectionStale() {
		isChanged, err = true, s.reloadSelection()
	}
	if err == nil && isChanged {
		err = s.checkOutput()
	}
	s.pack.restoreShortenedFiles()
	if err := errors.Join(err, s.pack.scanIntactFiles()); err != nil {
		return err
	}
	if err := s.updateConfirmingPieces(); err != nil {
		return err
	}
	if err := s.reviewReplacedFiles(); err != nil {
		return err
	}
	_ = s.pack.makeEmptyDirectories() // A failure must delay no file.
	s.pack.retryBlockedFiles()
	s.updateSuspendedPieces()
	s.isRemovalDue = true
	if !s.pack.isImporting() && s.pack.findImportableFiles() {
		if err := s.pack.planImport(nil, nil); err != nil {
			return err
		}
	}
	s.publishStatus(nil)
	space.CreateReserveFile(s.version.FS, s.version.StateDirectory, s.version.Header)
	if s.pack.isWrittenListStale {
		if err := s.reconcileWrittenList(); err != nil {
			return err
		}
	}
	return errors.Join(s.pack.compactSpool(), s.maintainSuperseded())
}

// runStep does a bounded amount of work, so that hashing a large file does not
// hold up commits.
func (s *Store) runStep(commit bool) error {
	if err := s.handleFaults(); err != nil {
		return err
	}
	if err := s.unlockFiles(); err != nil {
		return err
	}
	if err := s.removeFiles(); err != nil {
		return err
	}
	if err := s.recheckShortage(); err != nil {
		return err
	}
	if err := s.keepSpaceReserve(); err != nil {
		return err
	}
	if err := s.importBatch(); err != nil {
		return err
	}
	if err := s.runDeltaStep(); err != nil {
		return err
	}
	if commit {
		if err := s.commitPending(); err != nil {
			return err
		}
	}
	if spool, ok := s.storage.(*pieces.Spool); ok && spool.HasTable() {
		if err := s.reloadStorage(); err != nil {
			return err
		}
	}
	if s.pack != nil {
		if err := s.drainSpool(); err != nil {
			return err
		}
		if s.suspendedCount > 0 && s.pack.record.Held.IsFull() { // A complete store holds every piece.
			s.updateSuspendedPieces()
		}
		if err := s.verifyFiles(); err != nil {
			return err
		}
	}
	s.publishStatus(nil)
	return nil
}

func (s *Store) verifyFiles() error {
	if err := s.pack.decryptBatch(s.Selection().Ranks); err != nil {
		return err
	}
	damaged, err := s.pack.verifyBatch()
	if err != nil {
		return err
	}
	if err := s.withdrawPieces(damaged); err != nil {
		return err
	}
	if err := s.pack.getDueConflict(); err != nil {
		s.publishStatus(nil) // A paused store keeps its last counts.
		return err
	}
	state, _ := s.pack.classifyProgress(s.Selection())
	if state != Downloading {
		s.pack.closeVolume()
	}
	isFinished := state.isQuiescent() || s.pack.finished.Count() == len(s.pack.files)
	if isFinished && !s.pack.isSynced && s.pack.isWrittenListStale {
		if err := s.reconcileWrittenList(); err != nil {
			return err
		}
	}
	if state.isQuiescent() && !s.pack.isSynced {
		return s.pack.syncFinishedFiles()
	}
	return s.pack.checkComplete()
}

// handleFaults acts on the failures of WritePiece and ReadPiece.
func (s *Store) handleFaults() error {
	s.mutex.Lock()
	failure, failedReadPieces := s.failure, s.failedReadPieces
	s.failedReadPieces = nil
	s.mutex.Unlock()
	switch {
	case failure != nil || len(failedReadPieces) == 0:
		return failure
	case s.pack == nil:
		return s.reloadStorage()
	}
	damaged, err := s.pack.findDamage(failedReadPieces)
	if err != nil {
		return err
	}
	s.pack.addSuspectPieces(s.pack.ListFiles(damaged), 0)
	s.updateSuspendedPieces()
	return s.withdrawPieces(damaged)
}

// withdrawPieces withdraws damaged or removed pieces, unless the output directory is absent.
func (s *Store) withdrawPieces(pieceIndexes []int) (err error) {
	if len(pieceIndexes) == 0 {
		return nil
	}
	// The files of an unplugged drive are missing, but not lost.
	if err := output.CheckVersionPresent(s.version); err != nil {
		return err
	}
	if pieceIndexes, err = s.pack.withdrawPieces(pieceIndexes); err != nil {
		return err
	}
	s.pack.releaseExtents(s.pack.ListExtents(pieceIndexes...))
	s.publishStatus(nil)
	s.announceWithdrawn(pieceIndexes)
	return nil
}

// getCommitDelay returns the time until the next commit, if there is work for one.
func (s *Store) getCommitDelay() (delay time.Duration, hasWork bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasWork = len(s.pending)+len(s.deferred) > 0 || s.pack != nil && s.pack.verified.Count()+len(s.pack.imported) > 0
	if s.isCommitUrgent() {
		return 0, hasWork
	}
	return s.config.CommitInterval - time.Since(s.lastCommit), hasWork
}

func (s *Store) isCommitUrgent() bool {
	tablePieceCount := s.config.Header.TablePieceCount()
	hasTablePiece := s.pack == nil && slices.ContainsFunc(s.pending, func(piece int) bool { return piece < tablePieceCount })
	isBacklogLarge := s.isBacklogFullLocked() || s.mustWaitLocked() || len(s.pending)*urgentCommitRatio >= s.held.Count()
	return hasTablePiece || s.accepted.IsFull() || isBacklogLarge
}

func (s *Store) commitPending() error {
	if err := s.releaseReplacedFiles(func(fileIndex int, _ ownership.ReplacedFile) bool { return s.pack.verified.Has(fileIndex) }); err != nil {
		return err
	}
	if err := s.writeDeferred(); err != nil {
		return err
	}
	s.mutex.Lock()
	pieceIndexes := s.pending
	s.pending = nil
	s.backlogTaken.Broadcast()
	s.mutex.Unlock()
	s.lastCommit = time.Now()
	if err := s.storage.CommitPieces(pieceIndexes); err != nil {
		return err
	}
	s.config.Trace.RecordDuration(trace.DiskSynced, s.lastCommit)
	s.recordCommitRate(len(pieceIndexes), time.Since(s.lastCommit))
	imported, received := s.pack.takeImported(pieceIndexes)
	s.announceHeld(trace.PieceRestored, imported)
	s.announceHeld(trace.PieceHeld, received)
	if s.pack == nil {
		return nil
	}
	return s.pack.finalizeVerifiedFiles()
}

// pauseUntilReloaded discards the uncommitted pieces, because the kernel may
// have dropped their pages after a failed write or sync.
func (s *Store) pauseUntilReloaded(ctx context.Context, cause error) {
	if disk.IsFull(cause) && output.CheckVersionPresent(s.version) == nil { // Only retained files can be reclaimed. The reload repeats what fails.
		_ = s.releaseReplacedFiles(func(int, ownership.ReplacedFile) bool { return true })
	}
	for cause != nil {
		if err := output.CheckVersionPresent(s.version); err != nil {
			cause = err
		}
		s.publishStatus(space.ExplainNoSpace(errors.Join(cause, s.unloadStorage())))
		s.announceWithdrawn(pieces.Subtract(s.accepted, s.held))
		if s.purgeWithoutPack(); errors.Is(s.status.Cause, space.ErrNoSpace) {
			s.removeFilesWithoutPack()
		}
		if !wait.Sleep(ctx, resumeInterval) {
			return
		}
		cause = s.tryResume(cause)
	}
	s.publishStatus(nil)
	s.wakeup.Notify()
}

// tryResume makes the cheap checks first, since a pause can last for hours.
func (s *Store) tryResume(cause error) error {
	if s.isSelectionStale() { // The member may have skipped what did not fit.
		return s.reloadStorage()
	}
	if conflict, ok := errors.AsType[*fileio.ConflictError](cause); ok && s.embargoKeys.Load() == s.appliedKeys {
		if info, err := s.version.Lstat(conflict.Path); err == nil && info == conflict.Info {
			return cause
		}
	}
	if disk.IsFull(cause) && !s.recoverQuota(cause) {
		return cause
	}
	if errors.Is(cause, space.ErrNoSpace) {
		if err := s.recoverSpace(cause); err != nil {
			return err
		}
	}
	return s.reloadStorage()
}
