package wait

import (
	"context"
	"math"
	"math/rand/v2"
	"time"
)

// Backoff is a delay that doubles with each consecutive failure, from Initial to Maximum.
type Backoff struct {
	Initial, Maximum time.Duration
	// Jitter is the largest fraction, from 0 to 1, by which DrawDelay shortens the delay.
	Jitter float64
	// Entropy defaults to the global generator.
	Entropy rand.Source
}

// ComputeDelay returns the delay after failureCount failures, without jitter.
func (b Backoff) ComputeDelay(failureCount int) time.Duration {
	return time.Duration(min(math.Ldexp(float64(b.Initial), failureCount), float64(b.Maximum)))
}

// DrawDelay returns the delay after failureCount failures, with jitter.
func (b Backoff) DrawDelay(failureCount int) time.Duration {
	drawFraction := rand.Float64
	if b.Entropy != nil {
		drawFraction = rand.New(b.Entropy).Float64
	}
	return time.Duration(float64(b.ComputeDelay(failureCount)) * (1 - b.Jitter*drawFraction()))
}

// Outcome is the result of one attempt of Retry.
type Outcome int

// The outcomes of an attempt.
const (
	Failed Outcome = iota // increments the failure count
	Stable                // the connection worked before it ended, which resets the count
	Done                  // ends Retry
)

// Retry calls attempt until it returns Done or ctx is done, and sleeps for drawDelay
// between calls. Both functions receive the number of consecutive failures.
func Retry(ctx context.Context, drawDelay func(failureCount int) time.Duration, attempt func(failureCount int) Outcome) {
	for failureCount := 0; ctx.Err() == nil; Sleep(ctx, drawDelay(failureCount)) {
		switch attempt(failureCount) {
		case Failed:
			failureCount++
		case Stable:
			failureCount = 0
		case Done:
			return
		}
	}
}
