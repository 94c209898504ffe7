// Package entries limits the entries that a member creates in the routers between it and
// the internet. A carrier may allow a subscriber 1,024 flows, and a full table blocks every
// program of the household.
//
// The invariant is that the flows admitted within any Lifetime number at most Limit. Table
// is that rule without I/O. Limiter is safe for concurrent use, and keeps the invariant
// across a crash or a loss of power.
package entries

import "time"

const (
	// Limit is the number of flows that a member may start within Lifetime.
	Limit = 256
	// Lifetime is how long a router keeps an idle entry (RFC 4787, REQ-5).
	Lifetime = 2 * time.Minute
)

// Purpose is the reason for a flow. Its value is the number of entries in use at which
// such a flow is refused, so each purpose leaves a reserve to the more important ones.
type Purpose int

// The purposes, from the least to the most important.
const (
	// Search is a socket or a probe of a port search.
	Search Purpose = Limit - 64
	// Answer is a dial or a punch that another member requested.
	Answer Purpose = Limit - 32
	// Dial is a dial or a punch to a member that this one selected.
	Dial Purpose = Limit - 16
	// Server is a flow to an origin or a coordinator.
	Server Purpose = Limit
)

// FlowID identifies a protocol, a local port and a remote address.
type FlowID uint64

// UniqueFlow equals no other flow, not even another UniqueFlow. It is for a new local port.
const UniqueFlow FlowID = 0

type slot struct {
	flow       FlowID
	expiryTime time.Duration
}

// Table holds the flows that were admitted within the last Lifetime. Times count from any
// fixed origin. The zero value is an empty table, and it is not safe for concurrent use.
type Table struct {
	// Scale, if above 1, multiplies the limits for a scenario that compresses hours into minutes.
	Scale float64
	slots []slot
}

// CountFree returns the number of new flows that purpose may start at now.
func (t *Table) CountFree(now time.Duration, purpose Purpose) int {
	freeCount := int(float64(purpose) * max(t.Scale, 1))
	for _, slot := range t.slots {
		if slot.expiryTime >= now {
			freeCount--
		}
	}
	return max(freeCount, 0)
}

// AdmitFlow reports whether a packet of flow may be sent at now, and the slot that records
// it. A flow that is still in the table reuses its entry, whose Lifetime starts again.
func (t *Table) AdmitFlow(now time.Duration, purpose Purpose, flow FlowID) (slotIndex int, isAdmitted bool) {
	slotIndex = len(t.slots)
	for index, existing := range t.slots {
		if existing.expiryTime < now {
			slotIndex = min(slotIndex, index)
		} else if existing.flow == flow && flow != UniqueFlow {
			t.slots[index].expiryTime = now + Lifetime
			return index, true
		}
	}
	if t.CountFree(now, purpose) == 0 {
		return 0, false
	}
	if slotIndex == len(t.slots) {
		t.slots = append(t.slots, slot{})
	}
	t.slots[slotIndex] = slot{flow, now + Lifetime}
	return slotIndex, true
}
