package uplink

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestNothingIsThrottledWithoutAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer()
		pacer.SetEstimate(1000)
		flow := pacer.NewFlow(true)
		for range 10_000 {
			flow.Wait(blockBytes, Pack, nil)
		}
		if elapsed := pacer.readClock(); elapsed != 0 || pacer.Rate() != 1000 {
			t.Errorf("waited %v with Rate %v, expected no wait and the estimate", elapsed, pacer.Rate())
		}
	})
}

func TestEstimateThatIsReachedWithoutAQueueGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sendRate = 100 * blockBytes
		pacer := NewPacer()
		pacer.SetEstimate(sendRate)
		flow, partner := pacer.NewFlow(true), NewPacer().NewFlow(true)
		var feedback [FeedbackBytes]byte
		for range 1000 {
			flow.WriteFeedback(&feedback, flow.Charge(blockBytes))
			partner.ReadFeedback(&feedback)
			partner.WriteFeedback(&feedback, partner.Charge(FeedbackBytes))
			flow.ReadFeedback(&feedback)
			time.Sleep(time.Second * blockBytes / sendRate)
		}
		if actual, expected := pacer.Rate(), sendRate*estimateGrowth; actual != expected {
			t.Errorf("Rate() = %v, expected %v", actual, expected)
		}
	})
}

func TestLimitCoversAllTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer()
		pacer.SetLimit(megabit)
		flow, wireBytes := pacer.NewFlow(false), 0
		for pacer.readClock() < time.Minute {
			flow.Wait(blockBytes, Pack, nil)
			flow.Charge(500)
			flow.ChargeReceived(blockBytes)
			wireBytes += blockBytes + 500 + (12+1+6)*66 // data segments, a control segment and acknowledgements
		}
		if share := float64(wireBytes) / (60 * megabit); share > 1 || share < 0.97 {
			t.Errorf("sent %.3f of the limit, expected 0.97 to 1", share)
		}
		if actual := pacer.Utilization(); actual < 0.95 {
			t.Errorf("Utilization() = %v, expected about 1", actual)
		}
	})
}

func TestWaitersGoByPriorityAndCanCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer()
		pacer.SetLimit(1000)
		cancelled := make(chan struct{})
		close(cancelled)
		if _, ok := pacer.NewFlow(false).Wait(blockBytes, Control, cancelled); ok {
			t.Error("a cancelled Wait was admitted beyond the limit")
		}
		admitted := make(chan Priority)
		for _, priority := range []Priority{Pack, Live, Pack, Control} {
			go func() {
				pacer.NewFlow(false).Wait(blockBytes, priority, nil)
				admitted <- priority
			}()
			synctest.Wait()
		}
		actual, expected := []Priority{<-admitted, <-admitted, <-admitted, <-admitted}, []Priority{Control, Live, Pack, Pack}
		if !slices.Equal(actual, expected) {
			t.Errorf("order = %v, expected %v", actual, expected)
		}
	})
}

func TestBaseDelayWrapsAndExpires(t *testing.T) {
	var base baseDelay
	base.subtractFrom(0, math.MaxUint32-999)
	if actual := base.subtractFrom(time.Second, 4000); actual != 5*millisecond {
		t.Errorf("delay across the wrap = %v, expected 5ms", actual)
	}
	base.subtractFrom(baseDelayWindow, 4000)
	if actual := base.subtractFrom(2*baseDelayWindow, 4000); actual != 0 {
		t.Errorf("delay after a lasting change of path = %v, expected 0", actual)
	}
}

func TestPartnerIsFasterByItsCurrentCapacity(t *testing.T) {
	pacer := NewPacer()
	pacer.model.confirmedRate = 10 * megabit
	flow, partner := pacer.NewFlow(true), NewPacer().NewFlow(true)
	partner.pacer.SetEstimate(megabit)
	for _, test := range []struct {
		capacity, limit float64
		expected        bool
	}{{0, 0, true}, {14 * megabit, 0, false}, {16 * megabit, 0, true}, {0, megabit, false}, {1e12, 0, true}} {
		partner.pacer.model.confirmedRate, partner.pacer.limit = test.capacity, test.limit
		var feedback [FeedbackBytes]byte
		partner.WriteFeedback(&feedback, SendRecord{})
		flow.ReadFeedback(&feedback)
		if actual := flow.IsPartnerFaster(); actual != test.expected {
			t.Errorf("%+v: actual %t", test, actual)
		}
	}
}
