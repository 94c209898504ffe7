package uplink

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// With equal priorities, 16 connections to an origin would take four fifths of the uplink from four partners.
func TestSpareWritesTakeOnlyWhatSwapsLeave(t *testing.T) {
	const spareFlowCount, duration = 16, 20 * time.Second
	for _, test := range []struct {
		packFlowCount                                  int
		minSpareShare, maxSpareShare, expectedUtilized float64
	}{{4, 0.02, 0.1, 1}, {0, 1, 1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			pacer, cancel := NewPacer(), make(chan struct{})
			pacer.SetLimit(20 * megabit)
			var spareCount, totalCount atomic.Int64
			var flows sync.WaitGroup
			for index := range spareFlowCount + test.packFlowCount {
				flow, priority := pacer.NewFlow(false), Spare
				if index >= spareFlowCount {
					priority = Pack
				}
				flows.Go(func() {
					for _, ok := flow.Wait(blockBytes, priority, cancel); ok; _, ok = flow.Wait(blockBytes, priority, cancel) {
						if totalCount.Add(1); priority == Spare {
							spareCount.Add(1)
						}
					}
				})
			}
			time.Sleep(duration)
			utilization := pacer.Utilization()
			close(cancel)
			flows.Wait()
			share := float64(spareCount.Load()) / float64(totalCount.Load())
			if share < test.minSpareShare || share > test.maxSpareShare || utilization != test.expectedUtilized {
				t.Errorf("%+v: Spare writes took %.3f of the uplink, and Utilization is %.3f", test, share, utilization)
			}
		})
	}
}
