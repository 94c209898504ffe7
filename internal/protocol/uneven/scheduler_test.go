package uneven

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

var content = wire.ContentID(header.ContentID())

const firstDonor = 100

// newSchedulerWithDonors returns a Scheduler with public donors, and a public recipient for each request.
func newSchedulerWithDonors(donorCount int, hourlyCount uint32, requests ...wire.UnevenTerms) *Scheduler {
	scheduler := NewScheduler(rand.New(rand.NewPCG(1, 2)))
	for index := range identity.MemberID(donorCount) {
		scheduler.SetTerms(firstDonor+index, wire.Route{}, wire.UnevenTerms{Content: content, HourlyCount: hourlyCount})
	}
	for index, request := range requests {
		request.Content = content
		scheduler.SetTerms(identity.MemberID(index), wire.Route{}, request)
	}
	return scheduler
}

func countIntroductions(scheduler *Scheduler, duration time.Duration, pairLimit int) (counts [firstDonor]int) {
	for now := published; now.Before(published.Add(duration)); now = now.Add(ComputeInterval(header)) {
		scheduler.PlanRound(now, header, pairLimit, func(_, recipient identity.MemberID) { counts[recipient]++ })
	}
	return counts
}

func TestShortfallAndHourlyCountBoundEveryRound(t *testing.T) {
	requests := []wire.UnevenTerms{{Shortfall: 6, HourlyCount: math.MaxUint32}, {Shortfall: 9000, HourlyCount: 600}, {Shortfall: math.MaxUint32, HourlyCount: math.MaxUint32}}
	counts := countIntroductions(newSchedulerWithDonors(8000, 60, requests...), time.Hour, math.MaxInt32)
	if expected := []int{3 * 30, 600, MaxHourlyCount}; !slices.Equal(counts[:3], expected) {
		t.Errorf("actual introductions %v in the 30 rounds of an hour, expected %v", counts[:3], expected)
	}
}

func TestPoolHasTheNextLinkedCoordinators(t *testing.T) {
	actual := ListPool([]int{0, 1, 2, 3, 4, 5}, 3, func(coordinator int) bool { return coordinator != 5 })
	if expected := []int{3, 4, 0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("actual pool %v, expected %v", actual, expected)
	}
}

func TestHighestPriorityIsServedFirstWithinThePairLimit(t *testing.T) {
	const pairLimit = 1000
	var requests []wire.UnevenTerms
	for _, priority := range []uint32{10, 30, 20} {
		requests = append(requests, wire.UnevenTerms{Shortfall: 9000, HourlyCount: MaxHourlyCount, Priority: priority})
	}
	counts := countIntroductions(newSchedulerWithDonors(2000, 60, requests...), 37*time.Hour, pairLimit)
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
		scheduler.SetTerms(100_000+member, wire.Route{}, wire.UnevenTerms{Content: content, Shortfall: uint32(member), HourlyCount: 1500, Priority: uint32(member)})
	}
	for b.Loop() {
		scheduler.PlanRound(published, header, math.MaxInt32, func(_, _ identity.MemberID) {})
	}
}
