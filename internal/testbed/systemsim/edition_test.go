package systemsim

import "testing"

const editionSeedCount, shortEditionSeedCount = 10, 3

func TestEditionHistories(t *testing.T) {
	runSeeds(t, editionSeedCount, shortEditionSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawEditionPlan(seed)) })
}
