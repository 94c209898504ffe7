// Package keyedlimit limits the rate of each of many parties, whichever connections they use.
//
// A Limiter is safe for concurrent use and stores nothing.
package keyedlimit

import (
	"context"
	"maps"
	"sync"

	"golang.org/x/time/rate"
)

// minSweepSize is the number of buckets below which none is deleted.
const minSweepSize = 64

// Limiter is a token bucket for each key. It deletes full buckets, so its size
// follows the number of recently active keys.
type Limiter[K comparable] struct {
	tokensPerSecond float64
	burst           int

	mutex     sync.Mutex
	buckets   map[K]*bucket
	sweepSize int
}

type bucket struct {
	*rate.Limiter
	// waiter admits one call of WaitN at a time, because a cancelled call does not
	// return its tokens if later ones are waiting.
	waiter chan struct{}
}

// New returns a Limiter whose buckets start with burst tokens.
func New[K comparable](tokensPerSecond float64, burst int) *Limiter[K] {
	return &Limiter[K]{tokensPerSecond: tokensPerSecond, burst: burst, buckets: make(map[K]*bucket)}
}

// AllowEvent takes a token of key, and reports whether there was one.
func (l *Limiter[K]) AllowEvent(key K) bool { return l.getBucket(key).Allow() }

// WaitForTokens takes count tokens of key, which must not exceed the burst.
func (l *Limiter[K]) WaitForTokens(ctx context.Context, key K, count int) error {
	bucket := l.getBucket(key)
	select {
	case bucket.waiter <- struct{}{}:
		defer func() { <-bucket.waiter }()
		return bucket.WaitN(ctx, count)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Limiter[K]) getBucket(key K) *bucket {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known := l.buckets[key]; known != nil {
		return known
	}
	if len(l.buckets) >= l.sweepSize {
		maps.DeleteFunc(l.buckets, func(_ K, known *bucket) bool { return known.Tokens() >= float64(l.burst) })
		l.sweepSize = max(2*len(l.buckets), minSweepSize)
	}
	l.buckets[key] = &bucket{rate.NewLimiter(rate.Limit(l.tokensPerSecond), l.burst), make(chan struct{}, 1)}
	return l.buckets[key]
}
