package superseed

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

const matchedDuration = 100 * time.Second

func enableMatched(config *Config) {
	skipSeeding(config)
	config.MatchedShare, config.Published, config.Deadline = 0.5, config.StartTime, config.StartTime.Add(matchedDuration)
}

// runMatched has each member of demands repeat its demand for duration, and upload what the Seeder requests unless it is freeRider.
func (f *seederFixture) runMatched(duration time.Duration, demands map[identity.MemberID]Demand, freeRider identity.MemberID) (grants []Grant, uploadedBytes int64) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(100 * time.Millisecond) {
		for member, demand := range demands {
			f.requestMissing(member, demand)
			if byteCount := f.ComputeUploadDue(f.now, member); member != freeRider {
				f.RecordUpload(member, int(byteCount))
				uploadedBytes += byteCount
			}
		}
		grants = append(grants, f.deliverAll()...)
	}
	return grants, uploadedBytes
}

func listEqualDemands(memberCount int, demand Demand) map[identity.MemberID]Demand {
	demands := map[identity.MemberID]Demand{}
	for index := range memberCount {
		demands[identity.MemberID(index+1)] = demand
	}
	return demands
}

func TestMatchedRescueTakesItsShareOfTheBudgetUntilTheDeadline(t *testing.T) {
	for _, share := range []float64{0, 0.1, 0.5} {
		f := newSeederFixture(enableMatched, func(config *Config) { config.MatchedShare = share })
		f.addMembers(10, Demand{})
		grants, uploadedBytes := f.runMatched(matchedDuration*3/2, listEqualDemands(10, Demand{Lag: 20}), 0)
		actual, limit := float64(len(grants))*ComputeMatchedEgress(f.config.PieceSize), share*float64(f.config.Rate)*matchedDuration.Seconds()
		if actual > limit || actual < 0.99*limit {
			t.Errorf("share %v: actual %.0f bytes of egress, expected just under %.0f", share, actual, limit)
		}
		if unusedCount := int(uploadedBytes)/f.config.PieceSize - len(grants); unusedCount < 0 || unusedCount > 10*20 || share == 0 && unusedCount > 0 {
			t.Errorf("share %v: members uploaded %d more pieces than they got, expected at most one demand each", share, unusedCount)
		}
	}
}

func TestMemberThatUploadsNothingGetsATenthFromRescue(t *testing.T) {
	for _, share := range []float64{1, 0.5} {
		f := newSeederFixture(enableMatched, func(config *Config) { config.ShareEnd, config.OriginCount = min(share+0.4, 1), int(1/share) })
		f.addMembers(smallSwarmSize+1, Demand{})
		f.runMatched(matchedDuration/2, listEqualDemands(2, Demand{IsStarved: true, Lag: 100, DeadlineLag: 100}), 1)
		if actual, expected := f.held[1].Count(), int(share*fixturePieceCount/10); actual != expected || !f.held[2].IsFull() {
			t.Errorf("origin with %v of the tenth: the free rider has %d pieces and the other %d, expected %d and all", share, actual, f.held[2].Count(), expected)
		}
	}
}

func TestUnmatchedPiecesOfAnEarlierProcessCount(t *testing.T) {
	f := newSeederFixture(enableMatched, func(config *Config) {
		config.UnmatchedBytes = map[identity.MemberID]int64{1: 70 * int64(config.PieceSize)}
	})
	f.addMembers(10, Demand{})
	if grants, _ := f.runMatched(matchedDuration/2, listEqualDemands(1, Demand{IsStarved: true}), 1); len(grants) != 30 {
		t.Errorf("actual %d pieces, expected the remaining 30", len(grants))
	}
}

