package viewer

import (
	"context"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/wait"
)

// syncRetryInterval is the time after which a failed sync of the spool is repeated.
const syncRetryInterval = 250 * time.Millisecond

// runSyncer makes the stored pieces durable, until ctx is cancelled. All that arrive during one
// sync share the next.
func (s *session) runSyncer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.pieceStored:
		}
		for s.syncArrivals() != nil && wait.Sleep(ctx, syncRetryInterval) {
		}
	}
}

// syncArrivals passes the stored pieces to the next round, which counts them as held, once they
// would survive a loss of power.
func (s *session) syncArrivals() error {
	v := s.viewer
	v.mutex.Lock()
	arrivals := s.unsyncedArrivals
	s.unsyncedArrivals = nil
	v.mutex.Unlock()
	if len(arrivals) == 0 {
		return nil
	}
	err := v.spool.Sync()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err != nil {
		v.config.Logger.Debug("could not sync the live pieces", "error", err)
		v.hasSpoolFailed.Store(true)
		isExpired := func(arrival live.Holding) bool { return arrival.Header.Sequence < s.trading.oldestSequence }
		s.unsyncedArrivals = append(slices.DeleteFunc(arrivals, isExpired), s.unsyncedArrivals...)
		return err
	}
	s.arrivals = append(s.arrivals, arrivals...)
	v.config.Engine.Wake()
	return nil
}
