package originclient

import (
	"testing"
	"time"
)

func TestUploadTakesAsManyConnectionsAsRaiseItsRate(t *testing.T) {
	for name, test := range map[string]struct {
		linkRate, connectionRate float64
		isInterrupted            bool
		expectedCount            int
		expectedRate             float64
	}{
		"slow link":      {linkRate: 50e3, connectionRate: 800e3, expectedCount: 1, expectedRate: 50e3},
		"no loss":        {linkRate: 5e6, connectionRate: 100e6, expectedCount: 2, expectedRate: 5e6},
		"loss":           {linkRate: 3e6, connectionRate: 800e3, expectedCount: 8, expectedRate: 3e6},
		"very fast link": {linkRate: 100e6, connectionRate: 800e3, expectedCount: 16, expectedRate: 16 * 800e3},
		"short bursts":   {linkRate: 3e6, connectionRate: 800e3, isInterrupted: true, expectedCount: 1},
	} {
		gauge, now, sentBytes, actualRate, emptyCount := newUploadGauge(), time.Unix(1e9, 0), int64(0), 0.0, 0
		for range 120 {
			actualRate = max(actualRate, gauge.addSample(now, sentBytes, emptyCount))
			now, sentBytes = now.Add(time.Second/2), sentBytes+int64(min(test.linkRate, float64(gauge.connectionCount)*test.connectionRate)/2)
			if test.isInterrupted {
				emptyCount++
			}
		}
		if gauge.connectionCount != test.expectedCount || actualRate != test.expectedRate || gauge.isSettled == test.isInterrupted {
			t.Errorf("%s: actual %d connections and %.0f bytes per second, settled: %t; expected %d and %.0f",
				name, gauge.connectionCount, actualRate, gauge.isSettled, test.expectedCount, test.expectedRate)
		}
	}
}
