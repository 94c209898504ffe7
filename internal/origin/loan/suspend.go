package loan

import (
	"time"

	"pollen/internal/platform/host"
)

// A borrower reads its clocks every suspendCheckInterval, and takes a lead of minSuspendTime over the monotonic clock for a suspend.
const (
	suspendCheckInterval = 50 * time.Millisecond
	minSuspendTime       = expiryMargin / 2
)

// suspendDetector notices that the monotonic clock, which times the loans, has stopped while the lenders' went on.
// The time since boot shows a suspend, and only the wall clock shows a paused virtual machine.
type suspendDetector struct {
	monotonicTime, wallTime time.Time
	localTime               time.Duration
	// resumeTime is when the last suspend was noticed.
	resumeTime time.Time
}

func (s *suspendDetector) readClocks(machine host.Host, now time.Time) {
	wallTime, localTime := machine.WallTime().Round(0), machine.LocalTime()
	if elapsed := now.Sub(s.monotonicTime); !s.monotonicTime.IsZero() && max(wallTime.Sub(s.wallTime), localTime-s.localTime)-elapsed >= minSuspendTime {
		s.resumeTime = now
	}
	s.monotonicTime, s.wallTime, s.localTime = now, wallTime, localTime
}

// endInterruptedLoansLocked ends what the process has borrowed from an instant before its last suspend, and reports whether it still borrows.
func (d *Divider) endInterruptedLoansLocked(now time.Time) (isBorrowing bool) {
	d.suspends.readClocks(d.config.Host, now)
	checkLoan := func(borrowed *term) {
		if borrowed.expiry.Before(d.suspends.resumeTime.Add(Duration - expiryMargin)) {
			borrowed.expiry = time.Time{}
		}
		isBorrowing = isBorrowing || now.Before(borrowed.expiry)
	}
	for _, remote := range d.origins {
		if remote.term.share > d.computeShareRangeLocked(d.coordinatorAddress).base {
			checkLoan(&remote.term)
		}
	}
	for address, remote := range d.coordinators {
		if remote.term.share < d.computeShareRangeLocked(address).base {
			checkLoan(&remote.term)
		}
	}
	return isBorrowing
}
