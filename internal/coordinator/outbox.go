package coordinator

import (
	"sync"

	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// outbox sends messages without blocking the caller. It has a goroutine only
// while messages are waiting, which keeps 120,000 idle sessions small.
type outbox struct {
	conn *transport.Conn
	// capacity is the number of waiting messages beyond which new ones are dropped.
	capacity int
	tasks    *sync.WaitGroup

	mutex    sync.Mutex
	queue    []wire.Message
	flushing bool
	closing  bool
}

// enqueue queues messages for one write. It reports false, and drops them, if
// the receiver has stopped reading and the queue is full.
func (o *outbox) enqueue(messages ...wire.Message) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.closing || len(o.queue) >= o.capacity {
		return false
	}
	o.queue = append(o.queue, messages...)
	o.startFlushLocked()
	return true
}

// closeWhenSent closes the connection after the queued messages.
func (o *outbox) closeWhenSent() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closing = true
	o.startFlushLocked()
}

func (o *outbox) startFlushLocked() {
	if !o.flushing {
		o.flushing = true
		o.tasks.Go(o.flushQueue)
	}
}

func (o *outbox) flushQueue() {
	for {
		o.mutex.Lock()
		messages, closing := o.queue, o.closing
		o.queue, o.flushing = nil, len(messages) > 0
		o.mutex.Unlock()
		if len(messages) == 0 {
			if closing {
				o.conn.Close()
			}
			return
		}
		if err := o.conn.Send(messages...); err != nil {
			o.conn.Close() // The receiving goroutine reports the failure.
		}
	}
}
