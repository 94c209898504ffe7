package systemsim

import "testing"

func TestOwnStorageHistories(t *testing.T) {
	runSeeds(t, choiceSeedCount/2, shortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawStoragePlan(seed).AddOwnFiles()) }, 116, 154, 159, 189, 218)
}

func TestOwnChoiceHistories(t *testing.T) {
	runSeeds(t, choiceSeedCount/2, shortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawChoicePlan(seed).AddOwnFiles()) }, 2270)
}
