package partners

import "time"

// In a swarm of nine, all can have their eight slots full of each other, and none has a reason to
// replace a partner. They therefore make room for a member that says that most of its dials are refused
// (journal/bugs/full-swarm-refuses-joiner.md).
const (
	// It says so while it has had minRefusalLead more refusals than admissions. The lead is at most maxRefusalLead.
	minRefusalLead = 3
	maxRefusalLead = 8
)

// RefusalMeter compares the refusals of a member's dials with its admissions. The zero value is ready.
type RefusalMeter struct{ lead int }

// RecordAnswer records the answer to one dial.
func (m *RefusalMeter) RecordAnswer(isRefused bool) {
	if isRefused {
		m.lead = min(m.lead+1, maxRefusalLead)
	} else {
		m.lead = max(m.lead-1, 0)
	}
}

// IsOftenRefused returns the claim for the member's next dial.
func (m *RefusalMeter) IsOftenRefused() bool { return m.lead >= minRefusalLead }

// MakeRoom marks the slowest partner as surplus, and reports whether another may be added in its stead. The claim
// that leads here can be false, so that happens at most once in each idle interval.
func (s *Set) MakeRoom(now time.Time) bool {
	if now.Sub(s.lastRoomMade) < s.timers.Idle || len(s.partners) >= maxPartnerCount {
		return false
	}
	for _, partner := range s.listDroppable(now) {
		if !partner.isSurplus {
			partner.isSurplus, s.lastRoomMade = true, now
			return true
		}
	}
	return false
}
