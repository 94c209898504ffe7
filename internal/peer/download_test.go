package peer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/wait"
)

func TestShutdownShortensADrainThatHasBegun(t *testing.T) {
	for shutdownDelay, expected := range map[time.Duration]time.Duration{
		0: shutdownDrainTimeout, time.Minute: time.Minute + shutdownDrainTimeout, time.Hour: finalDrainTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			shutdown, cancelShutdown := context.WithTimeout(t.Context(), shutdownDelay)
			defer cancelShutdown()
			drainContext, cancel := newDrainContext(shutdown.Done(), finalDrainTimeout)
			defer cancel()
			<-drainContext.Done()
			if actual := time.Since(start); actual != expected {
				t.Errorf("shutdown after %v: the drain took %v, expected %v", shutdownDelay, actual, expected)
			}
		})
	}
}

func TestDeferredPacksReturnAtTheSameTimeOnEveryMember(t *testing.T) {
	start := time.Date(2027, 5, 6, 9, 0, 0, 0, time.UTC)
	for offset := time.Duration(0); offset < 5*time.Minute; offset += 7 * time.Second {
		now := start.Add(offset)
		if delay := computeDeferral(now); delay <= 0 || delay > deferralTime || now.Add(delay).Sub(start)%deferralTime != 0 {
			t.Errorf("at %s: actual deferral %s, expected one until the next multiple of %s", now, delay, deferralTime)
		}
	}
}

func TestAnswerOfAnOriginEndsOnlyTheDeferralOfAnOutage(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := &Peer{packsChanged: wait.NewSignal(), statusChanged: wait.NewSignal()}
			earlier, later := &memberPack{peer: p, changed: wait.NewSignal()}, &memberPack{peer: p, changed: wait.NewSignal()}
			p.packs, earlier.openStatus.NeedsPieces, later.openStatus.NeedsPieces = []*memberPack{earlier, later}, true, true
			earlier.deferTurn(isOutage)
			if p.selectCurrentPack(); earlier.isCurrent {
				t.Error("the deferred pack is current")
			}
			p.endOutageDeferrals()
			if p.selectCurrentPack(); earlier.isCurrent != isOutage {
				t.Errorf("the earlier pack is current after the answer: actual %t, expected %t", earlier.isCurrent, isOutage)
			}
		})
	}
}
