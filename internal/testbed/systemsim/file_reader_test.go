package systemsim

import "testing"

func TestReaderHistories(t *testing.T) {
	runSeeds(t, 8, 2, func(t *testing.T, seed uint64) {
		if result := checkHistory(t, DrawReaderPlan(seed)); result.EvidenceCounts[ServedReads] == 0 {
			t.Error("no member has served a byte")
		}
	})
}
