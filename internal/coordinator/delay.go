package coordinator

import "time"

// clockDriftDivisor bounds the difference in rate between two monotonic clocks, as a fraction of 1.
const clockDriftDivisor = 1000

// delayEstimator finds how long the messages of one connection have waited, as they do while the
// receiver is paused or the network drops packets. The zero value is ready for use.
type delayEstimator struct {
	// sendTime is the latest time at which the previous message, which stated uptimeMilli, can have been sent.
	sendTime    time.Time
	uptimeMilli int64
}

// estimateDelay returns a lower bound for a message that is read at now and states uptimeMilli, which is 0 if unknown.
func (e *delayEstimator) estimateDelay(now time.Time, uptimeMilli int64) (delay time.Duration) {
	if elapsedMilli := uptimeMilli - e.uptimeMilli; e.uptimeMilli > 0 && uptimeMilli >= e.uptimeMilli && elapsedMilli < now.Sub(e.sendTime).Milliseconds() {
		elapsed := time.Duration(elapsedMilli+1) * time.Millisecond // Both readings are truncated.
		delay = max(now.Sub(e.sendTime)-elapsed-elapsed/clockDriftDivisor, 0)
	}
	e.sendTime, e.uptimeMilli = now.Add(-delay), uptimeMilli
	return delay
}

// applyAnswer corrects e.sendTime, up to that message's arrivalTime, by an uptimeMilli that the sender has stated just before now.
func (e *delayEstimator) applyAnswer(arrivalTime, now time.Time, uptimeMilli int64) {
	elapsedMilli := max(uptimeMilli, e.uptimeMilli) - e.uptimeMilli
	pauseMilli := max(now.Sub(e.sendTime).Milliseconds()-elapsedMilli, 0)
	e.sendTime = e.sendTime.Add(min(time.Duration(pauseMilli)*time.Millisecond, arrivalTime.Sub(e.sendTime)))
}
