package uneven

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

var content = wire.ContentID(header.ContentID())

const firstDonor = 100

// newSchedulerWithDonors returns a Scheduler with public donors, and a public recipient for each shortfall.
func newSchedulerWithDonors(donorCount int, hourlyCount uint32, shortfalls ...uint32) *Scheduler {
	scheduler := NewScheduler(rand.New(rand.NewPCG(1, 2)))
	for index := range identity.MemberID(donorCount) {
		scheduler.SetTerms(firstDonor+index, wire.Route{}, wire.UnevenTerms{Content: content, HourlyCount: hourlyCount})
	}
	for index, shortfall := range shortfalls {
		scheduler.SetTerms(identity.MemberID(index), wire.Route{}, wire.UnevenTerms{Content: content, Shortfall: shortfall, HourlyCount: math.MaxUint32})
	}
	return scheduler
}

func countIntroductions(scheduler *Scheduler, duration time.Duration, pairLimit int) (counts [firstDonor]int) {
	for now := published; now.Before(published.Add(duration)); now = now.Add(ComputeInterval(header)) {
		scheduler.PlanRound(now, header, pairLimit, func(_, recipient identity.MemberID) { counts[recipient]++ })
	}
	return counts
}

func TestTicketBoundsEveryClaim(t *testing.T) {
	shortfalls := []uint32{100, pieceCount / 10, pieceCount / 2, pieceCount, math.MaxUint32}
	firstHour := countIntroductions(newSchedulerWithDonors(8000, 60, shortfalls...), time.Hour, math.MaxInt32)
	whole := countIntroductions(newSchedulerWithDonors(13_000, 60, shortfalls...), 36*time.Hour, math.MaxInt32)
	for index, shortfall := range shortfalls {
		expected := float64(shortfall) / ExtraPieceCount * ticketLead / 35.5
		if shortfall >= pieceCount {
			expected = 0
		}
		if math.Abs(float64(firstHour[index])-expected) > 1+expected/100 || ExtraPieceCount*whole[index] > pieceCount*2/3 {
			t.Errorf("shortfall %d: actual %d introductions in the first hour and %d in all, expected %.0f and at most %d", shortfall, firstHour[index], whole[index], expected, pieceCount/3)
		}
	}
}

func TestSmallestShortfallIsServedFirstWithinThePairLimit(t *testing.T) {
	const pairLimit = 1000
	counts := countIntroductions(newSchedulerWithDonors(2000, 60, 9000, 3000, 6000), 37*time.Hour, pairLimit)
	if counts[0]+counts[2] > 0 || counts[1] > pairLimit || counts[1] < pairLimit-1 {
		t.Errorf("actual introductions %v, expected all %d for the second recipient", counts[:3], pairLimit)
	}
}

func TestPairsAreNewReachableAndWithinTheirTerms(t *testing.T) {
	pairCount := 0
	rapid.Check(t, func(t *rapid.T) {
		const memberCount = 150
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		scheduler, isMet := NewScheduler(random), map[[2]identity.MemberID]bool{}
		var routes [memberCount]wire.Route
		var terms [memberCount]wire.UnevenTerms
		for round := range 10 {
			for range memberCount / 2 {
				member := random.IntN(memberCount)
				routes[member] = pathClass(random.IntN(pathClassCount)).buildRoute()
				terms[member] = wire.UnevenTerms{Content: content + wire.ContentID(random.IntN(8)/7), Shortfall: 5000 * random.Uint32N(2), HourlyCount: 150 * random.Uint32N(4)}
				scheduler.SetTerms(identity.MemberID(member), routes[member], terms[member])
			}
			var counts [memberCount]uint32
			scheduler.PlanRound(published.Add(time.Duration(round)*maxInterval), header, math.MaxInt32, func(donor, recipient identity.MemberID) {
				pair, a, b := [2]identity.MemberID{donor, recipient}, routes[donor], routes[recipient]
				if isMet[pair] || !a.CanConnect(b) || a.NeedsPortSearch(b) || terms[donor].Shortfall > 0 || terms[recipient].Shortfall == 0 {
					t.Fatalf("pair %v, met before %t: routes %+v and %+v, terms %+v and %+v", pair, isMet[pair], a, b, terms[donor], terms[recipient])
				}
				isMet[pair] = true
				pairCount++
				for _, member := range pair {
					if counts[member]++; 30*counts[member] > terms[member].HourlyCount || terms[member].Content != content {
						t.Fatalf("%d introductions in one round under %+v", counts[member], terms[member])
					}
				}
			})
		}
	})
	if pairCount == 0 {
		t.Error("no pair was introduced")
	}
}

func BenchmarkFestivalRound(b *testing.B) {
	scheduler := newSchedulerWithDonors(40_000, 300)
	for member := range identity.MemberID(20_000) {
		scheduler.SetTerms(100_000+member, wire.Route{}, wire.UnevenTerms{Content: content, Shortfall: uint32(member), HourlyCount: 1500})
	}
	for b.Loop() {
		scheduler.PlanRound(published, header, math.MaxInt32, func(_, _ identity.MemberID) {})
	}
}
