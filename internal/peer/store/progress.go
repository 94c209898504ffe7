package store

import (
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// EstimateProgress returns the held bytes and finished files of header's pack, from the
// versions in stateDirectory that are not retired. It writes nothing, so it works when Open fails.
func EstimateProgress(fileSystem disk.FS, stateDirectory string, header manifest.Header) (heldBytes int64, fileCount int) {
	versions, _ := location{FS: fileSystem, stateDirectory: stateDirectory}.listVersions() // none after an error
	estimate := estimateProgress(slices.DeleteFunc(versions, (*version).isRetired), header)
	return estimate.byteCount, estimate.fileCount
}

type progress struct {
	byteCount int64
	fileCount int
}

// estimateProgress returns the largest progress in the records of versions, limited to
// what each can contribute to header's pack.
func estimateProgress(versions []*version, header manifest.Header) (largest progress) {
	for _, version := range versions {
		maxBytes := header.TotalSize
		if version.header.ContentID() != header.ContentID() || version.isRetired() {
			maxBytes -= header.TableSize
		}
		if stored, _, err := version.decodeRecordFile(); err == nil {
			largest.byteCount = max(largest.byteCount, min(version.header.PieceOffset(stored.held.Count()), maxBytes))
			largest.fileCount = max(largest.fileCount, min(stored.owned.Count(), header.FileCount))
		}
	}
	return largest
}

// estimateCarriedBytes returns Status.CarriedBytes, which is less than the pack's size.
func (s *Store) estimateCarriedBytes() int64 {
	header, estimate := s.config.Header, s.inherited.byteCount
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
		return s.inherited.fileCount
	}
	return s.pack.intactCount
}
