package superseed

import (
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

func TestSeedsReplaceTheFirstPiece(t *testing.T) {
	config, now := Config{PieceCount: 100, PieceSize: 64 << 10, Rate: 64 << 10, UsesEntrySwaps: true}, time.Unix(0, 0)
	if actual := NewSeeder(config, rand.New(rand.NewPCG(1, 2))).ComputeReturnDelay(); actual != 100*time.Second {
		t.Errorf("the return delay during the first copy is %v, expected 100 s", actual)
	}
	skipSeeding(&config)
	config.StartTime = now
	seeder, seedCount := NewSeeder(config, rand.New(rand.NewPCG(1, 2))), 0
	for seeder.GrantSeed(1) && seedCount <= maxSeedCount {
		seedCount++
	}
	if seedCount != maxSeedCount || seeder.ComputeReturnDelay() != 0 {
		t.Errorf("%d seeds and a return delay of %v, expected %d and none", seedCount, seeder.ComputeReturnDelay(), maxSeedCount)
	}
	for index, expected := range []GrantReason{GrantRescue, GrantBootstrap} {
		seeder.Update(now, identity.MemberID(index+1), Demand{IsEmpty: true, MissingCount: config.PieceCount})
		if grant, ok := seeder.Next(now); !ok || grant.Reason != expected {
			t.Errorf("member %d: actual grant %+v, expected reason %v", index+1, grant, expected)
		}
	}
	if seeder.GrantSeed(2) {
		t.Error("a member got a seed after its first piece")
	}
	if config.UsesEntrySwaps = false; NewSeeder(config, rand.New(rand.NewPCG(1, 2))).GrantSeed(3) {
		t.Error("a member got a seed of a pack without entry swaps")
	}
}
