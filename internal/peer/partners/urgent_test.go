package partners

import (
	"testing"
	"time"
)

// newFullSet returns a set without room whose partners hold no urgent piece.
func newFullSet(now time.Time) *Set {
	set := NewSet(now, Parameters{PackSize: 1e9, PieceSize: 1 << 18, UploadRate: 6e5, BudgetRate: 1e7})
	for set.HasRoom() {
		set.Add(now).SetSupply(NonSupplier, false)
	}
	return set
}

func TestSpareSwapsOnlyFillAnIdleUplink(t *testing.T) {
	now := time.Unix(1e9, 0)
	set := newFullSet(now)
	set.partners[0].SetSupply(Supplier, false)
	runFor := func(duration time.Duration, utilization float64) {
		for end := now.Add(duration); now.Before(end); now = now.Add(100 * time.Millisecond) {
			set.UpdateUrgency(now, UrgencyTerms{IsMissing: true, SpareCount: 2, Utilization: utilization})
		}
	}
	for _, utilization := range []float64{1, 0.5, 1} {
		runFor(2*time.Second, utilization)
		if expected := utilization < 1; set.MaySwapSpare(0) != expected || set.IsSearching() != expected {
			t.Errorf("at utilization %v: spare swap %t, search %t, expected both %t", utilization, set.MaySwapSpare(0), set.IsSearching(), expected)
		}
	}
	set.partners[0].SetSupply(NonSupplier, false)
	if runFor(set.Timers().Rotation+time.Second, 1); !set.MaySwapSpare(1000) || !set.IsSearching() {
		t.Error("without a supplier for a rotation, expected a search and no limit on swaps")
	}
}

func TestSearchReplacesTheNewestPartnersWithSuppliers(t *testing.T) {
	now := time.Unix(1e9, 0)
	set, terms := newFullSet(now), UrgencyTerms{IsMissing: true, IsUnoffered: true, Utilization: 1}
	set.UpdateUrgency(now, terms)
	if actual := set.CountFreeSlots(); actual != searchSlotCount {
		t.Fatalf("a full set searches with %d slots, expected %d", actual, searchSlotCount)
	}
	newest := set.partners[set.Len()-1]
	supplier, other := set.Add(now), set.Add(now)
	supplier.SetSupply(Supplier, false)
	other.SetSupply(NonSupplier, false)
	set.UpdateUrgency(now, terms)
	for index, partner := range set.partners {
		if actual := set.ShouldDrop(now, partner); actual != (partner == other || partner == newest) {
			t.Errorf("partner %d is dropped: %t, expected only the two newest without an urgent piece", index, actual)
		}
	}
}

func TestGuestsAreFewAndStayOnlyWhileTheyWait(t *testing.T) {
	now := time.Unix(1e9, 0)
	set := newFullSet(now)
	var guests []*Partner
	for set.HasGuestRoom() {
		guest := set.Add(now)
		guest.MarkGuest()
		guests = append(guests, guest)
	}
	if len(guests) != maxGuestCount || set.ShouldDrop(now, guests[1]) {
		t.Fatalf("%d guests, expected %d that are not dropped at once", len(guests), maxGuestCount)
	}
	guests[0].SetSupply(NonSupplier, true)
	if now = now.Add(set.Timers().Starvation + time.Millisecond); set.ShouldDrop(now, guests[0]) || !set.ShouldDrop(now, guests[1]) {
		t.Error("expected that only the waiting guest stays")
	}
}
