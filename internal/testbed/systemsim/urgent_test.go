package systemsim

import "testing"

func TestUrgentHistories(t *testing.T) {
	runSeeds(t, 6, 1, func(t *testing.T, seed uint64) { checkHistory(t, DrawUrgentPlan(seed)) })
}
