package partners

import (
	"testing"
	"time"
)

func TestDistantMemberDialsManyPartnersUntilItsRateIsMeasured(t *testing.T) {
	distant := Parameters{PackSize: 48e6, PieceSize: 32 << 10, UploadRate: 140e3, BudgetRate: 8e6, RoundTrip: 280 * time.Millisecond, IsRateLowerBound: true}
	for name, test := range map[string]struct {
		change   func(*Parameters)
		expected int
	}{
		"distant":     {func(*Parameters) {}, maxDistantTarget},
		"measured":    {func(p *Parameters) { p.IsRateLowerBound = false }, 2},
		"near":        {func(p *Parameters) { p.RoundTrip = 20 * time.Millisecond }, 2},
		"long job":    {func(p *Parameters) { p.PackSize = 48e9 }, 2},
		"small pack":  {func(p *Parameters) { p.PackSize = 4e6 }, 4},
		"slow uplink": {func(p *Parameters) { p.UploadRate = 25e3 }, 2},
	} {
		parameters := distant
		test.change(&parameters)
		if actual := NewSet(time.Time{}, parameters).CountDials(time.Time{}, fewPieceCount); actual != test.expected {
			t.Errorf("%s: actual %d dials, expected %d", name, actual, test.expected)
		}
	}
}

func TestFastMemberStartsAShortJobWithEnoughPartners(t *testing.T) {
	set := NewSet(time.Time{}, Parameters{PackSize: 48e6, PieceSize: 32 << 10, UploadRate: 6e6, BudgetRate: 8e6})
	if actual, expected := set.CountFreeSlots(), int(6e6/assumedPairRate); actual != expected {
		t.Errorf("actual %d free slots, expected %d", actual, expected)
	}
}

func TestFinalPiecesAreASmallPartOfALongJob(t *testing.T) {
	for packSize, maxShare := range map[int64]float64{10e6: 0.5, 1600e6: 0.2, 48e9: 0.04} {
		parameters := Parameters{PackSize: packSize, PieceSize: 256 << 10, UploadRate: 12.5e6, BudgetRate: 20e6}
		if share := float64(parameters.CountFinalPieces()*parameters.PieceSize) / float64(packSize); share == 0 || share > maxShare {
			t.Errorf("PackSize %d: actual share %.3f, expected above 0 and at most %v", packSize, share, maxShare)
		}
	}
}
