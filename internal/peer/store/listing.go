package store

import "pollen/internal/peer/store/inventory"

// ListFiles is the function inventory.ListFiles without the cost of reading the file table. The list
// is empty until the first one is whole.
func (s *Store) ListFiles() ([]inventory.FileProgress, error) {
	layout := s.listedLayout.Load()
	if layout == nil {
		return nil, nil
	}
	return inventory.ReadFileProgress(layout)
}

// ConfirmComplete reports whether the state is Complete and every file is unchanged
// now, for one stat call a file. After a change, Run scans the files at once.
func (s *Store) ConfirmComplete() bool {
	status := s.Status()
	if status.State != Complete {
		return false
	}
	isUnchanged := inventory.ReadFingerprint(status.layout) == status.Fingerprint
	if !isUnchanged {
		s.scanRequest.Notify()
	}
	return isUnchanged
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
