package presence

import (
	"testing"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
)

// Half of the members are online from 0:00 to 6:00, and half always. Most need 10 hours, so the second half finishes and leaves.
func TestSwarmIsNotBiasedByMembersThatFinish(t *testing.T) {
	const memberCount, slowCount = 1000, 200
	var census Census
	var onlineTimes [memberCount]time.Duration
	for hour := 0.0; hour < 30; hour += 0.125 {
		for member := range identity.MemberID(memberCount) {
			required := map[bool]time.Duration{true: 100 * time.Hour, false: 10 * time.Hour}[member < slowCount]
			if isOnline := member%2 == 0 || int(hour)%24 < 6; isOnline && onlineTimes[member] < required {
				census.RecordOnline(atHour(hour), member, required-onlineTimes[member])
				onlineTimes[member] += time.Hour / 8
			}
		}
		census.DrawSwarm(atHour(hour))
	}
	counts := map[int]int{}
	for _, pattern := range census.DrawSwarm(atHour(30)) {
		counts[(pattern.Online.Count()*24+SlotCount/2)/SlotCount]++
	}
	if min(counts[6], counts[24]) < MaxSwarmSize*2/5 || counts[6]+counts[24] != MaxSwarmSize {
		t.Errorf("actual pattern counts by online hours %v, expected about %d each for 6 and 24", counts, MaxSwarmSize/2)
	}
}

func TestStatementCannotBeRevisedWithinADay(t *testing.T) {
	var census Census
	for _, test := range []struct {
		hour                     float64
		stated, expectedAbsences int
	}{{0, 1, 1}, {23, 2, 1}, {24, 3, 3}} {
		census.SetStatement(atHour(test.hour), 1, make(completion.Schedule, test.stated))
		if actual := len(census.DescribeMember(atHour(test.hour), 1).Stated); actual != test.expectedAbsences {
			t.Errorf("hour %v: actual %d absences, expected %d", test.hour, actual, test.expectedAbsences)
		}
	}
}
