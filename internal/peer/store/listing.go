package store

import (
	"context"
	"time"

	"pollen/internal/peer/store/inventory"
)

// ListFiles is the function inventory.ListFiles without the cost of reading the file table. The list
// is empty until the first one is whole.
func (s *Store) ListFiles() ([]inventory.FileProgress, error) {
	layout := s.listedLayout.Load()
	if layout == nil {
		return nil, nil
	}
	return inventory.ReadFileProgress(layout)
}

// confirmTimeout is far below the timeout of a registration, whose report waits for ConfirmComplete.
const confirmTimeout = time.Second

// ConfirmComplete is InspectComplete, unless that takes over confirmTimeout. For maxScanInterval it then
// returns the result of Run's last scan and requests another, since a report that waits for such a drive would miss its timeout.
func (s *Store) ConfirmComplete() bool {
	if slowTime := s.slowConfirmationTime.Load(); slowTime == nil || time.Since(*slowTime) > maxScanInterval {
		ctx, cancel := context.WithTimeout(context.Background(), confirmTimeout)
		defer cancel()
		if isComplete, err := s.inspectCompleteUntil(ctx); err == nil {
			return isComplete
		}
		s.slowConfirmationTime.Store(new(time.Now()))
	}
	s.scanRequest.Notify()
	return s.Status().State == Complete
}

// InspectComplete reports whether the state is Complete and every file is unchanged now, for one stat call
// a file. After a change, Run scans the files at once.
func (s *Store) InspectComplete() bool {
	isComplete, _ := s.inspectCompleteUntil(context.Background())
	return isComplete
}

// inspectCompleteUntil fails only if ctx ends first.
func (s *Store) inspectCompleteUntil(ctx context.Context) (bool, error) {
	status := s.Status()
	if status.State != Complete {
		return false, nil
	}
	fingerprint, err := inventory.ReadFingerprint(ctx, status.layout)
	if err == nil && fingerprint != status.Fingerprint {
		s.scanRequest.Notify()
	}
	return err == nil && fingerprint == status.Fingerprint, err
}

// estimateCarriedBytes returns Status.CarriedBytes, which is less than the pack's size.
func (s *Store) estimateCarriedBytes() int64 {
	header, estimate := s.config.Header, s.inherited.HeldBytes
	switch {
	case s.pack == nil:
		return estimate
	case s.pack.isImporting():
		return min(estimate, header.PieceOffset(s.pack.record.Held.Count()+len(s.pack.imported)+s.pack.countImportPieces()))
	}
	return 0
}

// countFinishedFiles returns the number of files at their final paths that are not
// known to be wrong.
func (s *Store) countFinishedFiles() int {
	if s.pack == nil {
		return s.inherited.FinishedFileCount
	}
	return s.pack.intact.Count()
}

// MeasurePadding is manifest.Table.MeasurePadding, or 0 until the file table is whole. It does not block.
func (s *Store) MeasurePadding(pieceIndex int) int {
	listed := s.listedLayout.Load()
	if listed == nil || listed.Header.Root != s.config.Header.Root {
		return 0
	}
	return listed.Table.MeasurePadding(listed.Header, pieceIndex)
}
