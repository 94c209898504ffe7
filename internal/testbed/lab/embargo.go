package lab

import (
	"cmp"
	"fmt"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

// keyTimeLimit is the time from a release in which 99% of the members must have the key.
const keyTimeLimit = time.Minute

// addReleaseDetails measures the time from the release to each member's key, and to its last
// file. A member without one counts with the time to the deadline.
func addReleaseDetails(measurements *report.Measurements, plan *scenario.Plan, verdict *audit.Result) {
	release := time.Duration(plan.Scenario.Pack.Release)
	if release == 0 {
		return
	}
	var keySeconds, unlockSeconds []float64
	for _, outcome := range measurements.Outcomes {
		keySeconds = append(keySeconds, (cmp.Or(outcome.KeyTime, plan.Deadline()) - release).Seconds())
		unlockSeconds = append(unlockSeconds, (cmp.Or(outcome.Completion, plan.Deadline()) - release).Seconds())
	}
	for _, rank := range []int{50, 99, 100} {
		measurements.AddDetail(fmt.Sprint("key_seconds_p", rank), float64(statistics.Percentile(keySeconds, rank)))
		measurements.AddDetail(fmt.Sprint("unlock_seconds_p", rank), float64(statistics.Percentile(unlockSeconds, rank)))
	}
	if actual := float64(statistics.Percentile(keySeconds, 99)); actual > keyTimeLimit.Seconds() {
		verdict.AddViolation(audit.Embargo, "99%% of the members had the key after %.1f s, expected at most %v", actual, keyTimeLimit)
	}
}
