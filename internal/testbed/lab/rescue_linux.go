package lab

import (
	"slices"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
)

// describeRescueLimit returns what the audit needs for an origin that has run since originStart.
func describeRescueLimit(plan *scenario.Plan, originStart time.Time) audit.RescueLimit {
	s := plan.Scenario
	limit := audit.RescueLimit{BytesPerSecond: s.BudgetRate() * float64(s.Origin.MatchedRescuePercent) / 100, Start: originStart, PackBytes: int64(s.Pack.Size)}
	losesCounts := slices.ContainsFunc(s.Faults, func(rule scenario.FaultRule) bool {
		return rule.Role == scenario.RoleOrigin && (rule.Kind == scenario.FaultWipe || rule.Kind == scenario.FaultRollback)
	})
	for _, member := range plan.Members {
		if member.Behavior.UploadsNothing() && !losesCounts {
			limit.FreeRiders = append(limit.FreeRiders, member.ID())
		}
	}
	return limit
}
