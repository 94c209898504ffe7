package partners

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/peer/picker"
)

// adaptToPairRate fills the free slots of set for a minute, with partners that each deliver
// pairRate bytes per second while the uplink has room. It returns the last utilization.
func adaptToPairRate(set *Set, pairRate float64) (utilization float64) {
	uploadRate, now := set.parameters.UploadRate, set.lastTradable
	for range time.Minute / adaptationInterval {
		now = now.Add(adaptationInterval)
		for set.CountFreeSlots() > 0 {
			set.Add(now)
		}
		dropPartners(set, now)
		utilization = min(pairRate*float64(set.Len())/uploadRate, 1)
		byteCount := int64(utilization * uploadRate * adaptationInterval.Seconds() / float64(set.Len()))
		for _, partner := range set.partners {
			set.Observe(now, partner, true, partner.receivedBytes+byteCount)
		}
		set.AdaptTarget(now, utilization)
	}
	return utilization
}

func newSetWithRate(uploadRate float64) *Set {
	parameters := festivalParameters
	parameters.UploadRate = uploadRate
	return NewSet(time.Unix(0, 0), parameters)
}

func TestPartnerCountFollowsThePairRate(t *testing.T) {
	const uploadRate, lossyPairRate = 12e6, 250e3
	set := newSetWithRate(uploadRate)
	if utilization := adaptToPairRate(set, lossyPairRate); utilization < busyUtilization || set.Len() > uploadRate/lossyPairRate+1 {
		t.Errorf("actual utilization %.2f with %d partners, expected a full uplink with about %v", utilization, set.Len(), uploadRate/lossyPairRate)
	}
	adaptToPairRate(set, uploadRate)
	if actual, expected := set.Len(), 2*set.parameters.PartnerTarget(); actual > expected {
		t.Errorf("actual %d partners after the loss has ended, expected at most %d", actual, expected)
	}
}

func TestPartnerCountIsBounded(t *testing.T) {
	for uploadRate, expected := range map[float64]int{100e6: maxPartnerCount, 100e3: 8} {
		set := newSetWithRate(uploadRate)
		adaptToPairRate(set, 5e3)
		for set.HasRoom() {
			set.Add(time.Time{})
		}
		if actual := set.Len(); actual != expected {
			t.Errorf("upload rate %v: actual limit of %d partners, expected %d", uploadRate, actual, expected)
		}
	}
}

func TestPartnersThatDeliverNothingDoNotRaiseTheTarget(t *testing.T) {
	set := newSetWithRate(12e6)
	for set.CountFreeSlots() > 0 {
		set.Add(set.lastTradable)
	}
	set.AdaptTarget(set.lastTradable, 0.1)
	if actual := set.CountFreeSlots(); actual != 0 {
		t.Errorf("actual %d free slots, expected 0", actual)
	}
}

// tradeForOneInterval gives each partner its share of the uplink, by pairRate, and returns the dropped ones.
func tradeForOneInterval(set *Set, pairRate func(*Partner) float64, noise float64) (dropped []*Partner, utilization float64) {
	now := set.lastTradable.Add(adaptationInterval)
	for _, partner := range set.partners {
		utilization += pairRate(partner) / set.parameters.UploadRate
	}
	for _, partner := range set.partners {
		set.Observe(now, partner, true, partner.receivedBytes+int64(pairRate(partner)/max(utilization, 1)*adaptationInterval.Seconds()))
	}
	set.AdaptTarget(now, min(utilization, 1)-noise)
	return dropPartners(set, now), min(utilization, 1)
}

func dropPartners(set *Set, now time.Time) []*Partner {
	dropped := slices.DeleteFunc(slices.Clone(set.partners), func(partner *Partner) bool { return !set.ShouldDrop(now, partner) })
	for _, partner := range dropped {
		set.Remove(partner)
	}
	return dropped
}

func TestSteadyPairRatesKeepThePartnerSet(t *testing.T) {
	const intervalCount = int(10 * time.Minute / adaptationInterval)
	for name, test := range map[string]struct {
		hasInbound bool
		dipShare   float64
	}{"outbound only": {}, "inbound": {hasInbound: true}, "inbound, fluctuating utilization": {true, 0.1}} {
		set, random := newSetWithRate(6.25e6), rand.New(rand.NewPCG(1, 2))
		droppedCount, meanUtilization := 0, 0.0
		for range intervalCount {
			for range set.CountDials(set.lastTradable, fewPieceCount) {
				set.Add(set.lastTradable)
			}
			if test.hasInbound && set.HasRoom() {
				set.Add(set.lastTradable)
			}
			noise := 0.0
			if random.Float64() < test.dipShare {
				noise = 0.15
			}
			dropped, utilization := tradeForOneInterval(set, func(*Partner) float64 { return 160e3 }, noise)
			droppedCount, meanUtilization = droppedCount+len(dropped), meanUtilization+utilization/float64(intervalCount)
		}
		// 39 partners fill the uplink.
		if droppedCount > 20 || meanUtilization < filledUtilization || set.Len() > 50 {
			t.Errorf("%s: actual %d dropped, %d kept and utilization %.3f; expected at most 20 and 50, and a full uplink", name, droppedCount, set.Len(), meanUtilization)
		}
	}
}

func TestLoweredTargetDropsTheSlowestPartners(t *testing.T) {
	set := newSetWithRate(6.25e6)
	set.setTarget(maxTarget)
	rates := map[*Partner]float64{}
	for _, rank := range rand.New(rand.NewPCG(1, 2)).Perm(maxTarget) {
		rates[set.Add(set.lastTradable)] = float64(1+rank) * 1e5
	}
	for range time.Minute / adaptationInterval {
		tradeForOneInterval(set, func(partner *Partner) float64 { return rates[partner] }, 0)
	}
	keptCount := 2 * set.parameters.PartnerTarget()
	for _, partner := range set.partners {
		if set.Len() != keptCount || rates[partner] <= float64(maxTarget-keptCount)*1e5 {
			t.Fatalf("actual %d partners, one at %v bytes per second; expected the %d fastest", set.Len(), rates[partner], keptCount)
		}
	}
}

func TestPickerCountsEveryPartner(t *testing.T) {
	set := newSetWithRate(100e6)
	set.setTarget(maxTarget)
	for set.HasRoomFor(true, 0) {
		set.Add(time.Time{})
	}
	if set.Len() > picker.MaxHolderCount {
		t.Errorf("actual %d partners, expected at most %d", set.Len(), picker.MaxHolderCount)
	}
}

func TestOnlyAShortJobKeepsSparePartners(t *testing.T) {
	for packSize, expected := range map[int64]int{1e8: 9, 1e9: 5} {
		set := NewSet(time.Time{}, Parameters{PackSize: packSize, PieceSize: 1 << 16, UploadRate: 1e6, BudgetRate: 1e7})
		if set.lowerTarget(time.Time{}); set.target != expected {
			t.Errorf("PackSize %d: actual target %d, expected %d", packSize, set.target, expected)
		}
		set.Add(time.Time{}).SetScarcePath(true)
		if set.lowerTarget(time.Time{}); set.target >= 9 {
			t.Errorf("PackSize %d: actual target %d with a scarce path, expected under 9", packSize, set.target)
		}
	}
}
