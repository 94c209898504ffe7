package demand

import (
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
)

func TestDonorDoesNotTakeItsDonationsForAShortfall(t *testing.T) {
	start := time.Unix(1e9, 0)
	header := &manifest.Header{TotalSize: 48e9, PieceSize: 1 << 20, Published: start, Deadline: start.Add(36 * time.Hour)}
	progress := Progress{SwapRate: SwapRate{BytesPerSecond: 300e3, MeasuredTime: 2 * time.Hour}, Hours: presence.Model{StatedTrust: 1}}
	for donationRate, expectsShortfall := range map[int64]bool{0: true, 1e6: false} {
		var planner UnevenPlanner
		planner.BuildTerms(start, header, progress, Donor{DonatedBytes: 7e9})
		actual := planner.BuildTerms(start.Add(time.Hour), header, progress, Donor{DonatedBytes: 7e9 + 3600*donationRate, RoomBytes: 1e9})
		if actual.HourlyCount == 0 || (actual.Shortfall > 0) != expectsShortfall {
			t.Errorf("donating %d bytes per second: actual %+v, expected a shortfall: %t", donationRate, actual, expectsShortfall)
		}
	}
}
