package superseed

import (
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

func TestSeedsReplaceTheFirstPiece(t *testing.T) {
	config, now := Config{PieceCount: 100, PieceSize: 64 << 10, Rate: 64 << 10, UsesEntrySwaps: true}, time.Unix(0, 0)
	// Near the end of the first copy, a large audience that returned sooner would keep it from ending.
	for memberCount, expected := range map[int]time.Duration{10: 100 * time.Second, 1 << 15: 10_000 * time.Second} {
		if actual := NewSeeder(config, rand.New(rand.NewPCG(1, 2))).ComputeReturnDelay(memberCount); actual != expected {
			t.Errorf("the return delay of %d members during the first copy is %v, expected %v", memberCount, actual, expected)
		}
	}
	skipSeeding(&config)
	config.StartTime = now
	seeder, seedCount := NewSeeder(config, rand.New(rand.NewPCG(1, 2))), 0
	for seeder.GrantSeed(1) && seedCount <= maxSeedCount {
		seedCount++
	}
	if seedCount != maxSeedCount || seeder.ComputeReturnDelay(1<<15) != 0 {
		t.Errorf("%d seeds and a return delay of %v, expected %d and none", seedCount, seeder.ComputeReturnDelay(1<<15), maxSeedCount)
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
