// Package outbox is the bounded send queue of one connection.
//
// It has a goroutine only while items are waiting, which keeps a server's idle
// sessions small. A Queue is safe for concurrent use and stores nothing.
package outbox

import (
	"io"
	"sync"
)

// Queue sends items in order without blocking the caller.
type Queue[T any] struct {
	conn     io.Closer
	capacity int
	send     func(items ...T) error
	sender   sync.WaitGroup

	mutex     sync.Mutex
	items     []T
	isSending bool
	isClosing bool
}

// New returns a Queue that passes all waiting items to one call of send. If that
// fails it closes conn, so that the connection's reader reports the failure.
func New[T any](conn io.Closer, capacity int, send func(items ...T) error) *Queue[T] {
	return &Queue[T]{conn: conn, capacity: capacity, send: send}
}

// Enqueue queues items for one call of send. It drops them and reports false if
// capacity items are already waiting, or the Queue is closing.
func (q *Queue[T]) Enqueue(items ...T) bool { return q.enqueueBelow(q.capacity, items...) }

// EnqueueRelayed is Enqueue for an item that a third party has caused. Such items
// fill at most half of the Queue, so they never displace the owner's.
func (q *Queue[T]) EnqueueRelayed(item T) bool { return q.enqueueBelow(q.capacity/2, item) }

func (q *Queue[T]) enqueueBelow(limit int, items ...T) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosing || len(q.items) >= limit {
		return false
	}
	q.items = append(q.items, items...)
	if !q.isSending {
		q.isSending = true
		q.sender.Go(q.sendItems)
	}
	return true
}

// IsSending reports whether an item has yet to be sent.
func (q *Queue[T]) IsSending() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isSending
}

// CloseWhenSent closes the connection after the queued items. It does not wait for them.
func (q *Queue[T]) CloseWhenSent() {
	q.mutex.Lock()
	q.isClosing = true
	isIdle := !q.isSending
	q.mutex.Unlock()
	if isIdle {
		_ = q.conn.Close()
	}
}

// Close closes the connection at once, and waits for the sending goroutine.
func (q *Queue[T]) Close() {
	q.CloseWhenSent()
	_ = q.conn.Close()
	q.sender.Wait()
}

func (q *Queue[T]) sendItems() {
	for isSending := true; isSending; {
		q.mutex.Lock()
		items, shouldClose := q.items, q.isClosing
		isSending = len(items) > 0
		q.items, q.isSending = nil, isSending
		q.mutex.Unlock()
		if isSending {
			shouldClose = q.send(items...) != nil
		}
		if shouldClose {
			_ = q.conn.Close()
		}
	}
}
