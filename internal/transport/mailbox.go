package transport

import (
	"context"
	"sync"
	"time"
)

// retransmissionInterval is the first interval of repeatUntilDelivery. Each later one is half as long again.
const retransmissionInterval = 100 * time.Millisecond

// mailboxes passes values to the goroutines that expect them. The zero value is
// ready to use, and it is safe for concurrent use.
type mailboxes[K comparable, V any] struct {
	mutex sync.Mutex
	byKey map[K]chan V
}

// open returns the mailbox for key, which holds one value, or false if it is
// already open. On success the caller must call remove.
func (m *mailboxes[K, V]) open(key K) (<-chan V, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byKey[key] != nil {
		return nil, false
	}
	if m.byKey == nil {
		m.byKey = make(map[K]chan V)
	}
	m.byKey[key] = make(chan V, 1)
	return m.byKey[key], true
}

func (m *mailboxes[K, V]) remove(key K) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.byKey, key)
}

// deliverValue reports whether the mailbox for key was open and empty.
func (m *mailboxes[K, V]) deliverValue(key K, value V) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	select {
	case m.byKey[key] <- value:
		return true
	default:
		return false
	}
}

// repeatUntilDelivery calls send at growing intervals until mailbox has a value.
// It passes the number of earlier calls.
func repeatUntilDelivery[V any](ctx context.Context, mailbox <-chan V, send func(attempt int) error) (value V, err error) {
	for attempt, interval := 0, retransmissionInterval; ; attempt, interval = attempt+1, interval*3/2 {
		if err := send(attempt); err != nil {
			return value, err
		}
		select {
		case value = <-mailbox:
			return value, nil
		case <-ctx.Done():
			return value, ctx.Err()
		case <-time.After(interval):
		}
	}
}
