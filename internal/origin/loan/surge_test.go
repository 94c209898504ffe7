package loan_test

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/loan"
)

// No member is accepted during a debt, so the debt of the first arrivals is all that a coordinator sees of a crowd.
func TestLendingCoordinatorRepaysADebtAtOnceAndThenLendsAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 1, 10*time.Millisecond)
		f.advanceTime(2 * loan.Duration)
		limiter := f.coordinators[0].limiter
		limiter.ChargeBytes(testBudget / 10)
		f.advanceTime(500 * time.Millisecond)
		if actual := limiter.MeasureUsage().BacklogBytes; actual > 0 {
			t.Errorf("actual backlog of %d bytes after 500 ms, expected none", actual)
		}
		if actual, _ := f.advanceTime(2 * time.Second); actual < 0.85 {
			t.Errorf("the origin then sent %.3f of the budget, expected at least 0.85", actual)
		}
	})
}
