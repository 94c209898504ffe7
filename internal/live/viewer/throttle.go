package viewer

import (
	"time"

	"golang.org/x/time/rate"
)

// packBurst is the number of blocks that may exceed the pack's rate limit.
const packBurst = 4

// AdmitPackBlock blocks until the stream leaves room on the uplink for one block of the
// pack, or until cancel is closed. It returns at once while nobody watches or tests the uplink.
func (v *Viewer) AdmitPackBlock(cancel <-chan struct{}) {
	if v.isTestingUplink.Load() {
		waitForToken(v.testLimiter, cancel)
	}
	v.mutex.Lock()
	current := v.session
	v.mutex.Unlock()
	if current == nil {
		return
	}
	waitForToken(current.packLimiter, cancel)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current.packThrottle.CountBlock()
}

func waitForToken(limiter *rate.Limiter, cancel <-chan struct{}) {
	if delay := limiter.Reserve().Delay(); delay > 0 {
		select {
		case <-time.After(delay):
		case <-cancel:
		}
	}
}
