package audit

import (
	"maps"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
)

// clockTolerance is the difference allowed between the clocks of two machines.
const clockTolerance = 500 * time.Millisecond

// CompletionTimes holds a time for each member, in milliseconds since the Unix epoch.
type CompletionTimes map[identity.MemberID]int64

// Merge adds the times of other, and keeps the earlier one for each member.
func (c *CompletionTimes) Merge(other CompletionTimes) {
	if *c == nil {
		*c = CompletionTimes{}
	}
	for member, added := range other {
		if current, exists := (*c)[member]; !exists || added < current {
			(*c)[member] = added
		}
	}
}

// checkReportedCompletions compares what the coordinators were told with the members' traces.
func (r *Result) checkReportedCompletions() {
	for _, member := range slices.Sorted(maps.Keys(r.ReportedCompletions)) {
		traced, isAudited := r.TracedCompletions[member]
		if reported := r.ReportedCompletions[member]; isAudited && reported+clockTolerance.Milliseconds() < traced {
			r.AddViolation(Completion, "member %d was reported complete to a coordinator by %s, before it was complete",
				member, formatTime(time.UnixMilli(reported)))
		}
	}
}
