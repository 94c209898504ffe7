package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

type fixedMeter struct{ rate, utilization float64 }

func (m fixedMeter) Rate() float64        { return m.rate }
func (m fixedMeter) Utilization() float64 { return m.utilization }

func TestOnlyDenseInputOfASaturatedMemberIsReadInBursts(t *testing.T) {
	const datagramCount = 101
	for name, test := range map[string]struct {
		meter              fixedMeter
		spacing            time.Duration
		expectedBurstCount int
		expectedMaxDelay   time.Duration
	}{
		"saturated":    {fixedMeter{1e6, 1}, time.Millisecond, 11, maxReadInterval - time.Millisecond},
		"fast link":    {fixedMeter{maxCoalescedBytes * 500, 1}, time.Millisecond, 51, time.Millisecond},
		"sparse input": {fixedMeter{1e6, 1}, maxReadInterval, datagramCount, 0},
		"unsaturated":  {fixedMeter{1e6, 0.5}, time.Millisecond, datagramCount, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			coalescer := readCoalescer{uplink: test.meter}
			burstCount, maxDelay, arrivalTime := 0, time.Duration(0), time.Now()
			for range datagramCount {
				startTime := time.Now()
				arrivalTime = arrivalTime.Add(test.spacing)
				time.Sleep(time.Until(arrivalTime))
				coalescer.waitForBurst(startTime)
				if time.Now().After(startTime) {
					burstCount++
				}
				maxDelay = max(maxDelay, time.Since(arrivalTime))
			}
			if burstCount != test.expectedBurstCount || maxDelay != test.expectedMaxDelay {
				t.Errorf("%s: %d bursts with a delay of up to %v, expected %d and %v", name, burstCount, maxDelay, test.expectedBurstCount, test.expectedMaxDelay)
			}
		})
	}
}
