// Package wait provides cancellable sleeps, retries with backoff and change notification.
// Everything in it is safe for concurrent use.
package wait

import (
	"context"
	"sync"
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

// Broadcast wakes every goroutine that waits for a change of some state. A waiter
// calls Changed before it reads the state, or under the state's mutex. The zero
// value is ready for use.
type Broadcast struct {
	mutex   sync.Mutex
	changed chan struct{} // nil without a waiter
}

// Changed returns a channel that the next Notify closes.
func (b *Broadcast) Changed() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed
}

// Notify never blocks.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}
