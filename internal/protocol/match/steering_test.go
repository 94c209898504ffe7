package match

import (
	"math/rand/v2"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestScarceOpenMembersAreKeptForDependentOnes(t *testing.T) {
	for name, test := range map[string]struct {
		publicCount, symmetricCount int
		requester, candidate        wire.Reachability
		minShare, maxShare          float64
	}{
		"plenty: no searches":                  {30, 5, wire.Symmetric, wire.Punchable, 0, 0},
		"plenty: open members for all":         {30, 5, wire.Punchable, wire.Public, 0.25, 0.4},
		"scarce: others avoid open members":    {20, 20, wire.Punchable, wire.Public, 0.01, 0.08},
		"scarce: open members avoid their own": {20, 20, wire.Public, wire.Public, 0.01, 0.08},
		"scarce: a few searches":               {20, 20, wire.Symmetric, wire.Punchable, 0.25, 0.375},
	} {
		matcher := NewMatcher(Config{}, rand.New(rand.NewPCG(1, 2)))
		for index := range 100 {
			class := wire.Punchable
			if index < test.publicCount {
				class = wire.Public
			} else if index < test.publicCount+test.symmetricCount {
				class = wire.Symmetric
			}
			matcher.Put(wire.Contact{Member: identity.MemberID(1 + index), Route: wire.Route{Reachability: class}})
		}
		const batchCount = 500
		matchCount := 0
		for range batchCount {
			requester := wire.Contact{Route: wire.Route{Reachability: test.requester}}
			for _, candidate := range matcher.PickCandidates(requester, CandidateBatchSize, func(identity.MemberID) bool { return false }) {
				if candidate.Route.Reachability == test.candidate {
					matchCount++
				}
			}
		}
		if actual := float64(matchCount) / (batchCount * CandidateBatchSize); actual < test.minShare || actual > test.maxShare {
			t.Errorf("%s: actual share %.3f, expected %v to %v", name, actual, test.minShare, test.maxShare)
		}
	}
}
