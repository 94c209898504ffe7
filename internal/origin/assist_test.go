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

func TestOnlyTheFirstOriginWithTheLargestShareAssists(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 3)
	_, err := roster.SetPriority(f.directory, roster.Reference("1"), true)
	f.checkError(err)
	for expectedIndex, shares := range [][]float64{{0.8, 0.1, 0.1}, {0.2, 0.4, 0.4}, {0.001, 0.001, 0.998}} {
		for index, share := range shares {
			f.directory.Config.Origins[index].Share = share
		}
		f.checkError(f.directory.Apply())
		for member := identity.MemberID(1); member < 20; member++ {
			for index, listed := range f.directory.Catalog().Origins {
				if count := f.countAssistedPieces(listed.Address, member); (count > 0) != (index == expectedIndex) {
					t.Errorf("shares %v, member %d: actual %d pieces from origin %d, expected some only from origin %d", shares, member, count, index, expectedIndex)
				}
			}
		}
	}
}

func TestNamedMemberGetsItsWholeShortfallWithSeveralOrigins(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 2)
	f.directory.Config.Origins[0].Share, f.directory.Config.Origins[1].Share = 0.2, 0.8
	f.checkError(f.directory.Apply())
	f.startOrigin(Config{Index: 0, Host: unsyncedHost})
	largest, _ := f.startOrigin(Config{Index: 1, Host: unsyncedHost})
	f.waitUntil("the named member is complete", f.startLateMember().isComplete)
	if actual := largest.Status().GrantedBytes[superseed.GrantAssist]; actual < smallPackSize/2 {
		t.Errorf("assist bytes: actual %d, expected most of %d", actual, smallPackSize)
	}
}
