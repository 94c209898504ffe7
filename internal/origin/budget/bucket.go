// Package budget keeps a server's egress under its budget.
//
// The invariant: in every interval at least Limits.Window long, the bytes on
// the wire do not exceed the rate times the interval's length. A Bucket is the
// pure arithmetic. A Limiter shares one Bucket among all connections of a process
// in priority order and charges packet headers, acknowledgements and
// retransmissions as well as payload. It leaves room to send all unacknowledged
// data once more, and resets a socket whose retransmissions have used that room.
//
// A Bucket starts empty and runs on the monotonic clock, so
// a restart, a lost disk or a step of the wall clock never creates budget. Nothing
// is stored: package egress limits the sum over all time through SetAllowance.
package budget

import (
	"math"
	"time"
)

// A window's bytes are divided into refill, slack and a remainder. The
// remainder is headroom for packets that the kernel sends before they can be
// charged: SYN-ACKs, acknowledgements and resets. A history adds room for retransmissions.
const (
	refillShare = 0.98
	slackShare  = 0.015
	burstShare  = 0.01

	minWindow = 10 * time.Second
	maxWindow = time.Hour
	// preferredSlackBytes lets a few sockets be in slow start at once. A small
	// budget gets a longer window in order to reach it.
	preferredSlackBytes = 128 << 10
	// MinRate is the lowest budget in bytes per second whose burst fits a packet.
	MinRate = 16
)

// Limits are the token bucket parameters that enforce one budget.
type Limits struct {
	// Window is the shortest interval for which the budget is guaranteed.
	Window time.Duration
	// RefillRate is the sustained rate in bytes per second.
	RefillRate float64
	// Burst is the most tokens that a bucket holds.
	Burst int
	// Slack bounds the tokens plus the bytes waiting in socket buffers.
	Slack int
}

// ComputeLimits returns the Limits that enforce p.
func (p Portion) ComputeLimits() Limits {
	seconds := min(max(preferredSlackBytes/slackShare/float64(max(p.Budget, 1)), minWindow.Seconds()), maxWindow.Seconds())
	rate, burstRate := float64(max(p.Rate, 1)), float64(max(p.BurstRate, 1))
	limits := Limits{
		Window:     time.Duration(seconds * float64(time.Second)),
		RefillRate: rate * refillShare,
		Burst:      int(burstRate * seconds * burstShare),
		Slack:      int(burstRate * seconds * slackShare),
	}
	if p.BurstRate < p.Budget { // A smaller bucket would never admit a segment.
		limits.Burst, limits.Slack = max(limits.Burst, 2*minWriteCost), max(limits.Slack, 3*minWriteCost)
	}
	return limits
}

// ComputeLimits returns the Limits for a budget in bytes per second.
func ComputeLimits(bytesPerSecond int64) Limits { return NewPortion(bytesPerSecond).ComputeLimits() }

// Bucket is a token bucket in bytes. It is not safe for concurrent use.
type Bucket struct {
	limits      Limits
	tokens      float64 // negative after a charge that could not be made in advance
	queuedBytes int
	updated     time.Time
	// discardedBytes is the sum of the tokens that found no room.
	discardedBytes float64
	// refilledBytes is the sum of all tokens that were ever added.
	refilledBytes float64
}

// NewBucket returns an empty Bucket.
func NewBucket(bytesPerSecond int64, now time.Time) *Bucket {
	return &Bucket{limits: ComputeLimits(bytesPerSecond), updated: now}
}

// Limits returns the parameters in force.
func (b *Bucket) Limits() Limits { return b.limits }

// SetPortion changes the limits. Negative tokens are kept.
func (b *Bucket) SetPortion(now time.Time, portion Portion) {
	b.refillTokens(now)
	b.limits = portion.ComputeLimits()
}

// Take removes byteCount tokens and reports whether there were enough.
func (b *Bucket) Take(now time.Time, byteCount int) bool {
	b.refillTokens(now)
	if b.tokens < float64(byteCount) {
		return false
	}
	b.tokens -= float64(byteCount)
	return true
}

// Charge removes byteCount tokens for bytes that were already sent, even if
// the tokens become negative.
func (b *Bucket) Charge(now time.Time, byteCount int) {
	b.refillTokens(now)
	b.tokens -= float64(byteCount)
}

// AddQueued changes the count of bytes that are paid for and still in socket
// buffers. They can leave at any instant, so they displace tokens.
func (b *Bucket) AddQueued(now time.Time, byteDelta int) {
	b.refillTokens(now)
	b.queuedBytes += byteDelta
}

// ComputeDelay returns the least time after now at which Take(byteCount) can succeed.
func (b *Bucket) ComputeDelay(now time.Time, byteCount int) time.Duration {
	b.refillTokens(now)
	deficit := max(float64(byteCount)-b.tokens, 0)
	return time.Duration(math.Ceil(deficit / b.limits.RefillRate * float64(time.Second)))
}

func (b *Bucket) refillTokens(now time.Time) {
	if elapsed := now.Sub(b.updated); elapsed > 0 {
		b.tokens += elapsed.Seconds() * b.limits.RefillRate
		b.refilledBytes += elapsed.Seconds() * b.limits.RefillRate
		b.updated = now
	}
	if capacity := float64(min(b.limits.Burst, max(b.limits.Slack-b.queuedBytes, 0))); b.tokens > capacity {
		b.discardedBytes, b.tokens = b.discardedBytes+b.tokens-capacity, capacity
	}
}
