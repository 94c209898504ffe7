// Package presence predicts how long a member will be online before a deadline, and how certain that is.
//
// It assumes only that habits tend to repeat daily. A time of day that the member has shown follows its
// own History, any other follows members of the swarm with a similar history, and one that nobody has
// shown is unknown: any share of it may be online. Stated hours count as far as the History agrees.
//
// The package performs no I/O and reads no clock, so members, coordinators, the simulator, the forecast
// and the dashboard run the same code. Only a History is mutable, and it is not safe for concurrent use.
// journal/learned-hours.md has the measurements.
package presence

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"pollen/internal/protocol/completion"
)

// SlotCount is the number of slots in a day. The first begins at midnight UTC.
const SlotCount = 128

// Day is the length of a day. The zero value is 24 hours; only a test bed that compresses time sets another.
type Day time.Duration

// Length returns d, or 24 hours for zero.
func (d Day) Length() time.Duration { return cmp.Or(time.Duration(d), completion.Day) }

// SlotLength returns the resolution of all records.
func (d Day) SlotLength() time.Duration { return max(d.Length()/SlotCount, 1) }

// findSlot returns the number since the Unix epoch of the slot whose start is nearest to instant.
func (d Day) findSlot(instant time.Time) int64 {
	return int64(math.Round(float64(instant.UnixNano()) / float64(d.SlotLength())))
}

// Slots is a set of the slots of a day. The compiler keeps a struct in registers, but not an array.
type Slots struct {
	_         struct{} `cbor:",toarray"`
	Low, High uint64
}

var allSlots = selectSlots(0, SlotCount)

// selectSlots returns the times of day of the slots from first to before end.
func selectSlots(first, end int64) Slots {
	count, offset := uint(min(max(end-first, 0), SlotCount)), uint(first&(SlotCount-1))
	low, high := uint64(1)<<min(count, 64)-1, uint64(1)<<(max(count, 64)-64)-1
	if offset >= 64 {
		low, high, offset = high, low, offset-64
	}
	return Slots{Low: low<<offset | high>>(64-offset), High: high<<offset | low>>(64-offset)}
}

func (s Slots) intersect(other Slots) Slots {
	return Slots{Low: s.Low & other.Low, High: s.High & other.High}
}
func (s Slots) unite(other Slots) Slots {
	return Slots{Low: s.Low | other.Low, High: s.High | other.High}
}
func (s Slots) subtract(other Slots) Slots {
	return Slots{Low: s.Low &^ other.Low, High: s.High &^ other.High}
}

// Has reports whether the set contains the time of day of slot.
func (s Slots) Has(slot int64) bool {
	return s.Low>>(slot&(SlotCount-1))&1 != 0 || slot&64 != 0 && s.High>>(slot&63)&1 != 0
}

// Count returns the size of the set.
func (s Slots) Count() int { return bits.OnesCount64(s.Low) + bits.OnesCount64(s.High) }

// Pattern is one observed day. A slot in neither set is unknown, and none is in both.
type Pattern struct {
	_               struct{} `cbor:",toarray"`
	Online, Offline Slots
}

// Known returns the observed slots.
func (p Pattern) Known() Slots { return p.Online.unite(p.Offline) }

// SetSlot records the state of the time of day of slot.
func (p *Pattern) SetSlot(slot int64, isOnline bool) {
	*p = p.replace(selectSlots(slot, slot+1), buildUniformPattern(isOnline))
}

func buildUniformPattern(isOnline bool) Pattern {
	if isOnline {
		return Pattern{Online: allSlots}
	}
	return Pattern{Offline: allSlots}
}

// replace returns p with the state of other in slots.
func (p Pattern) replace(slots Slots, other Pattern) Pattern {
	return Pattern{
		Online:  p.Online.subtract(slots).unite(other.Online.intersect(slots)),
		Offline: p.Offline.subtract(slots).unite(other.Offline.intersect(slots)),
	}
}

// fill returns p with its unknown slots taken from other.
func (p Pattern) fill(other Pattern) Pattern {
	return Pattern{Online: p.Online.unite(other.Online.subtract(p.Offline)), Offline: p.Offline.unite(other.Offline.subtract(p.Online))}
}

// countConflicts returns the number of slots that are online in one pattern and offline in the other.
func (p Pattern) countConflicts(other Pattern) int {
	return p.Online.intersect(other.Offline).unite(p.Offline.intersect(other.Online)).Count()
}

// describeSchedule returns the day before now according to schedule.
func (d Day) describeSchedule(schedule completion.Schedule, now time.Time) (pattern Pattern) {
	for start, length := range schedule.IterateOnline(now.Add(-d.Length()), now) {
		pattern.Online = pattern.Online.unite(selectSlots(d.findSlot(start), d.findSlot(start.Add(length))))
	}
	pattern.Offline = allSlots.subtract(pattern.Online)
	return pattern
}
