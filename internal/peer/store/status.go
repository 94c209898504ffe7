package store

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// State is the stage that a store is in.
type State string

// The states of a store.
const (
	Downloading State = "downloading"
	// Verifying means that all pieces are held or skipped, and some file is not yet finished.
	Verifying State = "verifying"
	Complete  State = "complete"
	// Partial means that every file is finished except some that the member skips.
	Partial State = "partial"
	// Preloaded is Complete or Partial, except that some whole files await the key of their embargo.
	Preloaded State = "preloaded"
	// Paused means that the disk is unusable. The store resumes by itself.
	Paused State = "paused"
)

// isQuiescent reports whether a store that is not Complete has nothing to fetch or finish.
func (s State) isQuiescent() bool { return s == Partial || s == Preloaded }

// Status is a store's progress.
type Status struct {
	State State
	// Cause is the reason for State Paused, and otherwise nil.
	Cause     error
	HeldCount int
	// CarriedBytes estimates the held bytes while a correction has not yet found out
	// what it keeps. It is otherwise zero.
	CarriedBytes int64
	// CarriedSkippedBytes is Progress.SkippedBytes of the previous version until the file table is whole.
	CarriedSkippedBytes int64
	Correction          lineage.Correction
	// IsImporting means that missing pieces may yet be found on disk.
	IsImporting bool
	// IsBusy means that so much awaits hashing or decryption that the cores are the limit.
	IsBusy            bool
	FinishedFileCount int
	// SkippedFileCount counts the files that the member lacks because it skips or has removed them.
	SkippedFileCount int
	// EmbargoedFileCount counts the selected files whose key has not arrived, and UnlockingFileCount the
	// whole ones that are yet to be decrypted and finished.
	EmbargoedFileCount, UnlockingFileCount int
	// WasComplete means that SkippedFileCount is not zero, and that each such file
	// was part of a version that has been Complete.
	WasComplete bool
	// RecentFiles are the paths of the last files to finish, newest first. The
	// caller must not modify them.
	RecentFiles []string
	// TakenDownCount counts those of SkippedFileCount that the operator has taken down. TakedownsID is
	// that of the last Takedowns of which the pack has no written or hidden file, or zero. copies.Finder finds any other.
	TakenDownCount int
	TakedownsID    uint64
	// TakedownsAwaitTable means that no takedown can be confirmed until the file table is whole.
	TakedownsAwaitTable bool
	// TakenDownFiles are those of TakenDownCount. The caller must not modify them.
	TakenDownFiles []manifest.File
	// PartlyKeptFiles are those of TakenDownFiles that share a held piece with another file.
	PartlyKeptFiles []manifest.File
	FileIndexes     FileIndexes
	// HasOrderedFiles means that the operator's order selects files, and that each is whole or taken down.
	HasOrderedFiles bool
	// LastReceipt is when a piece from the network was last committed, and ReceiptInterval the time before that.
	LastReceipt     time.Time
	ReceiptInterval time.Duration
	// LockedFiles are the first paths that another program or their permissions keep from
	// being hashed, finalized, replaced or removed.
	LockedFiles []string
	// RefusedFiles are those of LockedFiles whose names the volume does not allow.
	RefusedFiles []string
	// AwaitsLeftover means that a lock keeps a moved file in the former output directory.
	AwaitsLeftover bool
	// UnreadablePieces has the pieces of the files that cannot be opened, or is nil. It is replaced and never modified.
	UnreadablePieces *bitmap.Bitmap
	// EditedFiles are the first paths that keep an edit, because they have reached their limit of edited copies.
	EditedFiles []string
	// Fingerprint is that of the files as they were hashed, for State Complete.
	Fingerprint inventory.Fingerprint

	layout   *layout.Layout // for State Complete
	hasTable bool
}

// Status returns the current progress.
func (s *Store) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	status.HeldCount = s.held.Count()
	return status
}

