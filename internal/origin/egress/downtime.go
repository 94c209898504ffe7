package egress

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

const (
	// An account is replaced if over 1/maxUnknownDivisor of the total may have been sent without a count.
	maxUnknownDivisor = 10
	// minClockStep exceeds the drift between the wall clock and the monotonic clock in storeInterval.
	minClockStep          = 2 * time.Second
	maxChargedPeriodCount = 8
)

// chargedPeriod is a time for which the count is unknown. A restored image has lost the catalogs of that time too.
type chargedPeriod struct {
	// End is in Unix seconds.
	End      int64         `cbor:"1,keyasint"`
	Duration time.Duration `cbor:"2,keyasint"`
	// Budget is the rate at which it has been charged, in bytes per second.
	Budget int64 `cbor:"3,keyasint"`
	// RecoveryCount is the number of recoveries before it. A later one may have lost the time of a raise.
	RecoveryCount int `cbor:"4,keyasint,omitempty"`
}

// chargeDowntime charges the time from the last write until the machine's start, because a restored
// disk image cannot be told from a machine that was off. Without a marker, it charges until now.
func (a *Account) chargeDowntime() {
	if a.state.StoredAt == 0 {
		return
	}
	end, hasMarker := a.config.Host.WallTime(), a.state.Marker != marker{}
	if hasMarker {
		end = end.Add(-a.config.Host.LocalTime())
	}
	if downtime := end.Sub(time.Unix(a.state.StoredAt, 0)); downtime > 0 || !hasMarker {
		a.chargePeriodLocked(end, downtime, "restored disk image")
	}
}

// chargeClockStepLocked charges a forward step of the wall clock, which is all that a process
// notices when its virtual machine is restored together with its memory.
func (a *Account) chargeClockStepLocked() {
	wallTime, monotonicTime := a.config.Host.WallTime().Round(0), time.Now()
	step := wallTime.Sub(a.lastWallTime) - monotonicTime.Sub(a.lastMonotonicTime)
	if !a.lastWallTime.IsZero() && step >= minClockStep {
		a.chargePeriodLocked(wallTime, step, "restored or resumed virtual machine")
	}
	// This order keeps a pause between the two readings from counting as a step.
	a.lastMonotonicTime, a.lastWallTime = time.Now(), a.config.Host.WallTime().Round(0)
}

// computeBudget returns the higher of the signed budget and the one that replaces it, in bytes per second.
func (a *Account) computeBudget(current *catalog.Catalog) int64 {
	return cmp.Or(max(current.Budget, int64(a.config.Budget.Rate(current.TotalPackSize()))), budget.RateWithoutPack)
}

// chargePeriodLocked assumes that the whole budget was spent for the period before end. example is for the operator.
// It gives up the lease, which the server may have returned in that period.
func (a *Account) chargePeriodLocked(end time.Time, period time.Duration, example string) {
	current := a.config.Catalogs.Current()
	if a.state.Held.Ceiling = 0; period <= 0 {
		return
	}
	charged := chargedPeriod{End: end.Unix(), Duration: period, RecoveryCount: current.RecoveryCount}
	if current.EgressLimit > 0 { // Otherwise a total may have been signed in the period, which counts as a raise from zero.
		charged.Budget = max(a.state.Budget, a.computeBudget(current))
	}
	a.state.ChargedPeriods = append(a.state.ChargedPeriods[max(len(a.state.ChargedPeriods)+1-maxChargedPeriodCount, 0):], charged)
	a.chargeUnknownBytesLocked(current, charged.Budget, period, example)
}

// chargeMissedRaiseLocked charges each period again at a budget that may have been in force before it ended.
func (a *Account) chargeMissedRaiseLocked(current *catalog.Catalog) {
	if current.EgressLimit == 0 {
		return
	}
	if a.isFirstOrigin() && a.state.ID != getTotalID(current) { // It awaits a new total, which replaces the unknown count.
		a.state.ChargedPeriods = nil
	}
	for index := 0; index < len(a.state.ChargedPeriods); index++ { // A reset empties the list.
		charged := a.state.ChargedPeriods[index]
		highestBudget := current.FindHighestBudget(charged.End-int64(charged.Duration/time.Second), charged.End)
		if current.RecoveryCount != charged.RecoveryCount {
			highestBudget = max(highestBudget, current.Budget)
		}
		if highestBudget > charged.Budget {
			highestBudget = max(highestBudget, int64(a.config.Budget.Rate(current.TotalPackSize())))
			a.state.ChargedPeriods[index].Budget = highestBudget
			a.chargeUnknownBytesLocked(current, highestBudget-charged.Budget, charged.Duration, "disk image from before the total or a raise of the budget")
		}
	}
	// The current budget is above these only by a later raise, which a recovery must not charge to them.
	a.state.ChargedPeriods = slices.DeleteFunc(a.state.ChargedPeriods, func(charged chargedPeriod) bool { return current.Budget > charged.Budget })
}

func (a *Account) chargeUnknownBytesLocked(current *catalog.Catalog, bytesPerSecond int64, period time.Duration, example string) {
	if unknownBytes := float64(bytesPerSecond) * period.Seconds(); unknownBytes <= float64(current.EgressLimit/maxUnknownDivisor) {
		a.countOffset += int64(unknownBytes)
		a.addUnknownLeasesLocked(current)
	} else {
		a.resetLocked(newState(fmt.Errorf("the count of %d bytes may lack %v of sending, as in a %s", a.state.Count, period.Round(time.Second), example)))
	}
}

// addUnknownLeasesLocked counts the largest lease that the first origin may have granted each listed server in a lost period.
func (a *Account) addUnknownLeasesLocked(current *catalog.Catalog) {
	if a.state.ID != getTotalID(current) {
		return
	}
	if a.state.UnknownLeases == nil {
		a.state.UnknownLeases = map[uint32]int64{}
	}
	sentBytes, leasedBytes := a.sumGrantedLocked()
	unleasedBytes := max(computeUsableBytes(current.EgressLimit)-current.EgressStart.ComputeOffset()-sentBytes-leasedBytes-a.countSentLocked(), 0)
	addLease := func(address string, fraction float64) {
		if checksum := computeChecksum(address); !slices.Contains(a.listAddressChecksums(), checksum) && a.state.UnknownLeases[checksum] == 0 {
			a.state.UnknownLeases[checksum] = computeLeaseSize(fraction, unleasedBytes)
			unleasedBytes -= a.state.UnknownLeases[checksum]
		}
	}
	for _, listed := range current.Origins {
		addLease(listed.Address, originFraction*catalog.FindShare(current.Origins, listed.Address))
	}
	for _, address := range current.Coordinators {
		addLease(address, coordinatorFraction)
	}
}

// dropUnlistedLeasesLocked ends the assumed leases of the servers that current does not list, if it has a new statement of the
// operator. A removal alone ends none, because a server that has missed it may still hold a lease that the count has lost.
func (a *Account) dropUnlistedLeasesLocked(current *catalog.Catalog) {
	if a.state.StatementTime == current.EgressStart.StatementTime {
		return
	}
	a.state.StatementTime = current.EgressStart.StatementTime
	maps.DeleteFunc(a.state.UnknownLeases, func(checksum uint32, _ int64) bool {
		hasChecksum := func(entry catalog.ServerEntry) bool { return computeChecksum(entry.Address) == checksum }
		return !slices.ContainsFunc(slices.Concat(current.ListServerEntries(identity.RoleOrigin), current.ListServerEntries(identity.RoleCoordinator)), hasChecksum)
	})
}
