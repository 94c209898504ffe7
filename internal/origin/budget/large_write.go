package budget

import (
	"sync"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// maxLargeWriteBytes bounds the large writes of one priority that have started, and that slow receivers delay.
	maxLargeWriteBytes = 128 << 20
	// largeWriteStartTimeout is how long a started write that has not yet asked for tokens delays the next one.
	largeWriteStartTimeout = pollInterval
)

// largeWrites starts the large writes of one priority in FIFO order, and only while no started one waits for tokens.
// So as many run at once as it takes to use the budget, whatever the round trips. The Limiter's mutex guards the counts.
type largeWrites struct {
	// startSlot is held by the write that starts next.
	startSlot    chan struct{}
	waiterCount  int // started writes that wait for tokens
	startedBytes int
	changed      wait.Broadcast
}

// largeWrite is a started write. releaseSlot is idempotent.
type largeWrite struct {
	queue       *largeWrites
	releaseSlot func()
}

// StartLargeWrite implements transport.PacedConn.
func (c *meteredConn) StartLargeWrite(byteCount int, cancel <-chan struct{}) (finish func(), isStarted bool) {
	l := c.limiter
	queue := &l.largeWrites[min(Priority(c.priority.Load()), priorityCount-1)]
	select {
	case queue.startSlot <- struct{}{}:
	case <-cancel:
		return nil, false
	}
	started := &largeWrite{queue, sync.OnceFunc(func() { <-queue.startSlot })}
	for changed := queue.changed.Changed(); !l.addLargeWrite(queue, byteCount); changed = queue.changed.Changed() {
		select {
		case <-changed:
		case <-cancel:
			started.releaseSlot()
			return nil, false
		}
	}
	c.largeWrite.Store(started)
	timer := time.AfterFunc(largeWriteStartTimeout, started.releaseSlot)
	return func() {
		timer.Stop()
		started.releaseSlot()
		c.largeWrite.CompareAndSwap(started, nil)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		queue.startedBytes -= byteCount
		queue.changed.Notify()
	}, true
}

// addLargeWrite reports whether a write of byteCount bytes may start, and counts it if so.
func (l *Limiter) addLargeWrite(queue *largeWrites, byteCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if queue.waiterCount > 0 || queue.startedBytes > 0 && queue.startedBytes+byteCount > maxLargeWriteBytes {
		return false
	}
	queue.startedBytes += byteCount
	return true
}

// addWaitersLocked changes the count of the started writes that wait for tokens. w may be nil.
func (w *largeWrite) addWaitersLocked(delta int) {
	if w == nil {
		return
	}
	if w.queue.waiterCount += delta; w.queue.waiterCount == 0 {
		w.queue.changed.Notify()
	}
}
