package partners

import (
	"testing"
	"time"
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
		for set.ShouldDrop(now, set.partners[0]) {
			set.Remove(set.partners[0])
		}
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
	for uploadRate, expected := range map[float64]int{100e6: maxPartnerCount, 100e3: 16} {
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
