package keyedlimit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestKeyedLimiterSeparatesKeysAndForgetsIdleOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New[int](1, 1)
		if !limiter.AllowEvent(0) || limiter.AllowEvent(0) || !limiter.AllowEvent(1) {
			t.Error("expected exactly one event for each key")
		}
		ctx, cancel := context.WithCancel(t.Context())
		for range 100 {
			go func() { _ = limiter.WaitForTokens(ctx, 0, 1) }()
		}
		synctest.Wait()
		time.AfterFunc(time.Millisecond, cancel)
		start := time.Now()
		if err := limiter.WaitForTokens(t.Context(), 0, 1); err != nil {
			t.Fatal(err)
		}
		if actual := time.Since(start).Round(time.Millisecond); actual != time.Second {
			t.Errorf("waited %s behind cancelled calls, expected 1s", actual)
		}
		for key := range 10_000 {
			limiter.AllowEvent(key)
			time.Sleep(time.Second)
		}
		if actual := len(limiter.buckets); actual > minSweepSize {
			t.Errorf("kept %d buckets, expected at most %d", actual, minSweepSize)
		}
	})
}
