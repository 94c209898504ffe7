package superseed

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/identity"
)

const fixturePieceCount = 1000

// seederFixture is a Seeder with members that keep every grant and never trade.
type seederFixture struct {
	*Seeder
	now  time.Time
	held map[identity.MemberID]*bitmap.Bitmap
}

func newSeederFixture(edits ...func(*Config)) *seederFixture {
	now := time.Unix(1e9, 0)
	config := Config{PieceCount: fixturePieceCount, TablePieceCount: 2, PieceSize: 1 << 16, Rate: 100 << 16, Seed: 7, StartTime: now}
	for _, edit := range edits {
		edit(&config)
	}
	return &seederFixture{NewSeeder(config, rand.New(rand.NewPCG(1, 2))), now, make(map[identity.MemberID]*bitmap.Bitmap)}
}

func skipSeeding(config *Config) { config.Delivered = bitmap.NewFull(config.PieceCount) }

func (f *seederFixture) addMembers(count int, demand Demand) {
	for range count {
		member := identity.MemberID(len(f.held) + 1)
		f.held[member] = bitmap.New(f.config.PieceCount)
		f.Update(f.now, member, demand)
	}
}

// deliverGrants settles up to limit grants without advancing the clock.
func (f *seederFixture) deliverGrants(limit int) (grants []Grant) {
	for len(grants) < limit {
		grant, ok := f.Next(f.now)
		if !ok {
			break
		}
		f.held[grant.Member].Set(grant.Piece)
		f.RecordOutcome(f.now, grant.Member, grant.Piece, GrantDelivered)
		grants = append(grants, grant)
	}
	return grants
}

func (f *seederFixture) deliverAll() []Grant { return f.deliverGrants(100 * fixturePieceCount) }

// requestMissing completes demand with the member's missing pieces and sends it.
func (f *seederFixture) requestMissing(member identity.MemberID, demand Demand) {
	missing := slices.Collect(f.held[member].Missing())
	f.random.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
	demand.MissingCount, demand.Candidates = len(missing), missing[:min(len(missing), grants.MaxCandidateCount)]
	f.Update(f.now, member, demand)
}

func countDistinctPieces(grants []Grant) int {
	pieces := make(map[int]bool)
	for _, grant := range grants {
		pieces[grant.Piece] = true
	}
	return len(pieces)
}

func checkOneCopy(t *testing.T, grants []Grant) {
	t.Helper()
	if distinct := countDistinctPieces(grants); len(grants) != fixturePieceCount || distinct != fixturePieceCount {
		t.Fatalf("actual %d grants of %d pieces, expected each of %d once", len(grants), distinct, fixturePieceCount)
	}
}

func TestInitialSeedingServesEmptyMembersAndThenFollowsUploadRate(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(10, Demand{IsEmpty: true, UploadRate: 1e6})
	f.addMembers(10, Demand{IsEmpty: true, UploadRate: 2e6})
	grants := f.deliverAll()
	checkOneCopy(t, grants)
	for index, grant := range grants {
		if (grant.Reason == GrantBootstrap) != (index < 20) || (grant.Piece < 2) != (index < 2) {
			t.Fatalf("grant %d is %+v; expected the table and 20 bootstrap pieces before all others", index, grant)
		}
	}
	if slow, fast := f.held[1].Count(), f.held[20].Count(); slow < 19 || slow > 22 || fast < 78 || fast > 81 {
		t.Errorf("pieces of a slow and a fast member: actual %d and %d, expected about 20 and 80", slow, fast)
	}
}

