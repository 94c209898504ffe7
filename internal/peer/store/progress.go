package store

// inheritance is the progress of the superseded versions when the store was opened.
type inheritance struct {
	byteCount int64
	fileCount int
}

func readInheritance(superseded []*version) (largest inheritance, err error) {
	for _, version := range superseded {
		stored, found, err := version.readRecord()
		if err != nil {
			return inheritance{}, err
		}
		if found {
			largest.byteCount = max(largest.byteCount, version.header.PieceOffset(stored.held.Count()))
			largest.fileCount = max(largest.fileCount, stored.claimed.Count())
		}
	}
	return largest, nil
}

// estimateCarriedBytes returns Status.CarriedBytes, which is less than the pack's size.
func (s *Store) estimateCarriedBytes() int64 {
	header := s.config.Header
	estimate := min(s.inheritance.byteCount, header.TotalSize-header.TableSize)
	switch {
	case s.pack == nil:
		return estimate
	case s.pack.isImporting():
		return min(estimate, header.PieceOffset(s.pack.record.held.Count()+len(s.pack.imported)+s.pack.countImportPieces()))
	}
	return 0
}

// countFinishedFiles returns the number of files under their real names that are not
// known to be wrong.
func (s *Store) countFinishedFiles() int {
	if s.pack == nil {
		return min(s.inheritance.fileCount, s.config.Header.FileCount)
	}
	return s.pack.intactCount
}
