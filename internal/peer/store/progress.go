package store

import (
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// Progress is an estimate of what a member has of a pack whose files it has not examined.
type Progress struct {
	HeldBytes         int64
	CarriedBytes      int64 // HeldBytes if they are another version's, and otherwise zero
	FinishedFileCount int
	// What the member lacks because it skips or has removed it.
	SkippedBytes     int64
	SkippedFileCount int
}

// EstimateProgress returns the progress on header's pack from the records in stateDirectory. It
// writes nothing, so it works when Open fails.
func EstimateProgress(fileSystem disk.FS, stateDirectory, packName string, header manifest.Header) Progress {
	layout, _ := location{FS: fileSystem, stateDirectory: stateDirectory, packName: packName}.readActiveLayout() // nil after an error
	return layout.estimateProgress(header)
}

// estimateProgress returns the progress on l, which may be nil, limited to what it can
// contribute to header's pack.
func (l *layout) estimateProgress(header manifest.Header) (estimate Progress) {
	if l == nil {
		return estimate
	}
	maxBytes := l.getMaxCarriedBytes(header)
	stored, _, _ := l.decodeRecordFile() // empty after an error, like files
	files, _ := l.readFileProgress()
	for _, file := range files {
		if !file.IsReady && file.Preference.IsSkipped() {
			estimate.SkippedBytes += file.Size - file.HeldBytes
			estimate.SkippedFileCount++
		}
	}
	estimate.HeldBytes, estimate.FinishedFileCount = min(l.header.PieceOffset(stored.held.Count()), maxBytes), min(stored.owned.Count(), header.FileCount)
	if l.header.ContentID() != header.ContentID() {
		estimate.CarriedBytes = estimate.HeldBytes
	}
	estimate.SkippedBytes = min(estimate.SkippedBytes, maxBytes-estimate.HeldBytes)
	estimate.SkippedFileCount = min(estimate.SkippedFileCount, header.FileCount-estimate.FinishedFileCount)
	return estimate
}

// getMaxCarriedBytes returns the most bytes that v can contribute to header's pack.
func (v *version) getMaxCarriedBytes(header manifest.Header) int64 {
	if v.header.ContentID() == header.ContentID() {
		return header.TotalSize
	}
	return header.TotalSize - header.TableSize
}

// estimateCarriedBytes returns Status.CarriedBytes, which is less than the pack's size.
func (s *Store) estimateCarriedBytes() int64 {
	header, estimate := s.config.Header, s.inherited.HeldBytes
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
		return s.inherited.FinishedFileCount
	}
	return s.pack.intact.Count()
}
