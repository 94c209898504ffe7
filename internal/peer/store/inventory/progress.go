package inventory

import (
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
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
	packLayout, _ := layout.Location{FS: fileSystem, StateDirectory: stateDirectory, PackName: packName}.ReadActiveLayout() // nil after an error
	return EstimateCarriedProgress(packLayout, header)
}

// EstimateCarriedProgress returns the progress on l, which may be nil, limited to what it can
// contribute to header's pack.
func EstimateCarriedProgress(l *layout.Layout, header manifest.Header) (estimate Progress) {
	if l == nil {
		return estimate
	}
	maxBytes := GetMaxCarriedBytes(l.Version, header)
	stored, _, _ := pieces.DecodeRecordFile(l.Version) // empty after an error, like files
	files, _ := ReadFileProgress(l)
	for _, file := range files {
		if !file.IsReady && file.Preference.IsSkipped() {
			estimate.SkippedBytes += file.Size - file.HeldBytes
			estimate.SkippedFileCount++
		}
	}
	estimate.HeldBytes, estimate.FinishedFileCount = min(l.Header.PieceOffset(stored.Held.Count()), maxBytes), min(stored.Owned.Count(), header.FileCount)
	if l.Header.ContentID() != header.ContentID() {
		estimate.CarriedBytes = estimate.HeldBytes
	}
	estimate.SkippedBytes = min(estimate.SkippedBytes, maxBytes-estimate.HeldBytes)
	estimate.SkippedFileCount = min(estimate.SkippedFileCount, header.FileCount-estimate.FinishedFileCount)
	return estimate
}

// GetMaxCarriedBytes returns the most bytes that v can contribute to header's pack.
func GetMaxCarriedBytes(v *layout.Version, header manifest.Header) int64 {
	if v.Header.ContentID() == header.ContentID() {
		return header.TotalSize
	}
	return header.TotalSize - header.TableSize
}
