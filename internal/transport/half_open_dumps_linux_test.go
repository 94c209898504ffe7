package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestSocketsAreListedOnlyAfterARepeatedSegmentOrACookie(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	for name, test := range map[string]struct {
		later         synCounters
		expectedCount int
	}{
		"unchanged":      {synCounters{isKnown: true}, 0},
		"retransmission": {synCounters{retransmissionCount: 1, isKnown: true}, 1},
		"cookie":         {synCounters{cookieCount: 1, isKnown: true}, 1},
		"unreadable":     {synCounters{}, 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*halfOpenInterval+time.Millisecond)
			defer cancel()
			counters, listCount := synCounters{isKnown: true}, 0
			readCounters := func() (current synCounters) {
				current, counters = counters, test.later
				return current
			}
			chargeListedRequests(ctx, listener, nil, readCounters, func(netip.AddrPort) []diagMessage { listCount++; return nil })
			if listCount != test.expectedCount {
				t.Errorf("%s: actual %d lists in 10 intervals, expected %d", name, listCount, test.expectedCount)
			}
		})
	}
}
