package uplink

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"
)

// The pauses take 30% of the time. Single runs differ by some hundredths, so the test takes the mean of several.
func TestBusyCPUsDoNotLowerTheCapacity(t *testing.T) {
	const runCount, duration = 6, 16 * time.Second
	for slowStart, minUtilization := range map[time.Duration]float64{0: 0.68, 2 * time.Second: 0.56} {
		var utilization float64
		for index := range runCount {
			synctest.Test(t, func(*testing.T) {
				link := simulateLink(linkScenario{
					rate: float64(50+index) * megabit, pause: 100 * millisecond, noise: 20 * millisecond, slowStart: slowStart, duration: duration,
				})
				utilization += 2 * link.busy.Seconds() / duration.Seconds() / runCount
			})
		}
		if t.Logf("slowStart %v: utilization %.3f", slowStart, utilization); utilization < minUtilization {
			t.Errorf("expected a utilization of at least %v", minUtilization)
		}
	}
}

func TestQueueStaysShortOnUnusualLinks(t *testing.T) {
	for name, test := range map[string]struct {
		linkScenario
		minUtilization float64
		maxDelay       time.Duration // at the 95th percentile
	}{
		"sudden fall":           {linkScenario{rate: 20.6 * megabit, laterRate: 5 * megabit, duration: 16 * time.Second}, 0.9, 150 * millisecond},
		"idle token bucket":     {linkScenario{rate: 5 * megabit, burst: 100 * millisecond, interval: 150 * millisecond, duration: time.Minute}, 0.98, 100 * millisecond},
		"block longer than 1 s": {linkScenario{rate: megabit / 10, duration: 20 * time.Minute}, 0.98, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := simulateLink(test.linkScenario)
				utilization, delay := 2*link.busy.Seconds()/test.duration.Seconds(), link.delays[len(link.delays)*95/100]
				rateRatio := link.pacer.Rate() / cmp.Or(link.laterRate, link.rate)
				t.Logf("%s: utilization %.3f, delay p95 %v, measured rate %.2f of the capacity", name, utilization, delay.Round(millisecond), rateRatio)
				if utilization < test.minUtilization || delay > test.maxDelay || rateRatio < 0.8 || rateRatio > 1.2 {
					t.Errorf("expected a utilization of at least %v, a delay of at most %v and Rate within 20%%", test.minUtilization, test.maxDelay)
				}
			})
		})
	}
}

// The outcome depends on when partners are replaced, so several rates are tried.
func TestOwnQueueOnASlowerLinkDoesNotLastAsAnotherUpload(t *testing.T) {
	const laterRate, duration = megabit / 2, 10 * time.Minute
	for _, rate := range []float64{5.1 * megabit, 5.15 * megabit, 5.3 * megabit, 5.6 * megabit} {
		synctest.Test(t, func(t *testing.T) {
			link := simulateLink(linkScenario{rate: rate, laterRate: laterRate, requiredRate: 5 * megabit, duration: duration, maxQueue: 2 * time.Second})
			delay, maxDelay := link.delays[len(link.delays)*95/100], 3*computeDuration(blockBytes, laterRate)
			if delay > maxDelay || link.lastContendedTime > duration/2 {
				t.Errorf("rate %v: delay p95 %v and contention until %v, expected at most %v and %v", rate, delay, link.lastContendedTime, maxDelay, duration/2)
			}
		})
	}
}

func TestRoundTripIsKnownInItsFirstWindow(t *testing.T) {
	var filter roundTripFilter
	filter.addSample(time.Second, sample{sent: 300 * millisecond})
	if actual, expected := filter.getRoundTrip(), 700*millisecond; actual != expected {
		t.Errorf("getRoundTrip() = %v, expected %v", actual, expected)
	}
}

func TestShaperBurstsBetweenIdlePeriodsDoNotRaiseTheCapacity(t *testing.T) {
	model := queueModel{capacity: 5 * megabit}
	early, idle := sample{SendRecord: SendRecord{departure: minTargetDelay}}, sample{}
	for range 10 {
		for _, measured := range []sample{early, early, idle, idle} {
			if growth := model.updateGrowth(measured, measured, minPeriodDuration); growth != 1 {
				t.Fatalf("growth = %v, expected 1", growth)
			}
		}
	}
}
