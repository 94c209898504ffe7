package wait

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRetryDoublesCapsAndResetsTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := []Outcome{Failed, Failed, Failed, Stable, Failed, Done}
		start := time.Now()
		var actual [][2]int
		Retry(t.Context(), Backoff{Initial: time.Second, Maximum: 5 * time.Second}.DrawDelay, func(failureCount int) Outcome {
			actual = append(actual, [2]int{int(time.Since(start).Seconds()), failureCount})
			return outcomes[len(actual)-1]
		})
		if expected := [][2]int{{0, 0}, {2, 1}, {6, 2}, {11, 3}, {12, 0}, {14, 1}}; !slices.Equal(actual, expected) {
			t.Errorf("second and failure count of each attempt: actual %v, expected %v", actual, expected)
		}
	})
}

func TestRetryEndsWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		Retry(ctx, Backoff{Initial: time.Hour, Maximum: time.Hour}.DrawDelay, func(int) Outcome { return Failed })
		if actual := time.Since(start); actual != time.Minute {
			t.Errorf("Retry took %v, expected %v", actual, time.Minute)
		}
	})
}

func TestJitterSpreadsTheDelayAfterManyFailures(t *testing.T) {
	backoff := Backoff{Initial: time.Second, Maximum: 8 * time.Second, Jitter: 0.5}
	var delays []time.Duration
	for failureCount := 3; failureCount < 2000; failureCount++ {
		delays = append(delays, backoff.DrawDelay(failureCount))
	}
	shortest, longest := slices.Min(delays).Round(time.Second), slices.Max(delays).Round(time.Second)
	if shortest != 4*time.Second || longest != 8*time.Second {
		t.Errorf("delays: actual %v to %v, expected 4s to 8s", shortest, longest)
	}
}
