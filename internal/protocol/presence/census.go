package presence

import (
	"slices"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
)

const (
	// samplesPerDay is how often a Census draws its Swarm anew.
	samplesPerDay = 48
	// A Swarm prefers the patterns that cover at least minCoverage of what the longest covers.
	minCoverage = 7.0 / 8
	// maxTrust is the highest Model.StatedTrust of another member's statement.
	maxTrust = 0.875
	// A statement is tested on the first testSlotCount slots of its first absence that has as many.
	testSlotCount = 4
)

// Census is a server's record of its members' hours, from which it draws the Swarm. The zero value is ready.
//
// A member that has finished shows no more hours, and those with long hours finish first. So a member's hours
// enter the Swarm only up to the time at which it would have finished had it always been online.
type Census struct {
	Day      Day
	records  []*record
	byMember map[identity.MemberID]*record
	swarm    Swarm
	nextDraw time.Time
	// provenCount is the part of testedCount statements whose member was then offline, with more to fetch.
	testedCount, provenCount int
}

type record struct {
	history History
	// reference is the last day before censorSlot, or before the last draw.
	reference Pattern
	// censorSlot is valid if hasRate. offlineCount is the number of offline slots since the download began.
	censorSlot, offlineCount int64
	hasRate                  bool
	// statement is nil unless the member has stated its hours.
	statement *statement
}

type statement struct {
	schedule completion.Schedule
	time     time.Time
	// testSlot is the end of the test, or zero if the statement has had it or has no absence.
	testSlot int64
}

func (c *Census) getRecord(member identity.MemberID) *record {
	r := c.byMember[member]
	if r == nil {
		if c.byMember == nil {
			c.byMember = map[identity.MemberID]*record{}
		}
		r = new(record)
		c.records, c.byMember[member] = append(c.records, r), r
	}
	return r
}

// RecordOnline is History.RecordOnline for member. remaining is the online time that it needs to finish, or zero if unknown.
func (c *Census) RecordOnline(now time.Time, member identity.MemberID, remaining time.Duration) {
	r, slot := c.getRecord(member), c.Day.findSlot(now)
	if gap := slot - r.history.NextSlot; r.history.IsObserving && gap > maxOnlineGap {
		r.offlineCount += gap
	}
	r.history.RecordOnline(c.Day, now)
	if remaining > 0 {
		r.censorSlot, r.hasRate = slot+int64(remaining/c.Day.SlotLength())-r.offlineCount, true
	}
}

// RecordTrade is RecordOnline on the word of a partner, which can arrive after EndDownload.
func (c *Census) RecordTrade(now time.Time, member identity.MemberID) {
	if r := c.byMember[member]; r != nil && r.history.IsObserving {
		c.RecordOnline(now, member, 0)
	}
}

// EndDownload records that member has nothing more to fetch, so that an absence shows no habit.
func (c *Census) EndDownload(member identity.MemberID) {
	if r := c.byMember[member]; r != nil {
		r.history.EndObservation()
		r.hasRate, r.offlineCount = false, 0
	}
}

// SetStatement accepts one statement of member in a day, so that none is revised before it can be disproved.
func (c *Census) SetStatement(now time.Time, member identity.MemberID, schedule completion.Schedule) {
	if r := c.getRecord(member); r.statement == nil || now.Sub(r.statement.time).Abs() >= c.Day.Length() {
		r.statement = &statement{schedule, now, c.findTestSlot(schedule, now)}
	}
}

func (c *Census) findTestSlot(schedule completion.Schedule, now time.Time) int64 {
	stated, nowSlot := c.Day.describeSchedule(schedule, now.Add(c.Day.Length())), c.Day.findSlot(now)
	for end := nowSlot + testSlotCount; end <= nowSlot+SlotCount; end++ {
		if stated.Offline.intersect(selectSlots(end-testSlotCount, end)).Count() == testSlotCount {
			return end
		}
	}
	return 0
}

// testStatement counts the statement of r once its test is due. A member that has finished by then, as a liar
// with extra pieces would, has not proved it.
func (c *Census) testStatement(r *record, now time.Time) {
	if r.statement == nil || r.statement.testSlot == 0 || c.Day.findSlot(now) < r.statement.testSlot {
		return
	}
	if c.testedCount++; r.history.IsObserving && r.history.FindLastDay(c.Day, now).Offline.Has(r.statement.testSlot-1) {
		c.provenCount++
	}
	r.statement.testSlot = 0
}

// DescribeMember returns what is known about the hours of member. Its statement is trusted as far as the others have proved true.
func (c *Census) DescribeMember(now time.Time, member identity.MemberID) Model {
	model := Model{Day: c.Day, Swarm: c.DrawSwarm(now)}
	if r := c.byMember[member]; r != nil {
		if model.History = r.history; r.statement != nil {
			model.Stated, model.StatedTrust = r.statement.schedule, min(float64(c.provenCount+1)/float64(c.testedCount+2), maxTrust)
		}
	}
	return model
}

// DrawSwarm returns the same Swarm for 1/samplesPerDay of a day. A new one takes time in proportion to the members.
func (c *Census) DrawSwarm(now time.Time) Swarm {
	interval := c.Day.Length() / samplesPerDay
	if now.Before(c.nextDraw) && c.nextDraw.Sub(now) <= interval {
		return c.swarm
	}
	patterns, slot := make([]Pattern, len(c.records)), c.Day.findSlot(now)
	for index, r := range c.records {
		if r.hasRate && slot < r.censorSlot && slot-r.history.NextSlot < SlotCount {
			r.reference = r.history.FindLastDay(c.Day, now)
		}
		patterns[index] = r.reference
		c.testStatement(r, now)
	}
	c.swarm, c.nextDraw = SelectSwarm(patterns), now.Add(interval)
	return c.swarm
}

// SelectSwarm returns an evenly spaced sample of those of patterns that cover the most of a day.
func SelectSwarm(patterns []Pattern) (swarm Swarm) {
	var patternCounts [SlotCount + 1]int // by the number of known slots
	longest := 0
	for _, pattern := range patterns {
		length := pattern.Known().Count()
		patternCounts[length]++
		longest = max(longest, length)
	}
	minLength, count, credit := longest+1, 0, 0
	for minLength > 1 && (count < MaxSwarmSize || float64(minLength-1) >= minCoverage*float64(longest)) {
		minLength--
		count += patternCounts[minLength]
	}
	for _, pattern := range patterns {
		if pattern.Known().Count() >= minLength {
			if credit += min(count, MaxSwarmSize); credit >= count {
				swarm, credit = append(swarm, pattern), credit-count
			}
		}
	}
	// Systematic samples of a sorted Swarm vary less.
	slices.SortStableFunc(swarm, func(a, b Pattern) int { return a.Offline.Count() - b.Offline.Count() })
	return swarm
}