func (s *Store) computeStatus(cause error) Status {
	status := s.Status()
	status.State, status.Cause = Downloading, cause
	status.Fingerprint, status.layout, status.IsBusy = "", nil, s.pack.isBusy()
	status.TakedownsID, status.hasTable = s.takedownsID, s.pack != nil
	status.TakedownsAwaitTable = s.takedownsAwaitTable && s.pack == nil && cause == nil
	switch {
	case cause != nil:
		status.State = Paused
		return status
	case s.pack == nil:
		status.RecentFiles, status.SkippedFileCount, status.CarriedSkippedBytes = nil, s.inherited.SkippedFileCount, s.inherited.SkippedBytes
	default:
		status.RecentFiles, status.CarriedSkippedBytes, status.Correction = s.pack.recentFiles, 0, s.pack.changes.Correction
		status.LockedFiles, status.EditedFiles = s.pack.listBlockingFiles(s.leftoverPaths)
		status.RefusedFiles = slices.DeleteFunc(slices.Clone(status.LockedFiles), func(tablePath string) bool { return !s.pack.refusedPaths[tablePath] })
		status.UnreadablePieces = s.pack.getUnreadablePieces()
		status.TakenDownFiles, status.PartlyKeptFiles = s.Selection().TakenDownFiles, s.pack.listPartlyKeptFiles(s.Selection())
		status.TakenDownCount = len(status.TakenDownFiles)
		status.EmbargoedFileCount, status.UnlockingFileCount = s.pack.countEncryptedFiles()
		status.AwaitsLeftover = s.awaitsLeftover
		if s.pack.complete && status.TakenDownCount == 0 {
			status.State, status.layout, status.SkippedFileCount = Complete, s.pack.Layout, 0
			status.Fingerprint = inventory.ComputeFingerprint(s.pack.Layout, func(fileIndex int) disk.Info { return s.pack.files[fileIndex].info })
		} else {
			status.State, status.SkippedFileCount = s.pack.classifyProgress(s.Selection())
		}
	}
	if status.State.isQuiescent() && !s.pack.isSynced {
		status.State = Verifying
	}
	hadLackedFiles := func() bool {
		return s.version.HasMarker(layout.CompletedMarkerName) || status.State == Partial && s.pack.hadLackedFiles()
	}
	status.WasComplete = status.SkippedFileCount > 0 && hadLackedFiles()
	status.FileIndexes = s.pack.listFileIndexes(s.Selection())
	status.HasOrderedFiles = s.pack != nil && hasOrderedFiles(s.Selection(), status.FileIndexes)
	if s.shortage != nil {
		status.State, status.Cause = Paused, s.shortage
	}
	status.FinishedFileCount, status.CarriedBytes, status.IsImporting = s.countFinishedFiles(), s.estimateCarriedBytes(), s.pack.isImporting()
	return status
}

// listAnnouncedFields returns the values whose change causes a call of Config.OnStateChange.
func (s Status) listAnnouncedFields() [7]any {
	return [...]any{s.State, s.IsImporting, s.IsBusy, s.TakedownsID, s.TakedownsAwaitTable, s.UnreadablePieces, s.hasTable}
}

// publishStatus updates Status; a non-nil cause makes it Paused.
func (s *Store) publishStatus(cause error) {
	status := s.computeStatus(cause)
	changed := status.listAnnouncedFields() != s.status.listAnnouncedFields()
	if status.State == Complete && s.status.State != Complete {
		s.recordEvent(trace.Event{Kind: trace.Complete})
	}
	s.mutex.Lock()
	s.status = status
	s.mutex.Unlock()
	if changed && s.config.OnStateChange != nil {
		s.config.OnStateChange(status)
	}
}

// announceHeld traces pieces as kind, which says whether they were written or found.
func (s *Store) announceHeld(kind trace.Kind, pieces []int) {
	if len(pieces) == 0 {
		return
	}
	s.config.ApplyChange(func() {
		s.recordPieces(kind, pieces)
		s.mutex.Lock()
		if now := time.Now(); kind == trace.PieceHeld {
			s.status.LastReceipt, s.status.ReceiptInterval = now, now.Sub(cmp.Or(s.status.LastReceipt, now))
		}
		for _, piece := range pieces {
			s.held.Set(piece)
			s.accepted.Set(piece)
		}
		s.mutex.Unlock()
		notify := s.config.OnHeld
		if kind == trace.PieceRestored {
			notify = s.config.OnRestored
		}
		if notify != nil {
			notify(pieces)
		}
	})
}

func (s *Store) announceWithdrawn(pieces []int) {
	if len(pieces) == 0 {
		return
	}
	s.config.ApplyChange(func() {
		var lost []int
		s.mutex.Lock()
		for _, piece := range pieces {
			s.accepted.Clear(piece)
			if s.held.Clear(piece) {
				lost = append(lost, piece)
			}
		}
		s.mutex.Unlock()
		s.recordLosses(lost)
		if s.config.OnWithdrawn != nil {
			s.config.OnWithdrawn(pieces)
		}
	})
}

func (s *Store) recordEvent(event trace.Event) {
	event.Content = s.config.Header.ContentID()
	s.config.Trace.Record(event)
}

func (s *Store) recordPieces(kind trace.Kind, pieces []int) {
	for _, piece := range pieces {
		s.recordEvent(trace.Event{Kind: kind, Piece: uint64(piece), Length: 1})
	}
}

func (s *Store) recordLosses(pieces []int) {
	selection := s.Selection()
	for _, piece := range pieces {
		kind := trace.PieceWithdrawn
		if selection != nil && selection.OverlapsRemoved.Has(piece) {
			kind = trace.PieceRemoved
		}
		s.recordPieces(kind, []int{piece})
	}
}

// recordOpening traces the pieces found by Open, one event for each run.
func (s *Store) recordOpening() {
	start := 0
	for piece := range s.held.All() {
		if !s.held.Has(piece - 1) {
			start = piece
		}
		if !s.held.Has(piece + 1) {
			s.recordEvent(trace.Event{Kind: trace.PieceRestored, Piece: uint64(start), Length: uint32(piece + 1 - start)})
		}
	}
	s.recordEvent(trace.Event{Kind: trace.StoreOpened, Sequence: s.config.Header.Version, Length: uint32(s.held.Len())})
}
