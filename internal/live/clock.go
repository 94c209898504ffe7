package live

import "time"

// driftDivisor allows two oscillators to differ by one part in this many.
const driftDivisor = 5000

// Clock relates the stream clock of one epoch to local time, which is a reading
// of ReadLocalTime. No wall clock takes part.
//
// It errs on one side only: the stream time that it states is never earlier than
// the true one, so a deadline computed from it is never too late. The zero value
// knows no epoch.
type Clock struct {
	epoch uint64
	// At sampledAt, stream time minus local time was between offset-uncertainty
	// and offset.
	offset      time.Duration
	uncertainty time.Duration
	sampledAt   time.Duration
}

// AddSample records that the clock of epoch showed streamTime at some local time
// between sentAt and receivedAt. The tightest bound is kept, unless the sample
// disproves it, as after a pause of a virtual machine.
func (c *Clock) AddSample(epoch uint64, streamTime, sentAt, receivedAt time.Duration) {
	if epoch != c.epoch || streamTime < c.ToStreamTime(sentAt) || streamTime > c.ToStreamTime(receivedAt) {
		*c = Clock{epoch: epoch, offset: streamTime - sentAt, uncertainty: receivedAt - sentAt, sampledAt: sentAt}
	} else {
		c.uncertainty = min(c.uncertainty, receivedAt-sentAt)
	}
}

// Uncertainty returns how far the clock may run ahead of its source.
func (c *Clock) Uncertainty() time.Duration { return c.uncertainty }

// ToStreamTime returns an upper bound on the stream time at local time now.
func (c *Clock) ToStreamTime(now time.Duration) time.Duration {
	return now + c.offset + (now-c.sampledAt)/driftDivisor
}

// ToLocalTime returns a lower bound on the local time of streamTime.
func (c *Clock) ToLocalTime(streamTime time.Duration) time.Duration {
	local := streamTime - c.offset
	return local - (local-c.sampledAt).Abs()/driftDivisor
}
