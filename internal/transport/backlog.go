package transport

import (
	"context"
	"net"
	"time"
)

// backlogInterval separates the readings of the backlog while no connection is accepted.
const backlogInterval = 20 * time.Millisecond

// BacklogMeter is a Meter that also charges the connections which the kernel has completed and the endpoint has not accepted.
type BacklogMeter interface {
	Meter
	// AddBacklog charges count such connections in advance of their WrapTCP.
	AddBacklog(count int)
	// DropBacklog charges the reset of count of them, which will never be accepted.
	DropBacklog(count int)
	// IsOverdrawn reports that the charges have exceeded the budget by so much that no connection may be accepted.
	IsOverdrawn() bool
}

// backlog follows the accept queue of a listener. Only the goroutine that accepts uses it.
type backlog struct {
	listener *net.TCPListener
	meter    BacklogMeter // nil if nothing is charged
	// chargedCount is the number of connections in the queue that meter knows of.
	chargedCount int
}

func newBacklog(listener net.Listener, meter Meter) *backlog {
	b := &backlog{}
	if tcp, isSystemSocket := listener.(*net.TCPListener); isSystemSocket {
		b.listener = tcp
		b.meter, _ = meter.(BacklogMeter)
	}
	return b
}

// acquireSlot is slots.acquire that charges the connections which arrive meanwhile. It also waits while
// the meter is overdrawn, because each accept lets the kernel answer another connection.
func (b *backlog) acquireSlot(ctx context.Context, slots semaphore) error {
	if b.meter == nil {
		return slots.acquire(ctx)
	}
	for {
		waitContext, cancel := context.WithTimeout(ctx, backlogInterval)
		err := context.DeadlineExceeded
		if b.meter.IsOverdrawn() {
			<-waitContext.Done()
		} else {
			err = slots.acquire(waitContext)
		}
		cancel()
		if addedCount := readBacklogLength(b.listener) - b.chargedCount; addedCount > 0 {
			b.chargedCount += addedCount
			b.meter.AddBacklog(addedCount)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (b *backlog) recordAccept() { b.chargedCount = max(b.chargedCount-1, 0) }

func (b *backlog) dropAll() {
	if b.chargedCount > 0 {
		b.meter.DropBacklog(b.chargedCount)
	}
}
