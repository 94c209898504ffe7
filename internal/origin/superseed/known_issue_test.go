package superseed

import (
	"testing"
	"time"
)

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueEachOriginAssistsAMemberByATenthOfThePack(t *testing.T) {
	var assistedCount, maxCount int
	for _, shareStart := range []float64{0, 0.5} {
		f := newSeederFixture(skipSeeding, func(config *Config) {
			config.ShareStart, config.ShareEnd = shareStart, shareStart+0.5
			config.Deadline, config.AssistLimit = config.StartTime.Add(time.Hour), int64(config.PieceCount*config.PieceSize)
			maxCount = config.PieceCount / 10
		})
		f.addMembers(3, Demand{})
		f.requestMissing(1, Demand{Shortfall: maxCount, ConfirmedShortfall: maxCount})
		assistedCount += len(f.deliverAll())
	}
	if assistedCount != 2*maxCount {
		t.Errorf("actual %d pieces, expected the known excess of twice %d", assistedCount, maxCount)
	}
}
