package systemsim

import "testing"

func TestDriveStateHistories(t *testing.T) {
	runSeeds(t, choiceSeedCount/2, shortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawDriveStatePlan(seed)) }, 36, 115)
}
