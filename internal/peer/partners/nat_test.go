package partners

import (
	"testing"
	"time"
)

func TestScarcePathsAreAdmittedAndKept(t *testing.T) {
	now := time.Unix(0, 0)
	set := NewSet(now, Parameters{PackSize: 1e8, PieceSize: 1 << 16, BudgetRate: 1e7})
	for set.HasRoomFor(false, 0) {
		set.Observe(now, set.Add(now), true, 1e6)
	}
	var scarcePartners []*Partner
	for set.HasRoomFor(true, 0) {
		partner := set.Add(now)
		partner.SetScarcePath(true)
		scarcePartners = append(scarcePartners, partner)
	}
	if expected := set.parameters.PartnerTarget(); len(scarcePartners) != expected {
		t.Errorf("actual extra slots %d, expected %d", len(scarcePartners), expected)
	}
	set.Rotate(now.Add(time.Hour), 0.1)
	for _, partner := range scarcePartners {
		if partner.retired {
			t.Error("a partner with a scarce path was retired")
		}
	}
}

func TestDependentPartnersDoNotFillTheTarget(t *testing.T) {
	now := time.Unix(0, 0)
	for _, isSymmetric := range []bool{false, true} {
		set := NewSet(now, Parameters{PackSize: 1e8, PieceSize: 1 << 16, BudgetRate: 1e7, IsSymmetric: isSymmetric})
		expected := set.CountFreeSlots()
		for range expected {
			set.Add(now).SetScarcePath(true)
		}
		if isSymmetric {
			expected = 0 // Its searched partners bring it new pieces.
		}
		if actual := set.CountFreeSlots(); actual != expected {
			t.Errorf("IsSymmetric %t: actual free slots %d, expected %d", isSymmetric, actual, expected)
		}
	}
}

func TestFullSetAdmitsFasterPartners(t *testing.T) {
	now, parameters := time.Unix(0, 0), Parameters{PackSize: 1e9, PieceSize: 1 << 16, UploadRate: 1e6, BudgetRate: 1e7}
	for uploadRate, expected := range map[float64]int{1.4e6: 0, 2e6: parameters.PartnerTarget(), 1e8: parameters.PartnerTarget()} {
		set := NewSet(now, parameters)
		for set.HasRoom() {
			set.Add(now)
		}
		limit := set.Len()
		for set.HasRoomFor(false, uploadRate) {
			set.Add(now)
		}
		if actual := set.Len() - limit; actual != expected {
			t.Errorf("uploadRate %g: actual extra slots %d, expected %d", uploadRate, actual, expected)
		}
	}
}

func TestSymmetricMemberLooksForMorePartners(t *testing.T) {
	if actual, base := (Parameters{IsSymmetric: true}).PartnerTarget(), (Parameters{}).PartnerTarget(); 2*actual < 3*base {
		t.Errorf("actual target %d, expected at least 1.5 times %d", actual, base)
	}
}

func TestIdleScarcePathIsKeptOnlyIfItHasDelivered(t *testing.T) {
	now := time.Unix(0, 0)
	set := NewSet(now, Parameters{PackSize: 1e8, PieceSize: 1 << 16, BudgetRate: 1e7})
	for set.HasRoom() {
		set.Add(now)
	}
	for receivedBytes, expected := range map[int64]bool{0: true, minMeasuredBytes: false} {
		partner := set.Add(now)
		partner.SetScarcePath(true)
		set.Observe(now, partner, false, receivedBytes)
		if actual := set.ShouldDrop(now.Add(2*set.Timers().Idle), partner); actual != expected {
			t.Errorf("after %d bytes: ShouldDrop() = %t, expected %t", receivedBytes, actual, expected)
		}
	}
}
