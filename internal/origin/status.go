package origin

import (
	"sync/atomic"

	"pollen/internal/origin/liveseed"
	"pollen/internal/origin/superseed"
)

// Status is a snapshot for the operator. Byte counts run from the start of the process.
type Status struct {
	// Rate is this origin's budget in bytes per second.
	Rate int64
	// WireBytes is everything charged to the budget.
	WireBytes int64
	// GrantedBytes is the pack's payload by the reason for which it was sent.
	GrantedBytes [superseed.GrantReasonCount]int64
	// HandshakeCount is the number of connections accepted.
	HandshakeCount int64
	// SessionCount is the number of members connected for the pack.
	SessionCount int
	// UnassignedCount is the number of pieces of the first copy still to be sent.
	UnassignedCount int
	// SourceError names the source files that no longer match the manifest. It is
	// empty once they have been read correctly.
	SourceError string
	// Live counts the viewers and the pieces of the live stream.
	Live liveseed.Totals
}

// counters outlive the versions of a pack.
type counters struct {
	handshakeCount atomic.Int64
	grantedBytes   [superseed.GrantReasonCount]atomic.Int64
}

// Status returns a snapshot.
func (o *Origin) Status() Status {
	status := Status{
		Rate: o.computeRate(o.config.Directory.Catalog()), WireBytes: o.limiter.SpentBytes(),
		HandshakeCount: o.counters.handshakeCount.Load(), Live: o.live.Totals(),
	}
	for reason := range status.GrantedBytes {
		status.GrantedBytes[reason] = o.counters.grantedBytes[reason].Load()
	}
	if d := o.distribution.Load(); d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		status.SessionCount, status.UnassignedCount = len(d.sessions), d.superSeeder.UnassignedCount()
		for _, err := range d.readErrors {
			status.SourceError = max(status.SourceError, err.Error())
		}
		if d.scanError != nil {
			status.SourceError = d.scanError.Error()
		}
	}
	return status
}
