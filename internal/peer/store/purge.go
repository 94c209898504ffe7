package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
)

// A purge applies the takedowns to a pack that is not loaded: it is paused or inactive, or lacks its
// file table. It finds finished files in the written list, and keeps only shared and owed pieces.

// purgeRetryInterval separates the attempts of a Store to delete a file that is locked, or a piece that is owed.
const purgeRetryInterval = 10 * time.Second

// purgeInputs identifies a purge that need not be repeated.
type purgeInputs struct {
	takedownsID uint64
	hasTable    bool
}

// purgeWithoutPack applies the takedowns while the store is paused or lacks the file table, and
// sets takedownsID if that shows that no file is left.
func (s *Store) purgeWithoutPack() {
	takedowns := takedown.Read(s.version.Location)
	if len(takedowns.Digests) == 0 {
		s.takedownsAwaitTable = false
		return
	}
	_, err := s.version.ReadLayout()
	inputs := purgeInputs{takedowns.ID, err == nil}
	if inputs != s.purgedInputs && !s.runPurge(takedowns, inputs) {
		return
	}
	isHandoverPending := slices.ContainsFunc(s.superseded, func(older *layout.Version) bool { return !older.IsRetired() })
	hasUnassignedData := isHandoverPending // With a table, the unfinished handover may leave data in either version.
	if !inputs.hasTable {
		hasUnassignedData = s.hasUnidentifiedPieces()
	}
	isUnknown := hasUnassignedData || s.hasFilesWithoutDigests(takedowns)
	if s.version.FindOutput() != nil {
		return
	}
	s.takedownsAwaitTable = isUnknown && !inputs.hasTable
	if s.takedownsID = takedowns.ID; isUnknown {
		s.takedownsID = 0
	}
}

// PurgeBeforePatch applies the takedowns and removals to the earlier versions until ctx is done, and confirms no takedown.
// It requires a result of FindPatchBase, and must return before ApplyPatch or Run is called.
func (s *Store) PurgeBeforePatch(ctx context.Context) {
	for wait.Sleep(ctx, rulesPollInterval) {
		takedowns := takedown.Read(s.version.Location)
		if inputs := (purgeInputs{takedownsID: takedowns.ID}); len(takedowns.Digests) > 0 && inputs != s.purgedInputs {
			s.runPurge(takedowns, inputs)
		}
		s.removeFormerFiles()
	}
}

// removeFormerFiles applies the member's removals to the previous version while the store lacks the file table. That
// deletes whole files, so it first waits for the swaps of that version, as long as any removal would.
func (s *Store) removeFormerFiles() {
	previous := s.listedLayout.Load()
	isPurging := !s.purgeStart.IsZero() // A purge keeps the shared pieces of its files.
	if previous == nil || isPurging || s.readSelectionInputs() == s.removalInputs || !selection.HasRemoveRule(s.version.Location) || output.CheckVersionPresent(s.version) != nil {
		return
	}
	if s.formerRemovalStart.IsZero() {
		s.formerRemovalStart = time.Now()
	}
	owed, awaitsAnswer := purge.LimitAnswerWait(s.config.FindOwedPieces, s.config.HasUnansweredRequest, s.formerRemovalStart)(previous.Header)
	if awaitsAnswer || owed.Count() > 0 {
		return
	}
	s.ioMutex.Lock() // keeps the archive from opening a file
	defer s.ioMutex.Unlock()
	if s.archive.Unload() == nil {
		s.removeFilesWithoutPack()
	}
}

func (s *Store) runPurge(takedowns takedown.Set, inputs purgeInputs) (isFinished bool) {
	if time.Since(s.lastFailedPurge) < purgeRetryInterval || output.CheckVersionPresent(s.version) != nil {
		return false
	}
	versions := slices.Clone(s.superseded)
	if inputs.hasTable {
		versions = append(versions, s.version)
	}
	if s.purgeStart.IsZero() || s.purgeStartID != takedowns.ID {
		s.purgeStart, s.purgeStartID = time.Now(), takedowns.ID
	}
	planned := purge.NewPlan(s.version.Location, takedowns, versions, purge.LimitAnswerWait(s.config.FindOwedPieces, s.config.HasUnansweredRequest, s.purgeStart), s.traceRemoval)
	if planned.AwaitsAnswer {
		return false
	}
	s.ioMutex.Lock() // keeps the archive from opening a spool
	err := errors.Join(s.archive.Unload(), planned.DeleteFiles())
	s.ioMutex.Unlock()
	if err != nil {
		s.lastFailedPurge = time.Now()
		return false
	}
	s.purgedInputs, s.purgeStart = inputs, time.Time{}
	return true
}

// hasUnidentifiedPieces reports whether a store without a file table has pieces that only the table can assign to files.
func (s *Store) hasUnidentifiedPieces() bool {
	return len(fileio.ListEntryPaths(s.version.FS, s.version.PartialDirectory)) > 0 || hasDataPiece(s.version, s.Held())
}

// hasFilesWithoutDigests reports whether a superseded version whose table has no digests may still have a file.
// A takedown cannot name that, so only the current version's import shows whether it must be deleted.
func (s *Store) hasFilesWithoutDigests(takedowns takedown.Set) bool {
	return slices.ContainsFunc(s.superseded, func(older *layout.Version) bool {
		if older.IsRetired() && (!takedowns.IsOutdated(older) || len(older.ListRetainedFiles()) == 0) {
			return false
		}
		stored, err := older.ReadLayout()
		return !errors.Is(err, layout.ErrNoTable) && (err != nil || !stored.HasDigests())
	})
}

// hasDataPiece reports whether pieces has any beyond those of the file table.
func hasDataPiece(v *layout.Version, pieces *bitmap.Bitmap) bool {
	return pieces.Count() > pieces.CountRange(0, v.Header.TablePieceCount())
}

// removeFilesWithoutPack calls purge.DeleteRemovedFiles once for each change of the preferences.
func (s *Store) removeFilesWithoutPack() {
	if inputs := s.readSelectionInputs(); inputs != s.removalInputs {
		s.removalInputs = inputs
		purge.DeleteRemovedFiles(s.version.Location, s.traceRemoval)
	}
}

// traceRemoval is the purge.Tracer of a Store, which must then reload its storage.
func (s *Store) traceRemoval(v *layout.Version, piece int) {
	purge.NewTracer(s.config.Trace)(v, piece)
	if v.Header.ContentID() == s.config.Header.ContentID() {
		s.tracedRemovals[piece] = true
	}
}

// traceRemainingPieces records those of tracedRemovals that a reload has left held, because they are
// in the spool or their deletion has failed.
func (s *Store) traceRemainingPieces() {
	s.recordPieces(trace.PieceRestored, slices.DeleteFunc(slices.Sorted(maps.Keys(s.tracedRemovals)), func(piece int) bool { return !s.held.Has(piece) }))
	clear(s.tracedRemovals)
}
