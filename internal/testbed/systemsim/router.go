package systemsim

import (
	"time"

	"pollen/internal/testbed/audit"
)

// RouterEntries is the rule that a member creates at most maxRouterEntryCount entries in its
// router in any routerEntryWindow, over all of its processes.
const RouterEntries audit.Rule = "router_entries"

// These are deliberately not shared with the product's limiter.
const (
	maxRouterEntryCount = 256
	routerEntryWindow   = 120 * time.Second
)

// checkRouterEntries returns the most entries that any member created in a window. The history must have ended.
func (s *swarm) checkRouterEntries() (maxCount int) {
	for _, m := range s.members {
		count, _ := findBusiestWindow(m.network.ListFlowTimes(), routerEntryWindow)
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// findBusiestWindow returns the most of the ascending times that are less than window apart, and the last of those.
func findBusiestWindow(times []time.Time, window time.Duration) (maxCount int, end time.Time) {
	firstIndex := 0
	for index, instant := range times {
		for instant.Sub(times[firstIndex]) >= window {
			firstIndex++
		}
		if count := index - firstIndex + 1; count > maxCount {
			maxCount, end = count, instant
		}
	}
	return maxCount, end
}