func TestFirstMemberToReturnAfterARestartIsNotALoneMember(t *testing.T) {
	f := newSeederFixture(skipSeeding, func(config *Config) { config.MemberCount = 100 })
	f.addMembers(1, Demand{})
	f.runMatched(ReconnectPeriod/2, listEqualDemands(1, Demand{IsStarved: true}), 1)
	earlyCount := f.held[1].Count()
	if f.runMatched(ReconnectPeriod, listEqualDemands(1, Demand{IsStarved: true}), 1); earlyCount != fixturePieceCount/10 || !f.held[1].IsFull() {
		t.Errorf("actual %d pieces while others may return and %d later, expected a tenth and all", earlyCount, f.held[1].Count())
	}
}

func TestFalseDeadlineLagReservesNothing(t *testing.T) {
	f := newSeederFixture(enableMatched)
	f.addMembers(10, Demand{})
	if grants, _ := f.runMatched(time.Second, map[identity.MemberID]Demand{1: {Lag: 20, DeadlineLag: 1}, 2: {Lag: 20}}, 1); len(grants) < 40 {
		t.Errorf("actual %d grants, expected those of half a second's budget", len(grants))
	}
}

func TestStarvedMemberThatUploadsFinishesWithoutMatchedRescue(t *testing.T) {
	f := newSeederFixture(skipSeeding)
	f.addMembers(6, Demand{})
	grants, uploadedBytes := f.runMatched(2*time.Minute, listEqualDemands(1, Demand{IsStarved: true}), 0)
	if expected := int64(fixturePieceCount * 9 / 10 * f.config.PieceSize); len(grants) != fixturePieceCount || uploadedBytes != expected {
		t.Errorf("actual %d pieces for %d bytes, expected %d for %d", len(grants), uploadedBytes, fixturePieceCount, expected)
	}
}

func TestStarvedMembersThatUploadGetTheMatchedShareAfterTheDeadline(t *testing.T) {
	f := newSeederFixture(enableMatched, func(config *Config) { config.Deadline = config.StartTime })
	f.addMembers(20, Demand{})
	demands := listEqualDemands(3, Demand{IsStarved: true})
	f.runMatched(30*time.Second, demands, 0) // They use up what they get for nothing.
	if grants, _ := f.runMatched(10*time.Second, demands, 0); len(grants) < 490 || len(grants) > 510 {
		t.Errorf("actual %d grants in 10 s, expected the 500 of half of the budget", len(grants))
	}
}

func TestMatchedRescueServesTheDeadlineAndThenTheSmallestLag(t *testing.T) {
	f := newSeederFixture(enableMatched)
	f.addMembers(4, Demand{})
	f.runMatched(matchedDuration/2, map[identity.MemberID]Demand{1: {Lag: 100}, 2: {Lag: 60}, 3: {Lag: 120, DeadlineLag: 120}}, 0)
	if !f.held[3].IsFull() || !f.held[2].IsFull() || f.held[1].Count() > fixturePieceCount/3 {
		t.Errorf("actual %d, %d and %d pieces, expected the rest of the limit, all and all", f.held[1].Count(), f.held[2].Count(), f.held[3].Count())
	}
}

func TestMatchedRescueServesMembersAtRiskBeforeThoseThatAreOnlySlow(t *testing.T) {
	f := newSeederFixture(enableMatched)
	f.addMembers(4, Demand{})
	f.runMatched(10*time.Second, map[identity.MemberID]Demand{1: {Lag: 10, SlowLag: 10}, 2: {Lag: 100, SlowLag: 50, IsAtRisk: true}}, 0)
	if f.held[1].Count() > 0 || f.held[2].Count() == 0 {
		t.Errorf("actual %d and %d pieces, expected them only for member 2", f.held[1].Count(), f.held[2].Count())
	}
}

func TestMatchedRescueServesTheSlowPlanBeforeTheFastOne(t *testing.T) {
	f := newSeederFixture(enableMatched)
	f.addMembers(4, Demand{})
	f.runMatched(10*time.Second, map[identity.MemberID]Demand{1: {Lag: 10}, 2: {Lag: 100, SlowLag: 50}}, 0)
	if f.held[1].Count() > 0 || f.held[2].Count() == 0 {
		t.Errorf("actual %d and %d pieces, expected them only for member 2", f.held[1].Count(), f.held[2].Count())
	}
}

