package report

import (
	"pollen/internal/platform/statistics"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// wholeFileCheckpoints are the percentages of the pack at which WholeFileShares is measured.
var wholeFileCheckpoints = [...]int{50, 80}

// WholeFileShares has, for each checkpoint that a member has reached, the share of its held bytes
// that were in whole files when it first did.
type WholeFileShares []float64

// ObserveHeld must be called whenever held has grown.
func (w *WholeFileShares) ObserveHeld(held *bitmap.Bitmap, header *manifest.Header, files []manifest.File) {
	for len(*w) < len(wholeFileCheckpoints) && 100*held.Count() >= wholeFileCheckpoints[len(*w)]*held.Len() {
		var wholeBytes int64
		for _, file := range files {
			if first, end := header.PieceRange(file); held.CountRange(first, end) == end-first {
				wholeBytes += file.Size
			}
		}
		*w = append(*w, float64(wholeBytes)/float64(header.SumPieceLengths(held)))
	}
}

// computeWholeFileShare returns the median among the members that reached the checkpoint.
func computeWholeFileShare(outcomes []*Outcome, checkpointIndex int) statistics.Figure {
	var shares []float64
	for _, outcome := range outcomes {
		if checkpointIndex < len(outcome.WholeFileShares) {
			shares = append(shares, outcome.WholeFileShares[checkpointIndex])
		}
	}
	return statistics.Percentile(shares, 50)
}
