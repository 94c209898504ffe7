package store

import (
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// EstimateProgress returns the held bytes and finished files of header's pack, from the
// newest record in stateDirectory. It writes nothing, so it works when Open fails.
func EstimateProgress(fileSystem disk.FS, stateDirectory string, header manifest.Header) (heldBytes int64, fileCount int) {
	versions, _ := location{FS: fileSystem, stateDirectory: stateDirectory}.listVersions() // none after an error
	for _, version := range slices.Backward(versions) {
		stored, _, err := version.decodeRecordFile()
		if err != nil {
			continue
		}
		maxBytes := header.TotalSize
		if version.header.ContentID() != header.ContentID() {
			maxBytes -= header.DataOffset()
		}
		return min(version.header.PieceOffset(stored.held.Count()), maxBytes), min(stored.owned.Count(), header.FileCount)
	}
	return 0, 0
}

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
			largest.fileCount = max(largest.fileCount, stored.owned.Count())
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

// countFinishedFiles returns the number of files at their final paths that are not
// known to be wrong.
func (s *Store) countFinishedFiles() int {
	if s.pack == nil {
		return min(s.inheritance.fileCount, s.config.Header.FileCount)
	}
	return s.pack.intactCount
}