func TestNamedMemberUploadsOnlyIfAssistCannotCompleteIt(t *testing.T) {
	for assistCount, expected := range map[int64]bool{fixturePieceCount: false, fixturePieceCount / 2: true} {
		f := newSeederFixture(enableMatched, func(config *Config) {
			config.PriorityMembers, config.AssistLimit = []identity.MemberID{1}, assistCount*int64(config.PieceSize)
		})
		f.addMembers(10, Demand{})
		if _, uploadedBytes := f.runMatched(10*time.Second, listEqualDemands(1, Demand{IsStarved: true, Lag: 20}), 0); uploadedBytes > 0 != expected {
			t.Errorf("with %d pieces of assist: actual upload of %d bytes, expected one: %t", assistCount, uploadedBytes, expected)
		}
	}
}

func TestMatchedRescueLeavesOtherPacksAndHalfOfTheTotal(t *testing.T) {
	const packBytes = fixturePieceCount << 16
	f := newSeederFixture(enableMatched, func(config *Config) { config.OtherPackBytes = packBytes })
	f.addMembers(10, Demand{})
	remainingBytes := int64(4 * packBytes)
	for f.now.Before(f.config.Deadline) {
		f.SetRemainingEgress(remainingBytes)
		grants, _ := f.runMatched(100*time.Millisecond, listEqualDemands(10, Demand{Lag: 20}), 0)
		remainingBytes -= int64(float64(len(grants)) * ComputeMatchedEgress(f.config.PieceSize))
	}
	if actual := float64(remainingBytes) / packBytes; actual < 3 || actual > 3.3 {
		t.Errorf("%.2f of 4 copies remain, expected one for each pack and half of the rest", actual)
	}
}

func TestCorrectionContinuesTheLimitOfMatchedRescue(t *testing.T) {
	earlier := newSeederFixture(enableMatched)
	unspentBytes := earlier.ComputeUnspentMatched(earlier.now.Add(2 * matchedDuration))
	if expected := earlier.config.Rate * int64(matchedDuration.Seconds()) / 2; unspentBytes != expected {
		t.Fatalf("actual %d unspent bytes, expected the %d until the deadline", unspentBytes, expected)
	}
	f := newSeederFixture(enableMatched, func(config *Config) { config.UnspentMatchedBytes = unspentBytes })
	f.addMembers(10, Demand{})
	if grants, _ := f.runMatched(100*time.Millisecond, listEqualDemands(10, Demand{Lag: 20}), 0); len(grants) != 200 {
		t.Errorf("actual %d grants at the start, expected all 200", len(grants))
	}
}

func TestPacksShareTheLimitOfMatchedRescue(t *testing.T) {
	f := newSeederFixture(enableMatched)
	f.addMembers(10, Demand{})
	f.SetOtherMatched(5 * f.config.Rate)
	if grants, _ := f.runMatched(10*time.Second, listEqualDemands(10, Demand{Lag: 20}), 0); len(grants) > 0 {
		t.Errorf("actual %d grants, expected none while another pack has used the limit", len(grants))
	}
}

func TestOnlyMemberOfAnOriginIsNotALoneMemberOfALargeSwarm(t *testing.T) {
	f := newSeederFixture(enableMatched)
	f.SetSwarmLargeElsewhere(true)
	f.addMembers(1, Demand{})
	f.runMatched(matchedDuration/2, listEqualDemands(1, Demand{IsStarved: true}), 1)
	if actual, expected := f.held[1].Count(), fixturePieceCount/10; actual != expected {
		t.Errorf("actual %d pieces without an upload, expected %d", actual, expected)
	}
	if asked := f.StartSample(f.config.Deadline); len(asked) > 0 || f.HasLargeSwarm() {
		t.Errorf("the origin samples %v and reports a large swarm: %v, expected neither", asked, f.HasLargeSwarm())
	}
}
