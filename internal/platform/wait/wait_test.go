package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithDurationOrContext(t *testing.T) {
	const timeout = time.Minute
	for _, duration := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			if actual, expected := Sleep(ctx, duration), duration < timeout; actual != expected {
				t.Errorf("Sleep(%v): actual %t, expected %t", duration, actual, expected)
			}
			if actual, expected := time.Since(start), min(duration, timeout); actual != expected {
				t.Errorf("Sleep(%v) took %v, expected %v", duration, actual, expected)
			}
		})
	}
}

func TestSignalCoalescesNotifications(t *testing.T) {
	signal := NewSignal()
	signal.Notify()
	signal.Notify()
	if actual := len(signal); actual != 1 {
		t.Errorf("pending notifications: actual %d, expected 1", actual)
	}
}

func TestBroadcastWakesOnlyEarlierWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var broadcast Broadcast
		broadcast.Notify()
		first, second := broadcast.Changed(), broadcast.Changed()
		broadcast.Notify()
		<-first
		<-second
		select {
		case <-broadcast.Changed():
			t.Error("a channel obtained after Notify is closed, expected open")
		default:
		}
	})
}
