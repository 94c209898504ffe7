// Package wait provides cancellable sleeps and coalesced wake-ups for goroutines.
// Everything in it is safe for concurrent use.
package wait

import (
	"context"
	"time"
)

// Sleep reports whether duration elapsed before ctx was done.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Signal wakes the one goroutine that receives from it. Notifications that arrive
// while that goroutine is busy are kept as one.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
