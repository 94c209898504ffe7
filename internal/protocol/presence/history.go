package presence

import "time"

const (
	// historyDayCount is the number of observations that a History keeps of each time of day.
	historyDayCount = 3
	// maxOnlineGap is the most slots between two records that count as online, such as those of a restart.
	maxOnlineGap = 2
)

// History is when one member was online. The zero value has no observation.
type History struct {
	// Days has the last observations of each time of day, newest first.
	Days [historyDayCount]Pattern `cbor:"1,keyasint"`
	// NextSlot is the first slot since the Unix epoch that is not recorded. It is valid if IsObserving.
	NextSlot    int64 `cbor:"2,keyasint"`
	IsObserving bool  `cbor:"3,keyasint"`
}

// RecordOnline records that the member is online at now. The caller repeats it at least once in
// day.SlotLength, so a longer gap was offline. A gap of a whole day shows no daily habit and is left out.
func (h *History) RecordOnline(day Day, now time.Time) {
	h.RecordUntil(day, now, day.findSlot(now)-h.NextSlot <= maxOnlineGap)
}

// RecordUntil records that the member has been online, or offline, from the previous record to now.
func (h *History) RecordUntil(day Day, now time.Time, isOnline bool) {
	endSlot := day.findSlot(now)
	if gap := endSlot - h.NextSlot; h.IsObserving && gap > 0 && (isOnline || gap < SlotCount) {
		slots, observed := selectSlots(h.NextSlot, endSlot), buildUniformPattern(isOnline)
		for index, previous := range h.Days {
			h.Days[index], observed = previous.replace(slots, observed), previous
		}
	}
	h.NextSlot, h.IsObserving = endSlot, true
}

// EndObservation leaves out the time until the next RecordOnline, as when the member has no reason to run.
func (h *History) EndObservation() { h.IsObserving = false }

// FindLastDay returns the newest observation of each time of day, including an absence that lasts until now.
func (h *History) FindLastDay(day Day, now time.Time) Pattern {
	current := *h
	current.RecordOnline(day, now)
	return current.Days[0]
}
