package transport

import (
	"context"
	"maps"
	"sync"

	"golang.org/x/time/rate"
)

// minSweepSize is the number of buckets below which none is deleted.
const minSweepSize = 64

// keyedLimiter is a token bucket for each key. It deletes full buckets, so its size
// follows the number of recently active keys. It is safe for concurrent use.
type keyedLimiter[K comparable] struct {
	eventsPerSecond float64
	burst           int

	mutex     sync.Mutex
	buckets   map[K]*keyedBucket
	sweepSize int
}

type keyedBucket struct {
	*rate.Limiter
	// waiter admits one call of Wait at a time, because a cancelled call does not
	// return its token if later ones are waiting.
	waiter semaphore
}

func newKeyedLimiter[K comparable](eventsPerSecond float64, burst int) *keyedLimiter[K] {
	return &keyedLimiter[K]{eventsPerSecond: eventsPerSecond, burst: burst, buckets: make(map[K]*keyedBucket)}
}

func (l *keyedLimiter[K]) allowEvent(key K) bool { return l.getBucket(key).Allow() }

func (l *keyedLimiter[K]) waitForToken(ctx context.Context, key K) error {
	bucket := l.getBucket(key)
	if err := bucket.waiter.acquire(ctx); err != nil {
		return err
	}
	defer bucket.waiter.release()
	return bucket.Wait(ctx)
}

func (l *keyedLimiter[K]) getBucket(key K) *keyedBucket {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if bucket := l.buckets[key]; bucket != nil {
		return bucket
	}
	if len(l.buckets) >= l.sweepSize {
		maps.DeleteFunc(l.buckets, func(_ K, bucket *keyedBucket) bool { return bucket.Tokens() >= float64(l.burst) })
		l.sweepSize = max(2*len(l.buckets), minSweepSize)
	}
	l.buckets[key] = &keyedBucket{rate.NewLimiter(rate.Limit(l.eventsPerSecond), l.burst), make(semaphore, 1)}
	return l.buckets[key]
}

// semaphore has as many slots as the channel's capacity.
type semaphore chan struct{}

// acquire blocks until a slot is free. On success the caller must call release.
func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }
