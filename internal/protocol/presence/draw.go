package presence

import (
	"math"
	"math/rand/v2"
	"time"

	"pollen/internal/protocol/completion"
)

// maxAudienceError is the mean difference in the offline share of a slot up to which an Audience fits, beyond that of sampling.
const maxAudienceError = 0.1

// Audience holds the habits that an operator expects of the members. The zero value expects none.
type Audience struct {
	schedules []completion.Schedule
	patterns  Swarm
}

// CheckAudience returns the Audience of the first MaxSwarmSize schedules, or the zero value if they disagree with
// observed about how many members have been offline in the last day.
func (d Day) CheckAudience(now time.Time, schedules []completion.Schedule, observed Swarm) Audience {
	audience := Audience{schedules: schedules[:min(len(schedules), MaxSwarmSize)]}
	for _, schedule := range audience.schedules {
		audience.patterns = append(audience.patterns, d.describeSchedule(schedule, now.Add(d.SlotLength())))
	}
	excess := 0.0
	for slot := range int64(SlotCount) {
		expected, _ := audience.patterns.computeOfflineShare(slot)
		if actual, count := observed.computeOfflineShare(slot); count > 0 {
			excess += math.Abs(actual-expected) - maxAudienceError - math.Sqrt(expected*(1-expected)/float64(count))
		}
	}
	if excess > 0 {
		return Audience{}
	}
	return audience
}

// IsEmpty reports whether a expects no habits.
func (a Audience) IsEmpty() bool { return len(a.schedules) == 0 }

func (s Swarm) computeOfflineShare(slot int64) (share float64, knownCount int) {
	for _, pattern := range s {
		if pattern.Known().Has(slot) {
			knownCount++
		}
		if pattern.Offline.Has(slot) {
			share++
		}
	}
	return share / float64(max(knownCount, 1)), knownCount
}

// DrawSchedule returns one of the member's possible habits, for an estimate over many members. Unlike Predict it leaves
// no margin for a habit that does not repeat, and a member that has not shown a whole day has a habit of audience if
// that is not empty. History must reach up to now.
func (m *Model) DrawSchedule(now time.Time, isOnline bool, audience Audience, random *rand.Rand) (schedule completion.Schedule) {
	if random.Float64() < m.computeTrust(now) {
		return m.Stated
	}
	nowSlot, current := m.Day.findSlot(now), Slots{}
	if isOnline {
		current = selectSlots(nowSlot, nowSlot+1)
	}
	own, sample := m.History.Days[0], random.IntN(SampleCount)
	if !audience.IsEmpty() && own.Known() != allSlots {
		return audience.schedules[m.drawIndexes(audience.patterns, current)[sample]]
	}
	pattern := own.fill(m.Swarm.getPattern(m.drawIndexes(m.Swarm, current)[sample])).drawUnknownSlots(nowSlot, isOnline, random)
	for slot := nowSlot; slot < nowSlot+SlotCount; slot++ {
		if pattern.Online.Has(slot) {
			continue
		}
		if slot == nowSlot || pattern.Online.Has(slot-1) {
			schedule = append(schedule, completion.Absence{Start: time.Unix(0, slot*int64(m.Day.SlotLength())).Add(-m.Day.Length()), Period: m.Day.Length()})
		}
		schedule[len(schedule)-1].Duration += m.Day.SlotLength()
	}
	return schedule
}

// drawUnknownSlots completes p from nowSlot on. An absence that reaches the unknown slots ends after a uniformly
// distributed share of them. Otherwise one may begin there, as in Predict.
func (p Pattern) drawUnknownSlots(nowSlot int64, isOnline bool, random *rand.Rand) Pattern {
	var unknown []int64
	for slot, known := nowSlot, p.Known(); slot < nowSlot+SlotCount; slot++ {
		if !known.Has(slot) {
			unknown = append(unknown, slot)
		}
	}
	if len(unknown) == 0 {
		return p
	}
	share, isAbsent := random.Float64(), p.Offline.Has(unknown[0]-1) && (!isOnline || unknown[0] > nowSlot)
	if !isAbsent {
		share = computeUnknownShare(share)
	}
	for index, slot := range unknown {
		p.SetSlot(slot, isAbsent != (float64(index) < share*float64(len(unknown))))
	}
	return p
}
