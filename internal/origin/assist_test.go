package origin

import (
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// countAssistedPieces returns what the origin at address gives member for a claim of a tenth of the pack, just before the deadline.
func (f *fixture) countAssistedPieces(address string, member identity.MemberID) (assistedCount int) {
	current := f.directory.Catalog()
	policy := (&Origin{config: Config{Directory: f.directory, Address: address}}).buildSeederConfig(current, current.ListPacks()[0])
	now := policy.Deadline.Add(-time.Second)
	policy.StartTime, policy.Delivered = now, bitmap.NewFull(policy.PieceCount)
	seeder := superseed.NewSeeder(policy, rand.New(rand.NewPCG(1, 1)))
	claimedCount := policy.PieceCount / 10
	claim := superseed.Demand{MissingCount: claimedCount, Shortfall: claimedCount, ConfirmedShortfall: claimedCount}
	for piece := range claimedCount {
		claim.Candidates = append(claim.Candidates, piece)
	}
	seeder.Update(now, member, claim)
	for grant, ok := seeder.Next(now); ok && grant.Reason == superseed.GrantAssist; grant, ok = seeder.Next(now) {
		assistedCount++
	}
	return assistedCount
}

func TestOnlyOneOriginAssistsAnUnnamedMember(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 3)
	_, err := roster.SetPriority(f.directory, roster.Reference("1"), true)
	f.checkError(err)
	for member := identity.MemberID(1); member < 20; member++ {
		originCount, expected := 0, map[bool]int{true: 3, false: 1}[member == 1]
		for _, listed := range f.directory.Catalog().Origins {
			if f.countAssistedPieces(listed.Address, member) > 0 {
				originCount++
			}
		}
		if originCount != expected {
			t.Errorf("member %d: actual assist from %d origins, expected %d", member, originCount, expected)
		}
	}
}
