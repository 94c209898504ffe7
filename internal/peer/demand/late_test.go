package demand

import (
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

func TestOnlyALateMemberLagsEarlyInAShortJob(t *testing.T) {
	const pieceCount, pieceSize = 1000, 1 << 16
	start := time.Unix(1e9, 0)
	header := &manifest.Header{TotalSize: pieceCount * pieceSize, PieceSize: pieceSize, Published: start, Deadline: start.Add(time.Hour)}
	for name, test := range map[string]struct {
		first         Progress
		expectedDelay time.Duration
	}{
		"late":                      {Progress{UploadRate: 100 * pieceSize, IsFirstCopyOver: true}, minLatePlanDelay},
		"during the first copy":     {Progress{UploadRate: 100 * pieceSize}, minLinkPlanDelay},
		"restarted":                 {Progress{UploadRate: 100 * pieceSize, IsFirstCopyOver: true, HeldCount: 1}, minLinkPlanDelay},
		"with an earlier version":   {Progress{UploadRate: 100 * pieceSize, IsFirstCopyOver: true, HasDeltaBase: true}, minLinkPlanDelay},
		"late in a job of a second": {Progress{UploadRate: 1000 * pieceSize, IsFirstCopyOver: true}, minLinkPlanDelay},
	} {
		var meter LagMeter
		now, progress := start, test.first
		for progress.MatchedShare = 0.5; meter.MeasureLag(now, header, progress, 1000*pieceSize).PieceCount == 0; now = now.Add(time.Second) {
			progress.HeldCount, progress.IsFirstCopyOver = 1, true
		}
		if actual := now.Sub(start); actual < test.expectedDelay || actual > test.expectedDelay+2*time.Second {
			t.Errorf("%s: actual first lag after %v, expected %v", name, actual, test.expectedDelay)
		}
	}
}
