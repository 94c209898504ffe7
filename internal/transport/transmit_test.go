package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/sendqueue"
	"pollen/internal/transport/uplink"
)

// congestedSocket has a full window until openTime.
type congestedSocket struct {
	host.TCPSocket
	roundTrip time.Duration
	openTime  time.Time
	pollCount int
}

func (s *congestedSocket) ReadWindow() sendqueue.Window {
	s.pollCount++
	window := sendqueue.Window{Size: 30_000, RoundTrip: s.roundTrip}
	if !time.Now().Before(s.openTime) {
		window.FreeBytes = window.Size
	}
	return window
}

func TestWaitForWindowEndsSoonAfterItOpensAndPollsRarely(t *testing.T) {
	const distant, cancelTime = 2 * uplink.TickInterval, time.Minute
	for name, test := range map[string]struct {
		roundTrip, fullDuration, expectedWait time.Duration
		maxPollCount                          int
	}{
		"open":    {distant, 0, 0, 1},
		"full":    {distant, 5*uplink.TickInterval - 1, 5 * uplink.TickInterval, 6},
		"near":    {time.Millisecond, time.Hour, 0, 1},
		"stalled": {distant, time.Hour, cancelTime, 200},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), cancelTime)
			defer cancel()
			start := time.Now()
			socket := &congestedSocket{roundTrip: test.roundTrip, openTime: start.Add(test.fullDuration)}
			(&tcpStream{socket: socket}).waitForWindow(uplink.NewPacer(), ctx.Done())
			if actual := time.Since(start); actual != test.expectedWait || socket.pollCount > test.maxPollCount {
				t.Errorf("%s: waited %v with %d polls, expected %v with at most %d", name, actual, socket.pollCount, test.expectedWait, test.maxPollCount)
			}
		})
	}
}

func TestEstimateOfAFullWindowIsBelowSlowStart(t *testing.T) {
	window := sendqueue.Window{Size: 15_000, FreeBytes: 15_000, RoundTrip: 100 * time.Millisecond}
	// Slow start has sent 15, 45, 105 and 225 kB after zero to three round trips.
	for byteCount, expected := range map[int]int64{100: 0, 15_000: 0, 40_000: 75, 70_000: 150, 110_000: 225} {
		if actual := estimateFullDuration(window, byteCount); actual.Milliseconds() != expected {
			t.Errorf("%d bytes: actual %v, expected %d ms", byteCount, actual, expected)
		}
	}
}
