package live

import (
	"slices"
	"time"

	"pollen/internal/platform/host"
)

const (
	// driftDivisor allows two oscillators to differ by one part in this many.
	driftDivisor = 5000
	// clockTolerance is the disagreement between two clocks that is not yet taken for a
	// pause or a step. It exceeds their resolution on every platform.
	clockTolerance = 50 * time.Millisecond
	// slewDivisor allows a time service to speed up the wall clock by one part in this many.
	slewDivisor = 1000
)

// Clock relates the stream clock of one epoch to local time, which is a reading
// of host.Host.LocalTime. The zero value has no sample.
//
// It errs on one side only: a publication time that it states is never later than
// the true one. A sample from before a publication keeps that true if the feed's
// clock pauses, and a sample from after it if the local clock pauses, so the Clock
// states the earlier of the two results.
type Clock struct {
	current     clockEstimate
	uncertainty time.Duration
	hasSample   bool
	superseded  []supersededEstimate
}

// clockEstimate states that at local time sampledAt, stream time minus local time was
// at most offset.
type clockEstimate struct{ offset, sampledAt time.Duration }

// supersededEstimate still applies to the stream times before validUntil.
type supersededEstimate struct {
	clockEstimate
	validUntil time.Duration
}

// AddSample records that the stream clock showed streamTime at some local time between
// sentAt and receivedAt. The tightest bound is kept, unless the sample disproves it.
func (c *Clock) AddSample(streamTime, sentAt, receivedAt time.Duration) {
	if !c.hasSample || streamTime < c.ToStreamTime(sentAt) || streamTime > c.ToStreamTime(receivedAt) {
		c.replaceEstimate(streamTime, sentAt, receivedAt)
	} else {
		c.uncertainty = min(c.uncertainty, receivedAt-sentAt)
	}
}

func (c *Clock) replaceEstimate(streamTime, sentAt, receivedAt time.Duration) {
	c.superseded = slices.DeleteFunc(c.superseded, func(estimate supersededEstimate) bool {
		return estimate.validUntil < streamTime-maxDeadline
	})
	for index := range c.superseded {
		c.superseded[index].validUntil = min(c.superseded[index].validUntil, streamTime)
	}
	if c.hasSample {
		c.superseded = append(c.superseded, supersededEstimate{c.current, streamTime})
	}
	c.current, c.uncertainty, c.hasSample = clockEstimate{streamTime - sentAt, sentAt}, receivedAt-sentAt, true
}

// isContradictedBy reports whether a sample shows that either clock paused or stepped.
func (c *Clock) isContradictedBy(streamTime, sentAt, receivedAt time.Duration) bool {
	return c.hasSample && (streamTime < c.ToStreamTime(sentAt)-c.uncertainty-clockTolerance ||
		streamTime > c.ToStreamTime(receivedAt)+clockTolerance)
}

// ToStreamTime returns an upper bound on the stream time at local time now.
func (c *Clock) ToStreamTime(now time.Duration) time.Duration {
	return now + c.current.offset + (now-c.current.sampledAt)/driftDivisor
}

// ToLocalTime returns a lower bound on the local time of streamTime.
func (c *Clock) ToLocalTime(streamTime time.Duration) time.Duration {
	local := c.current.toLocalTime(streamTime)
	for _, estimate := range c.superseded {
		if streamTime < estimate.validUntil {
			local = min(local, estimate.toLocalTime(streamTime))
		}
	}
	return local
}

func (e clockEstimate) toLocalTime(streamTime time.Duration) time.Duration {
	local := streamTime - e.offset
	return local - (local-e.sampledAt).Abs()/driftDivisor
}

// PauseDetector notices that the wall clock has gained on local time, as when a
// hypervisor resumes a machine and corrects only its wall clock. That is no proof of a
// pause, because users set wall clocks too. The zero value is ready for use.
type PauseDetector struct {
	// bootedBy is an upper bound on the wall time at which local time was zero.
	bootedBy time.Time
	// measuredAt is the local time of the previous call.
	measuredAt time.Duration
}

// MeasurePause returns the gain that it has not yet reported, once that exceeds
// clockTolerance, so that many short pauses add up. It reads the wall clock between two local times, so that being
// descheduled is not taken for a pause.
func (d *PauseDetector) MeasurePause(clock host.Clock) time.Duration {
	before, wallTime, after := clock.LocalTime(), clock.WallTime().Round(0), clock.LocalTime()
	previous, slew := d.bootedBy, max(0, before-d.measuredAt)/slewDivisor
	d.bootedBy, d.measuredAt = wallTime.Add(-before), before
	if previous.IsZero() {
		return 0
	}
	if gain := wallTime.Add(-after).Sub(previous); gain > clockTolerance {
		return gain
	}
	if limit := previous.Add(slew); limit.Before(d.bootedBy) {
		d.bootedBy = limit
	}
	return 0
}
