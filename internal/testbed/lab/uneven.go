package lab

import (
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

// addUnevenDetails states what the honest donors gave, and how much of it dishonest members got.
func addUnevenDetails(measurements *report.Measurements, plan *scenario.Plan, verdict *audit.Result) {
	if plan.Scenario.UnevenSwapsPercent == 0 {
		return
	}
	var totalCount, dishonestCount, maxDishonestCount int
	for recipient, pieceCount := range verdict.ExtraPieceCounts {
		totalCount += pieceCount
		if plan.Members[recipient-1].Behavior != scenario.Honest {
			dishonestCount, maxDishonestCount = dishonestCount+pieceCount, max(maxDishonestCount, pieceCount)
		}
	}
	measurements.AddDetail("extra_pieces", float64(totalCount))
	measurements.AddDetail("extra_pieces_misbehaving", float64(dishonestCount))
	measurements.AddDetail("extra_pieces_misbehaving_max", float64(maxDishonestCount))
	measurements.AddDetail("max_donor_share", verdict.MaxDonorShare)
}
