package budget

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// emission is a count of bytes on the wire at one instant.
type emission struct {
	time      time.Time
	byteCount int
}

// findWorstShare returns the largest ratio of bytes to budget over all
// intervals. One shorter than window may use the budget of a whole window.
func findWorstShare(emissions []emission, rate int64, window time.Duration) (worstShare float64) {
	for first, start := range emissions {
		total := 0
		for _, end := range emissions[first:] {
			total += end.byteCount
			worstShare = max(worstShare, float64(total)/(float64(rate)*max(end.time.Sub(start.time), window).Seconds()))
		}
	}
	return worstShare
}

// The sender takes every token, chooses when its socket buffers drain, and restarts at will.
func TestBucketKeepsEveryWindowWithinBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rate := int64(MinRate) << rapid.IntRange(0, 28).Draw(t, "rateExponent")
		limits, now := ComputeLimits(rate), time.Unix(0, 0)
		bucket, queuedBytes := NewBucket(rate, now), 0
		var emissions []emission
		for range 20 {
			isStalled := rapid.Bool().Draw(t, "isStalled")
			step := limits.Window / time.Duration(rapid.SampledFrom([]int{1, 20, 200, 2000}).Draw(t, "stepsPerWindow"))
			for range rapid.SampledFrom([]int{1, 10, 210}).Draw(t, "stepCount") {
				now = now.Add(step)
				for size := limits.Burst; size > 0; size /= 2 {
					if bucket.Take(now, size) {
						bucket.AddQueued(now, size)
						queuedBytes += size
					}
				}
				if !isStalled {
					emissions = append(emissions, emission{now, queuedBytes})
					bucket.AddQueued(now, -queuedBytes)
					queuedBytes = 0
				}
			}
			if rapid.Bool().Draw(t, "restarts") {
				bucket, queuedBytes = NewBucket(rate, now), 0
			}
		}
		if share := findWorstShare(emissions, rate, limits.Window); share > refillShare+slackShare+1e-9 {
			t.Fatalf("worst window used %.4f of the budget", share)
		}
	})
}

func TestBucketSustainsRefillRateAndRepaysDebt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rate := rapid.Int64Range(1e3, 1e9).Draw(t, "rate")
		start := time.Unix(0, 0)
		bucket, now, total := NewBucket(rate, start), start, 0
		for range 100 {
			debt, size := rapid.IntRange(0, 1e5).Draw(t, "debt"), rapid.IntRange(1000, bucket.Limits().Burst).Draw(t, "size")
			bucket.Charge(now, debt)
			now = now.Add(bucket.ComputeDelay(now, size) + 1)
			if !bucket.Take(now, size) {
				t.Fatalf("Take(%d) failed after ComputeDelay", size)
			}
			total += debt + size
		}
		if share := float64(total) / float64(rate) / now.Sub(start).Seconds(); share > refillShare+1e-9 || share < refillShare-0.005 {
			t.Fatalf("share of the budget: actual %.4f, expected %.2f", share, refillShare)
		}
	})
}

func TestBucketGainsNothingFromRestartOrClockStep(t *testing.T) {
	now := time.Unix(1e9, 0)
	bucket := NewBucket(20e6, now)
	for _, step := range []time.Duration{0, -time.Hour, 0} {
		if bucket.Take(now.Add(step), 1) {
			t.Errorf("a new bucket had a token after a step of %v", step)
		}
	}
	if bucket.Take(now.Add(time.Hour), bucket.Limits().Burst+1) {
		t.Error("an idle hour gave more than one burst")
	}
}

func TestLowestRateCanSendASegment(t *testing.T) {
	if burst := ComputeLimits(MinRate).Burst; burst < minWriteCost {
		t.Errorf("burst: actual %d, expected at least %d", burst, minWriteCost)
	}
}
