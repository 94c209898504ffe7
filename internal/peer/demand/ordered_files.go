package demand

import (
	"time"

	"pollen/internal/protocol/presence"
)

// maxDeadlineRisk is the probability of missing the deadline from which MayMissDeadline is true.
const maxDeadlineRisk = 0.1

// MayMissDeadline reports whether a member with hours may be online too briefly for missingBytes at rate, in bytes
// per second. It is false after the deadline, and without a rate.
func MayMissDeadline(now, deadline time.Time, hours *presence.Model, missingBytes int64, rate float64) bool {
	if rate == 0 || !now.Before(deadline) {
		return false
	}
	outlook := hours.Predict(now, deadline)
	return outlook.FindQuantile(maxDeadlineRisk).Seconds()*rate < float64(missingBytes)
}
