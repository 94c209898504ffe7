package systemsim

import "testing"

func TestLibraryHistories(t *testing.T) {
	runSeeds(t, 3, 1, func(t *testing.T, seed uint64) { checkHistory(t, DrawLibraryPlan(seed)) })
}
