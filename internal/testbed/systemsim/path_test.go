package systemsim

import "testing"

const pathSeedCount = 8

func TestPathHistories(t *testing.T) {
	runSeeds(t, pathSeedCount, slowShortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawPathPlan(seed)) }, 149)
}
