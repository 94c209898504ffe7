package superseed

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

const (
	earnedRelease                    = 300 * time.Second
	contributorCount, freeRiderCount = 8, 8
)

// runStrandedSwarm has every member claim starvation until it is complete or the deadline has passed. The first
// contributorCount have delivered contributedCount pieces. It also returns the time of the first earned grant.
func runStrandedSwarm(contributedCount int, remainingEgress int64) (f *seederFixture, firstEarnedTime time.Duration) {
	const step = time.Second
	f = newSeederFixture(skipSeeding, func(config *Config) {
		config.Published, config.Deadline = config.StartTime, config.StartTime.Add(earnedRelease)
	})
	f.SetRemainingEgress(remainingEgress)
	f.addMembers(contributorCount+freeRiderCount, Demand{})
	for ; f.now.Before(f.config.Deadline); f.now = f.now.Add(step) {
		for member := identity.MemberID(1); int(member) <= len(f.held); member++ {
			demand := Demand{IsStarved: true}
			if member <= contributorCount {
				demand.ContributedBytes = int64(contributedCount * f.config.PieceSize)
			}
			if f.held[member].IsFull() {
				f.Remove(member)
			} else {
				f.requestMissing(member, demand)
			}
		}
		for _, grant := range f.deliverGrants(f.countPiecesIn(step)) {
			if grant.Reason == GrantEarnedRescue && firstEarnedTime == 0 {
				firstEarnedTime = f.now.Sub(f.config.Published)
			}
		}
	}
	return f, firstEarnedTime
}

func TestContributorsFinishAndFreeRidersGainNothing(t *testing.T) {
	control, _ := runStrandedSwarm(0, 1<<50)
	f, firstEarnedTime := runStrandedSwarm(fixturePieceCount/earnedRescueFactor, 1<<50)
	for member, held := range f.held {
		if member <= contributorCount && !held.IsFull() {
			t.Errorf("contributor %d has %d pieces at the deadline, expected all", member, held.Count())
		}
		// Members take turns, so the deadline can fall before or after one's last piece.
		if limit := control.held[member].Count() + 1; member > contributorCount && held.Count() > limit {
			t.Errorf("free rider %d has %d pieces, expected at most %d as without contributors", member, held.Count(), limit)
		}
	}
	if firstEarnedTime < earnedRelease/2 {
		t.Errorf("earned rescue started at %v, expected not before %v", firstEarnedTime, earnedRelease/2)
	}
}

func TestEarnedRescueNeedsAContributionAndRoomInTheTotal(t *testing.T) {
	for name, test := range map[string]struct {
		contributedCount int
		remainingEgress  int64
	}{"small contribution": {fixturePieceCount / earnedRescueFactor / 2, 1 << 50}, "total nearly spent": {fixturePieceCount, fixturePieceCount << 16}} {
		if _, actual := runStrandedSwarm(test.contributedCount, test.remainingEgress); actual != 0 {
			t.Errorf("%s: earned rescue started at %v, expected none", name, actual)
		}
	}
}
