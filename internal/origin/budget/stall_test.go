package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

// stalledSocket holds queuedBytes that its receiver never takes.
type stalledSocket struct {
	*modelSocket
	queuedBytes int
}

func (s stalledSocket) ReadCounters(int) SocketCounters {
	return SocketCounters{QueuedBytes: s.queuedBytes}
}

func TestLinkBetweenServersOutlastsAShortStallUnlessItBlocksOthers(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		priority        Priority
		slackShare      float64
		expectedTimeout time.Duration
	}{
		{Control, 0.6, congestedStallTimeout},
		{ServerLink, 0.6, stallTimeout},
		{ServerLink, 0.95, congestedLinkStallTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, start := startLimiter(t, 1e6), time.Now()
			conn := limiter.WrapTCP(stalledSocket{&modelSocket{kernel: &modelKernel{}}, int(test.slackShare * float64(limiter.Limits().Slack))}).(*meteredConn)
			SetPriority(conn, test.priority)
			limiter.recordActivity(conn)
			<-conn.closed
			if actual := time.Since(start).Truncate(time.Second); actual != test.expectedTimeout {
				t.Errorf("%+v: the socket was reset after %v", test, actual)
			}
		})
	}
}

func TestReserveRateCoversAResetOfEveryConnection(t *testing.T) {
	t.Parallel()
	const rate, windowSeconds = 1e6, 10
	for connCount, isReserved := range map[int]bool{100: false, 4000: true} {
		limiter := NewLimiter(rate, nil)
		for range connCount {
			limiter.WrapTCP(&modelSocket{kernel: &modelKernel{}})
		}
		reserveRate := limiter.ComputeConnectionReserveRate(rate, 1)
		fullestBytes := (refillShare*(rate-reserveRate)+burstShare*rate)*windowSeconds + float64(connCount*ipv6HeaderBytes)
		if fullestBytes > rate*windowSeconds || (reserveRate > 0) != isReserved {
			t.Errorf("%d connections: a reserve of %.0f B/s leaves a window of %.0f bytes, expected at most %.0f", connCount, reserveRate, fullestBytes, rate*windowSeconds)
		}
	}
}