func TestFasterArrivalsDelayAFirstPieceByABoundedTime(t *testing.T) {
	const slowRate, fastRate = 100e3, 125e3
	f := newSeederFixture(skipSeeding)
	f.addMembers(10, Demand{UploadRate: fastRate}) // A swarm of a few counts similar rates as equal.
	f.addMembers(1, Demand{IsEmpty: true, UploadRate: slowRate})
	slow, start := identity.MemberID(len(f.held)), f.now
	for ; f.held[slow].Count() == 0 && f.now.Sub(start) < time.Hour; f.now = f.now.Add(time.Second) {
		f.addMembers(1, Demand{IsEmpty: true, UploadRate: fastRate})
		f.deliverGrants(1)
	}
	packBytes := float64(fixturePieceCount * f.config.PieceSize)
	if actual, expected := f.now.Sub(start).Seconds(), bootstrapStretch*(packBytes/slowRate-packBytes/fastRate); actual < expected || actual > expected+2 {
		t.Errorf("the slow member waited %.0f s for its first piece, expected %.0f s", actual, expected)
	}
}

func TestUnknownUploadRateCountsAsTheMedian(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(1, Demand{UploadRate: 60e3})
	f.addMembers(1, Demand{})
	f.deliverAll()
	if f.held[1].Count() < fixturePieceCount/3 || f.held[2].Count() < fixturePieceCount/3 {
		t.Errorf("pieces: actual %d and %d, expected at least a third each", f.held[1].Count(), f.held[2].Count())
	}
}

func TestPairWithSimilarRatesGetsEqualShares(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(1, Demand{UploadRate: 36e3})
	f.addMembers(1, Demand{UploadRate: 70e3})
	f.deliverAll()
	if f.held[1].Count() != f.held[2].Count() {
		t.Errorf("pieces: actual %d and %d, expected equal counts", f.held[1].Count(), f.held[2].Count())
	}
}

func TestFalseUploadRateAttractsABoundedShare(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(99, Demand{UploadRate: 2e6})
	f.addMembers(1, Demand{UploadRate: 1 << 62})
	f.deliverAll()
	if f.held[100].Count() > 16*f.held[1].Count() {
		t.Errorf("the liar got %d pieces and an honest member %d", f.held[100].Count(), f.held[1].Count())
	}
}

func TestFirstArrivalWaitsBrieflyForTheRestOfTheRoster(t *testing.T) {
	f := newSeederFixture(func(config *Config) { config.MemberCount = 200 })
	f.addMembers(1, Demand{IsEmpty: true, UploadRate: 1e6})
	early := f.deliverAll()
	if len(early) > 2 || !f.HasDemand() {
		t.Errorf("actual %d grants at once with HasDemand %v, expected at most 2 and true", len(early), f.HasDemand())
	}
	f.now = f.now.Add(arrivalGap)
	checkOneCopy(t, append(early, f.deliverAll()...))
}

func TestOriginsAssignDisjointShares(t *testing.T) {
	var grants []Grant
	for _, share := range [][2]float64{{0, 1.0 / 3}, {1.0 / 3, 0.9}, {0.9, 1}} {
		f := newSeederFixture(func(config *Config) { config.ShareStart, config.ShareEnd = share[0], share[1] })
		f.addMembers(3, Demand{IsEmpty: true})
		grants = append(grants, f.deliverAll()...)
	}
	checkOneCopy(t, grants)
}

func TestOutstandingAndUnreadablePiecesAreAssignedAgain(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(2, Demand{IsEmpty: true})
	outstanding, _ := f.Next(f.now)
	unreadable, _ := f.Next(f.now)
	f.Remove(outstanding.Member)
	f.RecordOutcome(f.now, unreadable.Member, unreadable.Piece, GrantUnreadable)
	grants := f.deliverAll()
	if len(grants) != fixturePieceCount-1 {
		t.Errorf("grants before the retry: actual %d, expected all but the unreadable piece", len(grants))
	}
	f.now = f.now.Add(unreadableRetryInterval)
	checkOneCopy(t, append(grants, f.deliverAll()...))
}

