package budget

import (
	"net"
	"time"
)

// This file paces the actions other than writes that make the kernel send.

const (
	// No close waits while closing every connection takes at most unpacedClosingShare of a window, which the headroom covers, or minPacedClosingBytes.
	unpacedClosingShare  = 0.004
	minPacedClosingBytes = 2 << 10
	// maxCloseDelay bounds how long a close delays the stop of a process.
	maxCloseDelay = 20 * time.Second
	// rateCheckInterval is how soon a waiting close notices a higher rate, as at the end of a loan.
	rateCheckInterval = time.Second
	// redialSegmentCount is the number of resets with which the kernel answers a member's redials while the process stops.
	redialSegmentCount = 2
	// Packs and patches leave room in each window for one segment on every connection, up to maxConnectionReserveShare of the
	// window. That is what a SIGKILL sends, or a message from all members at one instant.
	maxConnectionReserveShare = 0.05
	// The first unpacedReadBytes of a download need no tokens, so that a poll never waits.
	unpacedReadBytes = 64 << 10
)

// WaitToClose implements transport.PacedConn. It takes the tokens at once, so that closes are sent in order, and before any write.
func (c *meteredConn) WaitToClose() {
	refilledBytes, deadline := c.limiter.chargeClose(c), time.Now().Add(maxCloseDelay)
	for delay := c.limiter.computeRefillDelay(refilledBytes); delay > 0 && time.Now().Before(deadline); delay = c.limiter.computeRefillDelay(refilledBytes) {
		time.Sleep(min(delay, rateCheckInterval))
	}
}

// computeRefillDelay returns the time until Bucket.refilledBytes reaches refilledBytes at the current rate.
func (l *Limiter) computeRefillDelay(refilledBytes float64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bucket.refillTokens(time.Now())
	return time.Duration(max(refilledBytes-l.bucket.refilledBytes, 0) / l.bucket.limits.RefillRate * float64(time.Second))
}

// chargeClose pays for the close of conn, and returns the value of Bucket.refilledBytes from which its segments fit the budget.
func (l *Limiter) chargeClose(conn *meteredConn) (refilledBytes float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, unpacedBytes := time.Now(), max(l.computeWindowPartLocked(unpacedClosingShare), minPacedClosingBytes)
	if !l.chargeCloseLocked(now, conn) || l.closingBytes <= unpacedBytes || l.bucket.ComputeDelay(now, 0) == 0 {
		return 0
	}
	l.bucket.Charge(now, redialSegmentCount*conn.headerBytes)
	return l.bucket.refilledBytes - l.bucket.tokens
}

// chargeCloseLocked reports whether the close of conn was still unpaid.
func (l *Limiter) chargeCloseLocked(now time.Time, conn *meteredConn) bool {
	if conn.account.isClosePaid {
		return false
	}
	conn.account.isClosePaid = true
	l.closingBytes -= int64(closeSegmentCount * conn.headerBytes)
	l.chargeSentBytesLocked(now, conn, closeSegmentCount*conn.headerBytes)
	return true
}

func (l *Limiter) computeConnectionReserveLocked() int {
	return int(min(l.closingBytes/closeSegmentCount, l.computeWindowPartLocked(maxConnectionReserveShare)))
}

// ComputeConnectionReserveRate returns the bytes per second that a process without packs must leave unspent, so that one segment on each of
// its connections fits every window of budgetRate, that of all servers. The headroom of that window is divided among processCount such processes.
func (l *Limiter) ComputeConnectionReserveRate(budgetRate float64, processCount int) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reserveRate := float64(l.closingBytes/closeSegmentCount) / l.history.window.Seconds()
	return max(min(reserveRate, maxConnectionReserveShare*budgetRate)-(admissionShare-refillShare-burstShare)*budgetRate/float64(max(processCount, 1)), 0)
}

// computeWindowPartLocked returns share of the bytes that one window allows.
func (l *Limiter) computeWindowPartLocked(share float64) int64 {
	return int64(share * float64(l.portion.Rate) * l.history.window.Seconds())
}

// PaceReads makes later reads on a connection that WrapTCP returned pay in advance for their acknowledgements, at the
// priority of its writes. It is for a download whose sender has no budget. It does nothing to any other connection.
func PaceReads(conn net.Conn) {
	if metered, ok := conn.(*meteredConn); ok {
		metered.pacesReads.Store(true)
		// The kernel acknowledges whatever fits the buffer, also while reads wait. A failure means that the socket is reset.
		if socket, hasBuffer := metered.socket.(interface{ SetReadBuffer(int) error }); hasBuffer {
			_ = socket.SetReadBuffer(max(metered.limiter.Limits().Slack, unpacedReadBytes))
		}
	}
}

// waitToRead blocks until the connection has paid for more than the kernel has sent. Each payment is at most what was spent so far, which bounds the unused rest.
func (c *meteredConn) waitToRead() error {
	if c.readBytes.Load() < unpacedReadBytes {
		return nil
	}
	counters := c.reconcileCounters(false)
	c.limiter.mutex.Lock()
	isPaid := !counters.IsPartial && c.account.chargedBytes > counters.WireBytes
	c.limiter.mutex.Unlock()
	if isPaid {
		return nil
	}
	defer c.reconcileCounters(true)
	_, err := c.waitForTokens(max(min(int(min(counters.WireBytes, maxWriteBytes)), computeWriteSize(c.limiter.Limits())), minWriteCost))
	return err
}

// ReserveAcknowledgements implements transport.PacedConn. All reserves together take at most half of what the ceiling leaves.
func (c *meteredConn) ReserveAcknowledgements(byteCount int) bool {
	c.reconcileCounters(false) // The former reserve has been spent.
	l := c.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setInvitedLocked(c, 0)
	isReserved := !c.account.isClosed && l.spentBytes+2*(l.invitedBytes+int64(byteCount)) <= l.ceiling
	if isReserved {
		l.setInvitedLocked(c, int64(byteCount))
	}
	return isReserved
}

func (l *Limiter) setInvitedLocked(conn *meteredConn, byteCount int64) {
	l.invitedBytes += byteCount - conn.account.invitedBytes
	conn.account.invitedBytes = byteCount
}

// SetStopThreshold sets the sum of SpentBytes and ClosingBytes above which IsOverrun holds. An allowance
// stops only writes, while the kernel goes on answering new connections and acknowledging what members send.
func (l *Limiter) SetStopThreshold(threshold int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopThreshold = threshold
}

// IsOverrun reports whether the process must close its sockets now.
func (l *Limiter) IsOverrun() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isOverrunLocked()
}

func (l *Limiter) isOverrunLocked() bool {
	return l.spentBytes+l.countClosingBytesLocked() > l.stopThreshold
}

// Overrun signals a charge after which IsOverrun holds. It is for one goroutine.
func (l *Limiter) Overrun() <-chan struct{} { return l.overrun }
