package match

import (
	"slices"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// A member uploads exactly one pack, and a restricted member can trade only with
// public ones. So each restricted member needs the whole upload of one public
// member, and what public members trade with others is lost to them for good.
// journal/reachability.md has the measurements behind these values.
const (
	// Scarcity is what restricted members still need, divided by what public
	// members will still upload. Up to minScarcity, introductions are enough.
	// Above it the quota share rises, and exceeds scarcity from 0.8 on.
	minScarcity = 0.4
	quotaSlope  = 2
	// MaxQuotaShare leaves a path for pieces to and from punchable members.
	MaxQuotaShare = 0.9
	// ComputeMinProgress plans with usableQuotaShare of what public members will still upload.
	usableQuotaShare = 0.7
	// progressStep is the resolution of ComputeMinProgress.
	progressStep = wire.FullProgress / 200
)

// ComputeQuotaShare returns the share of its bytes that a member of class
// should trade with restricted members.
func (m *Matcher) ComputeQuotaShare(class wire.Reachability) float64 {
	if class != wire.Public {
		return 0
	}
	scarcity := float64(m.missing[wire.Restricted]) / float64(max(1, m.missing[wire.Public]))
	return min(max(0, quotaSlope*(scarcity-minScarcity)), MaxQuotaShare)
}

// progressHistogram sums the missing parts of the restricted members for each progressStep of their progress.
type progressHistogram [wire.FullProgress/progressStep + 1]int

func (h *progressHistogram) addMember(missing, sign int) {
	h[(wire.FullProgress-missing)/progressStep] += sign * missing
}

// ComputeMinProgress returns the least progress of the restricted members that public ones should serve. If their upload
// cannot complete all, it goes to the most advanced, as many as it can complete. Divided evenly, it would complete none.
func (m *Matcher) ComputeMinProgress() int {
	supply, demand := int(usableQuotaShare*float64(m.missing[wire.Public])), 0
	for step, missing := range slices.Backward(m.restrictedProgress[:]) {
		if demand += missing; demand > supply {
			return step * progressStep
		}
	}
	return 0
}

// SetProgress records a member's progress, from 0 to wire.FullProgress. A Put
// that changes the contact forgets it.
func (m *Matcher) SetProgress(member identity.MemberID, progress int) {
	if entry := m.entries[member]; entry != nil {
		missing := wire.FullProgress - min(max(progress, 0), wire.FullProgress)
		if entry.contact.Route.Reachability == wire.Restricted {
			m.restrictedProgress.addMember(entry.missing, -1)
			m.restrictedProgress.addMember(missing, 1)
		}
		m.missing[entry.contact.Route.Reachability] += missing - entry.missing
		entry.missing = missing
	}
}
