package operator

import (
	"fmt"
	"slices"
	"time"
)

// clockTolerance is the largest difference between two clocks that counts as none. It is far above the delay of an answer.
const clockTolerance = time.Minute

// ClockOffsets says, for each server that has answered a command, how far its clock is ahead of this machine's.
type ClockOffsets []time.Duration

func isClockDifferent(offset time.Duration) bool { return offset.Abs() > clockTolerance }

// EstimateOffset returns what to add to this machine's time: zero, unless every server differs from it.
func (o ClockOffsets) EstimateOffset() time.Duration {
	if len(o) == 0 || slices.ContainsFunc(o, func(offset time.Duration) bool { return !isClockDifferent(offset) }) {
		return 0
	}
	return slices.Sorted(slices.Values(o))[len(o)/2]
}

// readLaterTime returns the later of this machine's time and the servers', so that one slow clock dates no change before a deadline.
func (o ClockOffsets) readLaterTime() time.Time { return time.Now().Add(max(o.EstimateOffset(), 0)) }

// CheckTime refuses a time for a release or a takedown that a server would reach at another moment than
// the operator expects. isRelative means that it was computed from this machine's clock. at may be zero.
func (o ClockOffsets) CheckTime(at time.Time, isRelative bool) error {
	for _, offset := range o {
		switch {
		case at.IsZero() || !isClockDifferent(offset):
		case isRelative:
			return fmt.Errorf("a time from now is ambiguous, because %s; set the clocks, or give a date and time", DescribeClockOffset(offset))
		case !at.After(time.Now().Add(offset)):
			return fmt.Errorf("that time has passed on a server, because %s; set the clocks", DescribeClockOffset(offset))
		}
	}
	return nil
}

// CheckDeadline returns an error if only the servers' clocks, or only this machine's, have passed deadline.
// A correction counts for the verdict of that deadline only if it precedes it.
func (o ClockOffsets) CheckDeadline(deadline time.Time) error {
	if now, offset := time.Now(), o.EstimateOffset(); now.After(deadline) != now.Add(offset).After(deadline) {
		return fmt.Errorf("it is unclear whether the pack's deadline has passed, because %s; set the clocks, or give a new --deadline", DescribeClockOffset(offset))
	}
	return nil
}

// DescribeClockOffset returns a clause about a server whose clock is offset ahead.
func DescribeClockOffset(offset time.Duration) string {
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("a server's clock is %v %s this machine's", offset.Abs().Round(time.Second), direction)
}
