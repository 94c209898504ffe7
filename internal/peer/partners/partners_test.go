package partners

import (
	"testing"
	"time"
)

var festivalParameters = Parameters{PackSize: 48e9, PieceSize: 256 << 10, UploadRate: 625e3, BudgetRate: 20e6}

// fillSet returns a set at its target, one rotation old, in which the
// first partner has delivered the least.
func fillSet() (*Set, []*Partner, time.Time) {
	start := time.Unix(0, 0)
	set := NewSet(start, festivalParameters)
	now := start.Add(set.Timers().Rotation)
	var partners []*Partner
	for index := 0; set.CountFreeSlots() > 0; index++ {
		partners = append(partners, set.Add(start))
		set.Observe(now, partners[index], true, int64(1000+index))
	}
	return set, partners, now
}

func TestSlowPartnerIsKeptUntilItsReplacementConnects(t *testing.T) {
	set, partners, now := fillSet()
	set.Rotate(now, 0.5)
	if set.CountFreeSlots() == 0 || set.ShouldDrop(now, partners[0]) {
		t.Fatal("expected a free slot, and the slowest partner to stay until it is filled")
	}
	for set.CountFreeSlots() > 0 {
		set.Add(now)
	}
	if !set.ShouldDrop(now, partners[0]) || set.ShouldDrop(now, partners[len(partners)-1]) {
		t.Fatal("expected the slowest partner to be dropped and the fastest to stay")
	}
}

func TestBusyUplinkKeepsItsPartners(t *testing.T) {
	set, partners, now := fillSet()
	set.Rotate(now, 1)
	if actual := set.CountFreeSlots(); actual != 0 || set.ShouldDrop(now, partners[0]) {
		t.Fatalf("actual %d free slots, expected none and no partner dropped", actual)
	}
}

func TestIdlePartnersLeaveFreeSlotsAndThenStarveTheMember(t *testing.T) {
	set, partners, now := fillSet()
	set.IsStarved(now.Add(-maxFirstSwapDelay), 1)
	for index, partner := range partners {
		set.Observe(now, partner, false, int64(1000+index))
	}
	if actual := set.CountFreeSlots(); actual != len(partners) || set.IsStarved(now, 1) {
		t.Fatalf("actual %d free slots, expected %d and no starvation yet", actual, len(partners))
	}
	if !set.IsStarved(now.Add(set.Timers().Starvation), 1) {
		t.Fatal("expected starvation after its timer")
	}
}

func TestMemberTriesToTradeItsFirstPieceBeforeItIsStarved(t *testing.T) {
	set, _, now := fillSet()
	now = now.Add(time.Hour)
	if set.IsStarved(now, 0) || set.IsStarved(now, 1) {
		t.Fatal("starved on receiving the first piece, expected a delay")
	}
	if !set.IsStarved(now.Add(maxFirstSwapDelay), 1) {
		t.Fatalf("not starved %v after the first piece", maxFirstSwapDelay)
	}
}

func TestUnproductiveConnectionsAreRateLimited(t *testing.T) {
	set, partners, now := fillSet()
	set.Observe(now, partners[0], false, 1000)
	set.CountDials(now, 1)
	for range connectionBurst {
		set.Remove(set.Add(now))
	}
	if actual := set.CountDials(now, 1); actual != 0 {
		t.Errorf("actual %d dials after a burst, expected 0", actual)
	}
	later := now.Add(set.Timers().Rotation)
	if empty, holding := set.CountDials(later, 0), set.CountDials(later, 1); empty != 0 || holding != 1 {
		t.Errorf("actual %d dials without a piece and %d with one, expected 0 and 1", empty, holding)
	}
}

func TestTimersAreOrderedForEveryJob(t *testing.T) {
	for _, packSize := range []int64{1, 96e6, 48e9, 1e13} {
		for _, uploadRate := range []float64{0, 1e3, 625e3, 1e10} {
			parameters := Parameters{PackSize: packSize, PieceSize: 16 << 10, UploadRate: uploadRate, BudgetRate: 20e6}
			timers := parameters.Timers()
			if timers.Round <= 0 || timers.Starvation < 2*timers.Round || timers.Stall < 4*timers.Round || timers.Rotation < timers.Starvation {
				t.Errorf("parameters %+v has timers out of order: %+v", parameters, timers)
			}
		}
	}
}
