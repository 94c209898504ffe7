package systemsim

import (
	"slices"
	"time"

	"pollen/internal/testbed/audit"
)

// RouterEntries is the rule that a member creates at most maxRouterEntryCount entries in its
// router in any routerEntryWindow, over all processes that use one disk.
const RouterEntries audit.Rule = "router_entries"

// These are deliberately not shared with the product's limiter.
const (
	maxRouterEntryCount = 256
	routerEntryWindow   = 120 * time.Second
)

// checkRouterEntries returns the most entries that any member created in a window. The history must have ended.
func (s *swarm) checkRouterEntries() (maxCount int) {
	for _, m := range s.members {
		count, end := m.findBusiestWindow()
		if count > maxRouterEntryCount {
			s.evidence.addViolation(RouterEntries, "%s created %d router entries in the %v before %v, expected at most %d",
				m.name, count, routerEntryWindow, end.Sub(s.start), maxRouterEntryCount)
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// findBusiestWindow returns the most entries of m in one window, and the time of the last of those.
func (m *member) findBusiestWindow() (maxCount int, end time.Time) {
	times, firstIndex := m.network.ListFlowTimes(), 0
	for index, instant := range times {
		isBetween := func(fault audit.DiskFault) bool {
			return fault.Time.After(times[firstIndex]) && fault.Time.Before(instant)
		}
		for instant.Sub(times[firstIndex]) >= routerEntryWindow || slices.ContainsFunc(m.diskFaults, isBetween) {
			firstIndex++
		}
		if count := index - firstIndex + 1; count > maxCount {
			maxCount, end = count, instant
		}
	}
	return maxCount, end
}
