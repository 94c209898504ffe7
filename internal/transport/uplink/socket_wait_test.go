package uplink

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSocketWaitChangesNeitherTheDelayNorItsBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer()
		flow, partner := pacer.NewFlow(true), NewPacer().NewFlow(true)
		// Times are in milliseconds. The third write's MarkTransmitted is 30 ms late.
		for _, write := range []struct{ reportedWait, remainingDelay int }{{0, 50}, {200, 50}, {230, 20}, {0, 50}} {
			var feedback [FeedbackBytes]byte
			flow.WriteFeedback(&feedback, flow.Charge(blockBytes))
			time.Sleep(time.Duration(write.reportedWait) * millisecond)
			flow.MarkTransmitted(blockBytes)
			time.Sleep(time.Duration(write.remainingDelay) * millisecond)
			partner.ReadFeedback(&feedback)
			partner.WriteFeedback(&feedback, SendRecord{})
			flow.ReadFeedback(&feedback)
		}
		if actual := pacer.model.samples; len(actual) != 4 || slices.ContainsFunc(actual, func(s sample) bool { return s.delay != 0 }) {
			t.Errorf("actual samples %+v, expected 4 without queueing delay", actual)
		}
	})
}

func TestDiscardedSampleDoesNotReachTheModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer()
		flow, partner := pacer.NewFlow(true), NewPacer().NewFlow(true)
		for _, waitsInSocket := range []bool{false, true, false} {
			var feedback [FeedbackBytes]byte
			flow.WriteFeedback(&feedback, flow.Charge(blockBytes))
			if waitsInSocket {
				flow.DiscardSample()
				time.Sleep(time.Second)
			}
			partner.ReadFeedback(&feedback)
			partner.WriteFeedback(&feedback, SendRecord{})
			flow.ReadFeedback(&feedback)
		}
		if actual := pacer.model.samples; len(actual) != 2 || actual[1].delay != 0 {
			t.Errorf("actual samples %+v, expected 2 without queueing delay", actual)
		}
	})
}
