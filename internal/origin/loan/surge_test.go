package loan_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/loan"
	"pollen/internal/platform/wait"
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

func TestRepeatedSmallBurstsLeaveTheOriginMostOfTheBudget(t *testing.T) {
	t.Parallel()
	const burstBytes = 9000
	for _, usedFraction := range []float64{0.02, 0.05, 0.08} {
		synctest.Test(t, func(t *testing.T) {
			f, meanInterval := newFixture(t, 2, 3, 10*time.Millisecond), burstBytes/(usedFraction*testBudget)*float64(time.Second)
			defer wait.StartTask(t.Context(), func(ctx context.Context) {
				for random := rand.New(rand.NewPCG(1, 2)); wait.Sleep(ctx, time.Duration(random.ExpFloat64()*meanInterval)); {
					f.coordinators[random.IntN(len(f.coordinators))].limiter.ChargeBytes(burstBytes)
				}
			})()
			f.advanceTime(time.Minute) // The first surges are not limited.
			actual, _ := f.advanceTime(30 * time.Second)
			if expected := 0.95 - 1.5*usedFraction; actual < expected {
				t.Errorf("beside bursts of %.2f of the budget the origins sent %.3f, expected at least %.3f", usedFraction, actual, expected)
			}
		})
	}
}
