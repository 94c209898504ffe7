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

func TestOnlyTheFirstOriginAssistsWhateverTheShares(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 3)
	_, err := roster.SetPriority(f.directory, roster.Reference("1"), true)
	f.checkError(err)
	for _, shares := range [][]float64{{0.8, 0.1, 0.1}, {0.1, 0.1, 0.8}} {
		for index, share := range shares {
			f.directory.Config.Origins[index].Share = share
		}
		f.checkError(f.directory.Apply())
		for member := identity.MemberID(1); member < 20; member++ {
			for index, listed := range f.directory.Catalog().Origins {
				if count := f.countAssistedPieces(listed.Address, member); (count > 0) != (index == 0) {
					t.Errorf("shares %v, member %d: actual %d pieces from origin %d, expected some only from origin 0", shares, member, count, index)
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
	first, _ := f.startOrigin(Config{Index: 0, Host: unsyncedHost})
	f.startOrigin(Config{Index: 1, Host: unsyncedHost})
	f.waitUntil("the named member is complete", f.startLateMember().isComplete)
	if actual := first.Status().GrantedBytes[superseed.GrantAssist]; actual < smallPackSize/2 {
		t.Errorf("assist bytes: actual %d, expected most of %d", actual, smallPackSize)
	}
}

// See journal/bugs/small-first-origin-denies-assist.md.
func TestKnownIssueFirstOriginWithASmallShareDeniesAssist(t *testing.T) {
	f := newFixture(t, smallPackSize, "10MB/s", 2)
	_, err := roster.SetPriority(f.directory, roster.Reference("1"), true)
	f.checkError(err)
	for _, firstShare := range []float64{0.99, 0.01} {
		f.directory.Config.Origins[0].Share, f.directory.Config.Origins[1].Share = firstShare, 1-firstShare
		f.checkError(f.directory.Apply())
		origins := f.directory.Catalog().Origins
		if count := f.countAssistedPieces(origins[0].Address, 1) + f.countAssistedPieces(origins[1].Address, 1); (count > 0) != (firstShare > 0.5) {
			t.Errorf("first share %v: actual %d pieces; if the small share has some, remove this test and its line in README.md", firstShare, count)
		}
	}
}
