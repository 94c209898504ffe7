package budget

// Portion is the part of a budget that one Limiter may use, in bytes per second. Limiters with the same window
// keep that budget together as long as neither their Rate nor their BurstRate fields sum to more.
type Portion struct {
	// Budget determines Limits.Window, Rate determines Limits.RefillRate, and BurstRate the other limits.
	Budget, Rate, BurstRate int64
}

// NewPortion returns all of a budget in bytes per second.
func NewPortion(bytesPerSecond int64) Portion {
	return Portion{bytesPerSecond, bytesPerSecond, bytesPerSecond}
}

// Portion returns the part of the budget in force.
func (l *Limiter) Portion() Portion {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.portion
}

// RateWithoutPack, in bytes per second, is the budget of all servers together while one in copies has no pack to give it a size.
// A server has to accept members then, because they may have the only catalog that a restored backup lacks. At a lower rate,
// early members keep the operator's commands out (journal/bugs/first-backup-cannot-serve.md).
const RateWithoutPack = 1_000_000
