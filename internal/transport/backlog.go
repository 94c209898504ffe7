package transport

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// backlogInterval separates the readings of the backlog while no connection is accepted.
const backlogInterval = 20 * time.Millisecond

// While accepts wait, the backlog holds only as many connections as were accepted in the last
// maxBacklogDelay. In a longer one every client would time out before its turn, and a SYN that
// the kernel drops costs nothing (journal/where-the-time-goes.md).
const (
	maxBacklogDelay  = time.Second
	minBacklogLength = 16
	// fullBacklogLength is above the usual net.core.somaxconn, to which the kernel reduces it.
	fullBacklogLength = 1<<16 - 1
)

// BacklogMeter is a Meter that also charges the connections which the kernel has completed and the endpoint has not accepted.
type BacklogMeter interface {
	Meter
	// AddBacklog charges count such connections in advance of their WrapTCP.
	AddBacklog(count int)
	// DropBacklog charges the reset of count of them, which will never be accepted.
	DropBacklog(count int)
	// ChargeBytes pays for bytes that the kernel has sent.
	ChargeBytes(byteCount int)
	// IsOverdrawn reports that the charges have exceeded the budget by so much that no connection may be accepted.
	IsOverdrawn() bool
}

// backlog follows the accept queue of a listener. Only the goroutine that accepts uses it.
type backlog struct {
	listener *net.TCPListener
	meter    BacklogMeter // nil if nothing is charged
	// chargedCount is the number of connections in the queue that meter knows of.
	chargedCount int
	length       int
	// urgentAccepts is nil except for the servers' queue. A connection that gets a token of it waits for no member.
	urgentAccepts *rate.Limiter

	// Since periodStart, servedCount connections had a client, and an accept has waited if hasWaited.
	periodStart time.Time
	servedCount int
	hasWaited   bool
}

func newBacklog(listener net.Listener, meter Meter) *backlog {
	b := &backlog{length: fullBacklogLength, periodStart: time.Now()}
	if tcp, isSystemSocket := listener.(*net.TCPListener); isSystemSocket {
		b.listener = tcp
		b.meter, _ = meter.(BacklogMeter)
	}
	return b
}

// waitForSlot returns once one of slots is free, and charges the connections which arrive meanwhile. It also waits while
// the meter is overdrawn, because each accept lets the kernel answer another connection.
func (b *backlog) waitForSlot(ctx context.Context, slots semaphore) error {
	awaitFreeSlot := func(ctx context.Context) error {
		err := slots.acquire(ctx)
		if err == nil {
			slots.release()
		}
		return err
	}
	if b.meter == nil && b.urgentAccepts == nil {
		return awaitFreeSlot(ctx)
	}
	for {
		waitContext, cancel := context.WithTimeout(ctx, backlogInterval)
		err := context.DeadlineExceeded
		switch {
		case b.urgentAccepts != nil && b.urgentAccepts.Tokens() >= 1:
			err = ctx.Err()
		case b.meter != nil && b.meter.IsOverdrawn():
			<-waitContext.Done()
		default:
			err = awaitFreeSlot(waitContext)
		}
		cancel()
		if addedCount := readBacklogLength(b.listener) - b.chargedCount; addedCount > 0 && b.meter != nil {
			b.chargedCount += addedCount
			b.meter.AddBacklog(addedCount)
		}
		b.hasWaited = b.hasWaited || err != nil || b.urgentAccepts == nil && len(slots) >= cap(slots)-1
		b.adaptLength()
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// adaptLength sets the length of the backlog at the end of each period. It doubles for each period
// without a wait, because clients that are still retrying would fill the whole backlog at once.
func (b *backlog) adaptLength() {
	periodCount := int(time.Since(b.periodStart) / maxBacklogDelay)
	if periodCount == 0 {
		return
	}
	if b.hasWaited {
		b.length, periodCount = max(b.servedCount, minBacklogLength), periodCount-1
	}
	for ; periodCount > 0 && b.length < fullBacklogLength; periodCount-- {
		b.length = min(2*b.length, fullBacklogLength)
	}
	setBacklogLength(b.listener, b.length)
	b.periodStart, b.servedCount, b.hasWaited = time.Now(), 0, false
}

// recordAccept reports whether the client of socket may still be waiting for a reply.
func (b *backlog) recordAccept(socket net.Conn) (hasClient bool) {
	b.chargedCount = max(b.chargedCount-1, 0)
	if hasClient = b.meter == nil || !isClosedByRemote(socket); hasClient {
		b.servedCount++
	}
	return hasClient
}

func (b *backlog) dropAll() {
	if b.chargedCount > 0 {
		b.meter.DropBacklog(b.chargedCount)
	}
}
