package presence

import (
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/completion"
)

const (
	// SampleCount is the number of equally likely futures in an Outlook.
	SampleCount = 32
	// MaxSwarmSize is the most patterns in a Swarm.
	MaxSwarmSize = 128
	// Each conflict with the member's own history multiplies the weight of a swarm's pattern by conflictWeight.
	conflictWeight = 0.7
	// absentConflictCount is what it counts for that a pattern is offline when the member is online now.
	absentConflictCount = 12
	// minUnknownShare is the least share of the unknown slots in which a member is online.
	minUnknownShare = 0.125
	// In one of irregularPeriod futures a habit does not repeat, and up to half of the time is lost.
	irregularPeriod = 4
	// Every future loses up to maxLossShare and maxLossSlots to restarts and an inexact end of the hours.
	// The slots count for at most 1/shortLossDivisor of the time left.
	maxLossShare, maxLossSlots, shortLossDivisor = 0.02, 2, 4
)

// conflictWeights has the powers of conflictWeight.
var conflictWeights = func() (weights [SlotCount + absentConflictCount + 1]float64) {
	for count := range weights {
		weights[count] = math.Pow(conflictWeight, float64(count))
	}
	return weights
}()

// Swarm is an unbiased sample of the members' last days. Its users do not modify it.
type Swarm []Pattern

// getPattern returns an unknown day if s is empty.
func (s Swarm) getPattern(index int) Pattern {
	if len(s) == 0 {
		return Pattern{}
	}
	return s[index]
}

// Model is what is known about the hours of one member. The zero value knows nothing.
type Model struct {
	Day     Day
	History History
	Swarm   Swarm
	// Stated holds the absences that the member has stated. StatedTrust is the probability, before History
	// is compared with them, that they are true. It is zero without a statement.
	Stated      completion.Schedule
	StatedTrust float64
}

// Outlook holds equally likely values of a member's remaining online time, in ascending order.
type Outlook [SampleCount]time.Duration

// FindQuantile returns the online time that the member falls short of with probability share.
func (o *Outlook) FindQuantile(share float64) time.Duration {
	return o[min(max(int(share*SampleCount), 0), SampleCount-1)]
}

// ComputeChance returns the probability that the member is online for at least required.
func (o *Outlook) ComputeChance(required time.Duration) float64 {
	index, _ := slices.BinarySearch(o[:], required)
	return 1 - float64(index)/SampleCount
}

// Predict returns the online time from now to deadline of a member that is online at now.
func (m *Model) Predict(now, deadline time.Time) (outlook Outlook) {
	timeLeft, slotLength := deadline.Sub(now), m.Day.SlotLength()
	if timeLeft <= 0 {
		return outlook
	}
	nowSlot, dayCount := m.Day.findSlot(now), int(timeLeft/m.Day.Length())
	lastSlots := selectSlots(nowSlot, nowSlot+int64((timeLeft%m.Day.Length()+slotLength-1)/slotLength))
	countSlots := func(slots Slots) float64 { return float64(dayCount*slots.Count() + slots.intersect(lastSlots).Count()) }
	totalCount, references := countSlots(allSlots), m.drawIndexes(m.Swarm, selectSlots(nowSlot, nowSlot+1))
	statedCount, statedTime := int(math.Round(SampleCount*m.computeTrust(now))), time.Duration(0)
	if statedCount > 0 {
		statedTime = m.Stated.ComputeOnlineTime(now, deadline)
	}
	ownDays := m.History.Days
	for index := range ownDays {
		ownDays[index] = ownDays[index].fill(ownDays[0])
	}
	for sample := range outlook {
		onlineTime := float64(statedTime)
		if permuteSample(sample, 5)*SampleCount >= float64(statedCount) {
			pattern := ownDays[sample%historyDayCount].fill(m.Swarm.getPattern(references[sample]))
			unknown := allSlots.subtract(pattern.Known())
			unknownCount := computeUnknownShare(permuteSample(sample, 7)) * float64(unknown.Count())
			unknownCount = float64(dayCount)*unknownCount + min(unknownCount, float64(unknown.intersect(lastSlots).Count()))
			onlineTime = float64(timeLeft) * (countSlots(pattern.Online) + unknownCount) / totalCount
			if sample%irregularPeriod == 1 {
				onlineTime *= (1 + permuteSample(sample, 11)) / 2
			}
		}
		loss := permuteSample(sample, 13) * (maxLossShare*onlineTime + float64(min(maxLossSlots*slotLength, timeLeft/shortLossDivisor)))
		outlook[sample] = time.Duration(max(onlineTime-loss, 0))
	}
	slices.Sort(outlook[:])
	return outlook
}

// computeUnknownShare returns a quantile of the share of the unknown slots in which a member stays online. Half of
// the members stay for all, and the others leave after a uniformly distributed share.
func computeUnknownShare(quantile float64) float64 {
	return min(minUnknownShare+(1-minUnknownShare)*2*quantile, 1)
}

// permuteSample spreads the samples evenly over (0, 1), in an order that differs with the odd multiplier.
func permuteSample(sample, multiplier int) float64 {
	return (float64(sample*multiplier%SampleCount) + 0.5) / SampleCount
}

// computeTrust returns the probability that the stated hours hold. It falls to zero as the conflicts
// with the last day, beyond the rounding of one absence, reach a quarter of a day.
func (m *Model) computeTrust(now time.Time) float64 {
	if m.StatedTrust == 0 {
		return 0
	}
	conflictCount := max(m.History.Days[0].countConflicts(m.Day.describeSchedule(m.Stated, now))-2*maxOnlineGap, 0)
	return m.StatedTrust * max(1-float64(conflictCount)/(SlotCount/4), 0)
}

// drawIndexes samples swarm systematically, by its agreement with the member's last day and with current,
// in which the member is online. A member that has shown a whole day needs no sample.
func (m *Model) drawIndexes(swarm Swarm, current Slots) (indexes [SampleCount]int) {
	swarm, own := swarm[:min(len(swarm), MaxSwarmSize)], m.History.Days[0]
	if len(swarm) == 0 || own.Known() == allSlots {
		return indexes
	}
	var weightSums [MaxSwarmSize]float64
	total := 0.0
	for index, pattern := range swarm {
		total += conflictWeights[own.countConflicts(pattern)+absentConflictCount*pattern.Offline.intersect(current).Count()]
		weightSums[index] = total
	}
	index := 0
	for sample := range indexes {
		for index < len(swarm)-1 && weightSums[index] < total*permuteSample(sample, 1) {
			index++
		}
		indexes[sample] = index
	}
	return indexes
}
