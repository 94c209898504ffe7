package uplink

import (
	"testing"
	"testing/synctest"
	"time"
)

// measureWait returns how long wait blocks if feedback arrives at feedbackTime.
func measureWait(t *testing.T, feedbackTime time.Duration, wait func(*Pacer)) (duration time.Duration) {
	synctest.Test(t, func(*testing.T) {
		pacer := NewPacer()
		defer time.AfterFunc(feedbackTime, func() { pacer.NewFlow(true).ReadFeedback(new([FeedbackBytes]byte)) }).Stop()
		wait(pacer)
		duration = pacer.readClock()
	})
	return duration
}

func TestWaitsEndWithAnotherWakeUpOrAtTheirDeadline(t *testing.T) {
	const queueExcess = 10 * time.Millisecond
	for name, test := range map[string]struct {
		wait             func(*Pacer)
		earliest, latest time.Duration
	}{
		"sleep": {func(p *Pacer) { p.Sleep(TickInterval, nil) }, 2*TickInterval - tickAdvance, 2 * TickInterval},
		"write": {func(p *Pacer) {
			p.model.emptyAt = minTargetDelay + queueExcess
			p.NewFlow(false).Wait(blockBytes, Pack, nil)
		}, queueExcess, queueExcess + admissionSlack},
	} {
		for feedbackTime, expected := range map[time.Duration]time.Duration{test.earliest - 1: test.latest, test.earliest: test.earliest, time.Hour: test.latest} {
			if actual := measureWait(t, feedbackTime, test.wait); actual != expected {
				t.Errorf("%s with feedback at %v: actual %v, expected %v", name, feedbackTime, actual, expected)
			}
		}
	}
}

func TestAnEarlyTickDoesNotRepeat(t *testing.T) {
	actual := measureWait(t, TickInterval/2, func(p *Pacer) {
		p.Sleep(0, nil)
		p.Sleep(0, nil)
	})
	if actual != 2*TickInterval {
		t.Errorf("two sleeps took %v, expected %v", actual, 2*TickInterval)
	}
}
