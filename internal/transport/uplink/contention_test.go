package uplink

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMemberYieldsToAnotherUploadUnlessTheDeadlineIsAtRisk(t *testing.T) {
	const rate, duration = 5 * megabit, 10 * time.Minute
	for name, test := range map[string]struct {
		linkScenario
		minShare, maxShare float64
	}{
		"at risk":             {linkScenario{requiredRate: rate / 3, otherQueue: time.Second}, 0.4, 0.6},
		"other first":         {linkScenario{requiredRate: rate / 3, otherQueue: time.Second, isOtherFirst: true}, 0.33, 0.65},
		"first, no risk":      {linkScenario{otherQueue: time.Second, isOtherFirst: true}, 0, 0.25},
		"far and late":        {linkScenario{requiredRate: 2 * rate, roundTrip: 600 * millisecond}, 0.98, 1.01},
		"short queue":         {linkScenario{requiredRate: rate / 3, otherQueue: 300 * millisecond}, 0.4, 0.6},
		"not at risk":         {linkScenario{requiredRate: rate / 50, otherQueue: time.Second}, 0, 0.25},
		"alone":               {linkScenario{requiredRate: rate}, 0.98, 1.01},
		"a tenth of the link": {linkScenario{requiredRate: rate, laterRate: rate / 10}, 0.98, 1.01},
		"slower link":         {linkScenario{requiredRate: rate, laterRate: rate / 4}, 0.98, 1.01},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test.rate, test.duration, test.maxQueue = rate, duration, 2*time.Second
				link := simulateLink(test.linkScenario)
				share, delay := 2*link.busy.Seconds()/duration.Seconds(), link.delays[len(link.delays)*95/100]
				t.Logf("%s: share %.2f, delay p95 %v, last contended at %v", name, share, delay.Round(millisecond), link.lastContendedTime)
				if share < test.minShare || share > test.maxShare {
					t.Errorf("expected a share from %v to %v", test.minShare, test.maxShare)
				}
				if test.otherQueue > 0 && !test.isOtherFirst && link.lastContendedTime < duration*9/10 {
					t.Error("expected IsContended to report the other upload")
				}
				// A link that has just become slower resembles another upload.
				if maxDelay := max(100*millisecond, 3*computeDuration(blockBytes, test.laterRate)); test.otherQueue == 0 && (delay > maxDelay || link.lastContendedTime > duration/2) {
					t.Errorf("expected a delay of at most %v, and no contention in the second half", maxDelay)
				}
			})
		})
	}
}
