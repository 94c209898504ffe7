package viewer

import "time"

// packBurst is the number of blocks that may exceed the pack's rate limit.
const packBurst = 4

// AdmitPackBlock blocks until the stream leaves room on the uplink for one block of the
// pack, or until cancel is closed. It returns at once while nobody watches.
func (v *Viewer) AdmitPackBlock(cancel <-chan struct{}) {
	v.mutex.Lock()
	current := v.session
	v.mutex.Unlock()
	if current == nil {
		return
	}
	delay := current.packLimiter.Reserve().Delay()
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-cancel:
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current.packThrottle.CountBlock()
}
