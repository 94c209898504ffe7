package presence

import (
	"slices"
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
		census.SetStatement(atHour(test.hour), 1, slices.Repeat(completion.Schedule{{Start: midnight, Duration: time.Hour, Period: completion.Day}}, test.stated))
		if actual := len(census.DescribeMember(atHour(test.hour), 1).Stated); actual != test.expectedAbsences {
			t.Errorf("hour %v: actual %d absences, expected %d", test.hour, actual, test.expectedAbsences)
		}
	}
}

func TestStatementsAreTrustedAsFarAsOthersHaveProvedTrue(t *testing.T) {
	const memberCount = 18
	leavesAtSix := completion.Schedule{{Start: atHour(6), Duration: 10 * time.Hour, Period: completion.Day}}
	for name, test := range map[string]struct {
		lastHour, expected float64
		hasFinished        bool
	}{"offline as stated": {6, maxTrust, false}, "still online": {8, 0.05, false}, "finished": {6, 0.05, true}} {
		var census Census
		for member := range identity.MemberID(memberCount) {
			census.SetStatement(atHour(0), member, leavesAtSix)
			for hour := 0.0; hour <= test.lastHour; hour += 0.125 {
				census.RecordOnline(atHour(hour), member, 0)
			}
			if test.hasFinished {
				census.EndDownload(member)
			}
		}
		census.SetStatement(atHour(8), memberCount, leavesAtSix)
		if actual := census.DescribeMember(atHour(8), memberCount).StatedTrust; actual != test.expected {
			t.Errorf("%s: actual trust %v, expected %v", name, actual, test.expected)
		}
	}
}
