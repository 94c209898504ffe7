package loan_test

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/loan"
	"pollen/internal/testbed/simnet"
)

// measureLowestRate returns the lowest fraction of the budget that a coordinator that needs half of it has while its origin is roundTrip away.
func measureLowestRate(t *testing.T, roundTrip time.Duration) (lowestFraction float64) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 1, time.Millisecond)
		f.origins[0].demand.Store(0)
		f.setCoordinatorDemand(testBudget / 2)
		f.advanceTime(3 * loan.Duration)
		f.origins[0].machine.SetLink(simnet.Link{Delay: roundTrip / 2})
		f.advanceTime(3 * loan.Duration)
		lowestFraction = 1
		for range 100 {
			f.advanceTime(sampleInterval)
			lowestFraction = min(lowestFraction, float64(f.coordinators[0].limiter.Portion().Rate)/testBudget)
		}
	})
	return lowestFraction
}

func TestLoanOutlastsARoundTripOfTwoSeconds(t *testing.T) {
	t.Parallel()
	if actual := measureLowestRate(t, 2*time.Second); actual < 0.4 {
		t.Errorf("the coordinator fell to %.2f of the budget, expected at least 0.4", actual)
	}
}

// See journal/bugs/slow-link-ends-a-loan.md.
func TestKnownIssueLoanLapsesAtARoundTripOfThreeSeconds(t *testing.T) {
	t.Parallel()
	if actual := measureLowestRate(t, 3*time.Second); actual > 2*loan.BaseFraction {
		t.Errorf("the coordinator kept %.2f of the budget; remove this test and its line in README.md", actual)
	}
}
