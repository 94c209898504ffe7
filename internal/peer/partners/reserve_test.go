package partners

import (
	"testing"
	"time"
)

func TestLastSwapsAreKeptForTheNeediestPartner(t *testing.T) {
	const missingCount = 30
	for name, test := range map[string]struct {
		hasOrigin, isSilent  bool
		needCount            int
		timeLeft, waitTime   time.Duration
		expectedAllowedCount int
	}{
		"reserved":                 {needCount: 40, expectedAllowedCount: 10},
		"whole need is reserved":   {needCount: 100, waitTime: 200 * time.Second, expectedAllowedCount: 0},
		"origin is reachable":      {needCount: 100, hasOrigin: true, expectedAllowedCount: missingCount},
		"member is as needy":       {needCount: 31, expectedAllowedCount: missingCount},
		"partner is far behind":    {needCount: 400, expectedAllowedCount: missingCount},
		"partner does not deliver": {needCount: 100, isSilent: true, waitTime: time.Minute, expectedAllowedCount: missingCount},
		"deadline at risk":         {needCount: 100, timeLeft: time.Minute, expectedAllowedCount: missingCount},
		"waited for too long":      {needCount: 100, waitTime: 300 * time.Second, expectedAllowedCount: missingCount},
	} {
		start := time.Unix(0, 0)
		set := NewSet(start, Parameters{PackSize: 1e9, PieceSize: 1e6, UploadRate: 1e6, BudgetRate: 1e7})
		needy, other := set.Add(start), set.Add(start)
		needy.SetNeed(test.needCount, true)
		other.SetNeed(5, true)
		for elapsed := time.Duration(0); elapsed <= test.waitTime; elapsed += time.Second {
			if !test.isSilent {
				set.Observe(start.Add(elapsed), needy, true, int64(elapsed))
			}
			set.UpdateReserve(start.Add(elapsed), ReserveTerms{IsOriginLost: !test.hasOrigin, MissingCount: missingCount, TimeLeft: test.timeLeft})
		}
		if actual := set.CountAllowedSwaps(other, missingCount); actual != test.expectedAllowedCount {
			t.Errorf("%s: actual %d swaps with the other partner, expected %d", name, actual, test.expectedAllowedCount)
		}
		if actual := set.CountAllowedSwaps(needy, missingCount); actual != missingCount {
			t.Errorf("%s: actual %d swaps with the neediest partner, expected %d", name, actual, missingCount)
		}
	}
}

func TestSwapsAreKeptForEndangeredPiecesOnlyWhileAnOutlastingPartnerDelivers(t *testing.T) {
	const missingCount, endangeredCount = 30, 10
	for elapsed, expected := range map[time.Duration]int{0: missingCount - handoverFactor*endangeredCount, time.Minute: missingCount} {
		start := time.Unix(0, 0)
		set := NewSet(start, Parameters{PackSize: 1e9, PieceSize: 1e6, UploadRate: 1e6, BudgetRate: 1e7})
		slow, fast := set.Add(start), set.Add(start)
		slow.SetNeed(800, true)
		slow.SetOutlasting(true)
		fast.SetNeed(missingCount, true)
		set.Observe(start, slow, true, 1)
		set.UpdateReserve(start.Add(elapsed), ReserveTerms{IsOriginLost: true, MissingCount: missingCount, EndangeredCount: endangeredCount})
		if fastCount, slowCount := set.CountAllowedSwaps(fast, missingCount), set.CountAllowedSwaps(slow, missingCount); fastCount != expected || slowCount != missingCount {
			t.Errorf("%v after a delivery: %d swaps with the fast partner and %d with the slow one, expected %d and %d", elapsed, fastCount, slowCount, expected, missingCount)
		}
	}
}
