// Package completion estimates when a member finishes the pack and how much it lacks at a deadline,
// from its rate and the hours in which it is offline. The member's request for assist, the simulator
// and the dashboard all use this one estimate.
//
// It performs no I/O and reads no clock. Only a RateMeter is mutable, and it is not safe for
// concurrent use.
package completion

import (
	"iter"
	"time"
)

// horizon is the longest time for which a finish is estimated.
const horizon = 365 * Day

// Day is the period of a household's habits.
const Day = 24 * time.Hour

// Absence is offline time that begins at Start and again after every Period, which must be positive.
type Absence struct {
	Start            time.Time
	Duration, Period time.Duration
	// FollowsClock makes it daily between the same local times, also across a change of the UTC offset.
	FollowsClock bool
}

// findNext returns the first occurrence that ends after instant.
func (a Absence) findNext(instant time.Time) (start, end time.Time) {
	if a.FollowsClock {
		return a.findNextByClock(instant)
	}
	start = a.Start
	for !start.Add(a.Duration).After(instant) { // It repeats only if Sub saturates, at 292 years.
		start = start.Add(instant.Sub(start.Add(a.Duration)).Truncate(a.Period)).Add(a.Period)
	}
	return start, start.Add(a.Duration)
}

func (a Absence) findNextByClock(instant time.Time) (start, end time.Time) {
	year, month, day := instant.In(a.Start.Location()).Date()
	for day--; !end.After(instant); day++ {
		start = time.Date(year, month, day, a.Start.Hour(), a.Start.Minute(), 0, 0, a.Start.Location())
		end = time.Date(year, month, day, a.Start.Hour(), a.Start.Minute(), int(a.Duration.Seconds()), 0, a.Start.Location())
	}
	return start, end
}

// Schedule lists a member's absences, which may overlap. An empty one is always online.
type Schedule []Absence

// IterateOnline yields the start and length of each online interval between from and until.
func (s Schedule) IterateOnline(from, until time.Time) iter.Seq2[time.Time, time.Duration] {
	return func(yield func(time.Time, time.Duration) bool) {
		for cursor := from; cursor.Before(until); {
			nextStart, nextEnd := until, until
			for _, absence := range s {
				if start, end := absence.findNext(cursor); start.Before(nextStart) {
					nextStart, nextEnd = start, end
				}
			}
			if nextStart.After(cursor) && !yield(cursor, nextStart.Sub(cursor)) {
				return
			}
			cursor = nextEnd
		}
	}
}

// ComputeOnlineTime returns how much of the time between from and until is outside every absence.
func (s Schedule) ComputeOnlineTime(from, until time.Time) (total time.Duration) {
	for _, length := range s.IterateOnline(from, until) {
		total += length
	}
	return total
}

// Download is the remaining work of one member.
type Download struct {
	// Missing is in any unit of size, and Rate in that unit per second online.
	Missing, Rate float64
	Schedule      Schedule
}

// EstimateShortfall returns how much is still missing at deadline.
func (d Download) EstimateShortfall(now, deadline time.Time) float64 {
	return max(d.Missing-d.Rate*d.Schedule.ComputeOnlineTime(now, deadline).Seconds(), 0)
}

// EstimateFinish returns when nothing is missing, but at most a year after now.
func (d Download) EstimateFinish(now time.Time) time.Time {
	if d.Missing <= 0 {
		return now
	}
	seconds, limit := d.Missing/d.Rate, now.Add(horizon)
	for start, length := range d.Schedule.IterateOnline(now, limit) {
		if seconds <= length.Seconds() {
			return start.Add(time.Duration(seconds * float64(time.Second)))
		}
		seconds -= length.Seconds()
	}
	return limit
}
