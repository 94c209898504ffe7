package wait

import "time"

// UntilTick returns the time until the next multiple of interval on the wall clock, which is
// positive and at most interval. Polls that wait for it share one wake-up of the process, which
// costs more CPU time than the poll itself (journal/viewer-cost.md). It must not time a periodic
// message, because all members would send theirs at once.
func UntilTick(interval time.Duration) time.Duration {
	now := time.Now()
	return now.Truncate(interval).Add(interval).Sub(now)
}
