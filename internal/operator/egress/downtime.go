package egress

import (
	"fmt"
	"time"

	"pollen/internal/protocol/catalog"
)

const (
	// An account is replaced if over 1/maxUnknownDivisor of the total may have been sent without a count.
	maxUnknownDivisor = 10
	// minClockStep exceeds the drift between the wall clock and the monotonic clock in storeInterval.
	minClockStep = 2 * time.Second
)

// chargeDowntime charges the time from the last write until the machine's start, because a restored
// disk image cannot be told from a machine that was off. Without a marker, it charges until now.
func (a *Account) chargeDowntime() {
	if a.state.StoredAt == 0 {
		return
	}
	downtime := a.config.Host.WallTime().Sub(time.Unix(a.state.StoredAt, 0))
	if a.state.Marker != (marker{}) {
		downtime -= a.config.Host.LocalTime()
	}
	a.chargePeriodLocked(downtime, "restored disk image")
}

// chargeClockStepLocked charges a forward step of the wall clock, which is all that a process
// notices when its virtual machine is restored together with its memory.
func (a *Account) chargeClockStepLocked() {
	wallTime, monotonicTime := a.config.Host.WallTime().Round(0), time.Now()
	step := wallTime.Sub(a.lastWallTime) - monotonicTime.Sub(a.lastMonotonicTime)
	if !a.lastWallTime.IsZero() && step >= minClockStep {
		a.chargePeriodLocked(step, "restored or resumed virtual machine")
	}
	// This order keeps a pause between the two readings from counting as a step.
	a.lastMonotonicTime, a.lastWallTime = time.Now(), a.config.Host.WallTime().Round(0)
}

// computeBudget returns the higher of the signed budget and the one that replaces it, in bytes per second.
func (a *Account) computeBudget(current *catalog.Catalog) int64 {
	return max(current.Budget, int64(a.config.Budget.Rate(current.TotalPackSize())))
}

// chargePeriodLocked assumes that the whole budget was spent for period. example is for the operator.
func (a *Account) chargePeriodLocked(period time.Duration, example string) {
	current := a.config.Catalogs.Current()
	switch unknownBytes := float64(max(a.state.Budget, a.computeBudget(current))) * period.Seconds(); {
	case current.EgressLimit == 0 || period <= 0:
	case unknownBytes <= float64(current.EgressLimit/maxUnknownDivisor):
		a.countOffset += int64(unknownBytes)
	default:
		a.resetLocked(newState(fmt.Errorf("the count of %d bytes may lack %v of sending, as in a %s", a.state.Count, period.Round(time.Second), example)))
	}
}
