package uplink

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Waking an idle process costs as much CPU time as encrypting a whole write. Every wait of
// the pacer therefore has a range of times at which it may end. Input or a write in that
// range ends it, and the timer is only the fallback (journal/cpu-floor.md).

const (
	// TickInterval is the grid on which Sleep ends.
	TickInterval = 20 * time.Millisecond
	// tickAdvance is how early a tick may occur.
	tickAdvance = 15 * time.Millisecond
	// admissionSlack is how far the predicted queue may fall below its target before the timer admits a write.
	admissionSlack = 15 * time.Millisecond

	noDeadline = time.Duration(math.MaxInt64)
)

// tick ends all sleeps with one deadline.
type tick struct {
	deadline time.Duration
	done     chan struct{}
}

// Sleep blocks until the first tick that is due after duration. It returns false if cancel is closed first.
func (p *Pacer) Sleep(duration time.Duration, cancel <-chan struct{}) bool {
	select {
	case <-p.scheduleTick(duration):
		return true
	case <-cancel:
		return false
	}
}

func (p *Pacer) scheduleTick(duration time.Duration) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readClock()
	deadline := max((now+duration).Truncate(TickInterval), p.lastTickDeadline) + TickInterval
	index, exists := slices.BinarySearchFunc(p.ticks, deadline, func(t tick, deadline time.Duration) int { return cmp.Compare(t.deadline, deadline) })
	if !exists {
		p.ticks = slices.Insert(p.ticks, index, tick{deadline, make(chan struct{})})
		p.setTimerLocked(now, min(deadline, p.timerDeadline))
	}
	return p.ticks[index].done
}

// endDueWaitsLocked ends the sleeps and admits the writes that are due, and sets the timer for the others.
func (p *Pacer) endDueWaitsLocked(now time.Duration) {
	p.setTimerLocked(now, min(p.endDueTicksLocked(now), p.admitWaitersLocked(now)))
}

func (p *Pacer) endDueTicksLocked(now time.Duration) (nextDeadline time.Duration) {
	for ; len(p.ticks) > 0; p.ticks = slices.Delete(p.ticks, 0, 1) {
		next := p.ticks[0]
		if next.deadline-now > tickAdvance {
			return next.deadline
		}
		close(next.done)
		p.lastTickDeadline = next.deadline
	}
	return noDeadline
}

// setTimerLocked replaces the timer. After a Reset, the runtime would still wake at the old deadline.
func (p *Pacer) setTimerLocked(now, deadline time.Duration) {
	if deadline == p.timerDeadline {
		return
	}
	if p.timer != nil {
		p.timer.Stop()
	}
	p.timerDeadline = deadline
	if deadline != noDeadline {
		p.timer = time.AfterFunc(deadline-now, p.EndDueWaits)
	}
}

// EndDueWaits uses a wake-up that has another cause to spare the timer's.
func (p *Pacer) EndDueWaits() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endDueWaitsLocked(p.readClock())
}