func TestLateCohortGetsACopyOnlyIfTheSwarmIsGone(t *testing.T) {
	for uptime, expected := range map[time.Duration]int{0: 5, time.Hour: fixturePieceCount} {
		f := newSeederFixture(skipSeeding)
		f.now = f.now.Add(uptime)
		f.addMembers(5, Demand{IsEmpty: true})
		if grants := f.deliverAll(); len(grants) != expected || countDistinctPieces(grants) != expected {
			t.Errorf("%v after a restart: actual %d grants, expected %d distinct ones", uptime, len(grants), expected)
		}
	}
}

// sendHoldings has each respondent hold a random part of the pieces from firstHeld on.
// Member 1 claims to hold everything.
func (f *seederFixture) sendHoldings(firstHeld int, density float64) (askedCount, lostCount int) {
	f.now = f.now.Add(time.Minute)
	return f.sendHoldingsNow(firstHeld, density)
}

func (f *seederFixture) sendHoldingsNow(firstHeld int, density float64) (askedCount, lostCount int) {
	members := f.StartSample(f.now)
	for _, member := range members {
		held := f.held[member].Clone()
		for piece := range fixturePieceCount {
			if member == 1 || piece >= firstHeld && f.random.Float64() < density {
				held.Set(piece)
			}
		}
		f.AddSampleReply(member, held)
	}
	return len(members), f.FinishSample(f.now)
}

func TestSampleAssignsAgainExactlyThePiecesThatDidNotSpread(t *testing.T) {
	const withheldCount = 10
	f := newSeederFixture()
	f.addMembers(sampleSize, Demand{})
	f.deliverAll()
	if _, lostCount := f.sendHoldings(withheldCount, 0.05); lostCount != 0 {
		t.Errorf("an availability sample at 5%% progress declared %d pieces lost", lostCount)
	}
	f.sendHoldings(withheldCount, 0.6)
	grants := f.deliverAll()
	isWrong := func(grant Grant) bool { return grant.Piece >= withheldCount || f.recipients[grant.Member].isDemoted }
	if len(grants) != withheldCount || slices.ContainsFunc(grants, isWrong) {
		t.Errorf("actual grants %v, expected pieces 0 to %d for members that withheld none", grants, withheldCount-1)
	}
	f.sendHoldings(0, 0.6)
	f.now = f.now.Add(3 * f.computeSampleInterval())
	if askedCount, _ := f.sendHoldingsNow(0, 0.6); askedCount != 0 {
		t.Errorf("%d members were asked after an availability sample that found no loss", askedCount)
	}
}

func TestRecentPiecesGetTimeToSpread(t *testing.T) {
	const rareCount = 10
	f := newSeederFixture()
	f.addMembers(sampleSize, Demand{})
	f.deliverAll()
	for _, expected := range []int{0, rareCount} {
		f.now = f.now.Add(3 * f.computeSampleInterval())
		if askedCount, actual := f.sendHoldingsNow(rareCount, 0.6); askedCount == 0 || actual != expected {
			t.Errorf("actual %d lost pieces after asking %d members, expected %d", actual, askedCount, expected)
		}
	}
}

func TestSampleResumesWhenMembersLeaveWithTheirPieces(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(4, Demand{})
	f.Remove(1)
	f.deliverAll()
	if _, lostCount := f.sendHoldings(0, 0); lostCount != 0 {
		t.Errorf("%d pieces were declared lost while their recipients hold them", lostCount)
	}
	f.Remove(2)
	f.sendHoldings(0, 0)
	if actual, expected := len(f.deliverAll()), f.held[2].Count(); actual != expected {
		t.Errorf("grants: actual %d, expected the %d pieces of the member that left", actual, expected)
	}
}

func TestDuplicateCancelsALargeLoss(t *testing.T) {
	f := newSeederFixture(skipSeeding)
	f.addMembers(2, Demand{})
	f.Remove(1)
	_, lostCount := f.sendHoldings(0, 0)
	grant, _ := f.Next(f.now)
	f.RecordOutcome(f.now, grant.Member, grant.Piece, GrantDuplicate)
	if grants := f.deliverAll(); lostCount != fixturePieceCount || len(grants) > 0 {
		t.Errorf("actual %d lost pieces and %d grants after the duplicate, expected %d and none", lostCount, len(grants), fixturePieceCount)
	}
}

