package wait

import (
	"context"
	"sync"
	"time"
)

// retransmissionInterval is the first interval of RepeatUntilDelivery. Each later one is half as long again.
const retransmissionInterval = 100 * time.Millisecond

// Map passes a value to the goroutine that waits for its key. The zero value is
// ready to use, and it is safe for concurrent use.
type Map[K comparable, V any] struct {
	mutex sync.Mutex
	byKey map[K]chan V
}

// AddWaiter returns a channel that buffers one value for key, or false if key has a
// waiter. On success the caller must call RemoveWaiter.
func (m *Map[K, V]) AddWaiter(key K) (<-chan V, bool) {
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

func (m *Map[K, V]) RemoveWaiter(key K) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.byKey, key)
}

// DeliverValue reports whether key had a waiter with an empty channel.
func (m *Map[K, V]) DeliverValue(key K, value V) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	select {
	case m.byKey[key] <- value:
		return true
	default:
		return false
	}
}

// RepeatUntilDelivery calls send at growing intervals until results has a value.
// It passes the number of earlier calls.
func RepeatUntilDelivery[V any](ctx context.Context, results <-chan V, send func(attempt int) error) (value V, err error) {
	for attempt, interval := 0, retransmissionInterval; ; attempt, interval = attempt+1, interval*3/2 {
		if err := send(attempt); err != nil {
			return value, err
		}
		select {
		case value = <-results:
			return value, nil
		case <-ctx.Done():
			return value, ctx.Err()
		case <-time.After(interval):
		}
	}
}
