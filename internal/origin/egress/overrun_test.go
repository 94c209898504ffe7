package egress

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/wait"
	"pollen/internal/transport"
)

// The kernel's bytes need no reservation, so they go on while Run waits for a sync.
func TestServerStopsAtTheTotalWhileItsDiskIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		index                    int
		earlierBytes, laterBytes int
		expected                 error
	}{
		"spent before the sync": {0, testLimit, 0, ErrSpent},
		"spent during the sync": {0, 0, testLimit, ErrSpent},
		"nearly spent":          {0, 0, testLimit * 9 / 10, nil},
		"far beyond a lease":    {1, 0, testLimit / 2, ErrNoLease},
		"just beyond a lease":   {1, 0, testLimit / 10, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			servers := f.startServers()
			f.checkError(f.exchangeLease(servers[0], servers[1]))
			server, synced := servers[test.index], make(chan struct{})
			server.recordLeaseOutcome(nil)
			defer wait.StartTask(t.Context(), server.announceOverruns)()
			defer close(synced)
			server.fileSystem.(*disktest.FS).BeforeSync = func() { <-synced }
			changed, isChanged := server.Changed(), false
			server.config.Limiter.ChargeBytes(test.earlierBytes)
			go server.reserveLocked()
			synctest.Wait()
			server.config.Limiter.ChargeBytes(test.laterBytes)
			select {
			case <-changed:
				isChanged = true
			case <-time.After(time.Millisecond):
			}
			if actual := server.Status().StopCause; !errors.Is(actual, test.expected) || isChanged != (test.expected != nil) {
				t.Errorf("%s: actual cause %v, announced: %v, expected %v", name, actual, isChanged, test.expected)
			}
		})
	}
}

func TestTotalCoversTheAcknowledgementsOfInvitedInput(t *testing.T) {
	const acknowledgementBytes = 100_000
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.startServers()[0]
		first.reserveLocked()
		var invited []transport.PacedConn
		for range testLimit / acknowledgementBytes {
			if conn := first.config.Limiter.WrapTCP(idleSocket{}).(transport.PacedConn); conn.ReserveAcknowledgements(acknowledgementBytes) {
				invited = append(invited, conn)
			}
		}
		for range 200 {
			f.sendDatagrams(first, 30)
		}
		if actual := f.sentBytes + int64(len(invited))*acknowledgementBytes; actual > testLimit || f.sentBytes < 0.45*testLimit || first.Status().StopCause != nil {
			t.Errorf("actual %d bytes of writes and %d with the input, cause %v, expected 45%%, at most all of %d, and no stop", f.sentBytes, actual, first.Status().StopCause, testLimit)
		}
		for _, conn := range invited {
			conn.ReserveAcknowledgements(0)
		}
		for range 200 {
			f.sendDatagrams(first, 30)
		}
		if f.sentBytes < 0.95*testLimit {
			t.Errorf("actual %d bytes once no input is expected, expected 95%% of %d", f.sentBytes, testLimit)
		}
	})
}