func TestSampleEndsASecondCopyAfterLostState(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(sampleSize, Demand{})
	grant, _ := f.Next(f.now)
	f.RecordOutcome(f.now, grant.Member, grant.Piece, GrantDuplicate)
	f.sendHoldings(100, 0.8)
	if actual := len(f.deliverAll()); actual != 99 {
		t.Errorf("grants: actual %d, expected the 99 other pieces that the swarm lacks", actual)
	}
}

func drawDemand(t *rapid.T) Demand {
	return Demand{
		UploadRate: rapid.Int64().Draw(t, "rate"), MissingCount: rapid.Int().Draw(t, "missing"),
		IsEmpty: rapid.Bool().Draw(t, "empty"), IsStarved: rapid.Bool().Draw(t, "starved"),
		Shortfall: rapid.Int().Draw(t, "shortfall"), Candidates: rapid.SliceOf(rapid.IntRange(-2, 40)).Draw(t, "candidates"),
	}
}

func TestSuperSeederDeliversEveryPieceWhateverMembersClaim(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newSeederFixture(func(config *Config) {
			config.PieceCount, config.Deadline, config.AssistLimit = 30, config.StartTime.Add(time.Hour), 1<<20
		})
		members, delivered := rapid.SampledFrom([]identity.MemberID{1, 2, 3}), bitmap.New(30)
		f.addMembers(3, Demand{})
		t.Repeat(map[string]func(*rapid.T){
			"update": func(t *rapid.T) { f.Update(f.now, members.Draw(t, "member"), drawDemand(t)) },
			"remove": func(t *rapid.T) { f.Remove(members.Draw(t, "member")) },
			"grant": func(t *rapid.T) {
				grant, ok := f.Next(f.now)
				if ok && (f.recipients[grant.Member].presentIndex < 0 || !f.seedQueue.isAssignable(grant.Piece)) {
					t.Fatalf("invalid grant %+v", grant)
				}
				if outcome := GrantOutcome(rapid.Uint8Max(3).Draw(t, "outcome")); ok && outcome <= GrantUnreadable {
					f.RecordOutcome(f.now, grant.Member, grant.Piece, outcome)
					if outcome != GrantUnreadable {
						delivered.Set(grant.Piece)
					}
				}
			},
		})
		for member := range f.held {
			f.Remove(member)
		}
		f.now = f.now.Add(unreadableRetryInterval)
		f.addMembers(1, Demand{})
		for _, grant := range f.deliverAll() {
			delivered.Set(grant.Piece)
		}
		if !delivered.IsFull() {
			t.Fatalf("pieces %v were never delivered", slices.Collect(delivered.Missing()))
		}
	})
}

func BenchmarkFestivalInitialSeeding(b *testing.B) {
	for b.Loop() {
		f := newSeederFixture(func(config *Config) { config.PieceCount = 183_106 })
		for member := range identity.MemberID(120_000) {
			f.Update(f.now, member+1, Demand{IsEmpty: true, UploadRate: 1e5 + f.random.Int64N(1e7)})
		}
		for grant, ok := f.Next(f.now); ok; grant, ok = f.Next(f.now) {
			f.RecordOutcome(f.now, grant.Member, grant.Piece, GrantDelivered)
		}
	}
}

func TestJoinerOfATradingSwarmGetsNoPieceOfTheFileTable(t *testing.T) {
	f := newSeederFixture()
	f.addMembers(9, Demand{})
	f.deliverAll()
	f.addMembers(1, Demand{IsEmpty: true})
	if grants := f.deliverAll(); len(grants) != 1 || grants[0].Piece < f.config.TablePieceCount {
		t.Errorf("actual grants %v, expected one piece beyond the table", grants)
	}
}
