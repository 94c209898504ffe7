package origin

import (
	"cmp"
	"slices"
	"sync/atomic"

	"pollen/internal/origin/liveseed"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/wire"
)

// Status is a snapshot for the operator. Byte counts run from the start of the process.
type Status struct {
	// Rate is this origin's budget in bytes per second.
	Rate int64
	// WireBytes is everything charged to the budget.
	WireBytes int64
	// GrantedBytes is the pack's payload by the reason for which it was sent.
	GrantedBytes [superseed.GrantReasonCount]int64
	// AssistBytes is the payload of deadline assist, also that of earlier processes, and AssistLimit this origin's limit of it.
	AssistBytes, AssistLimit int64
	// HandshakeCount is the number of connections accepted.
	HandshakeCount int64
	// SessionCount is the number of members connected for the pack.
	SessionCount int
	// UnassignedCount is the number of pieces of the first copy still to be sent.
	UnassignedCount int
	// UnassignedBytes is their size in each pack.
	UnassignedBytes map[wire.ContentID]int64
	// SourceError names the source files that no longer match the manifest. It is
	// empty once they have been read correctly.
	SourceError string
	// BlockedContents has the packs whose first copy cannot end until then.
	BlockedContents []wire.ContentID
	// CopyingContents has those whose first copy waits for files from a bucket.
	CopyingContents []wire.ContentID
	// LargeSwarms has the packs for which superseed.Seeder.HasLargeSwarm holds.
	LargeSwarms []wire.ContentID
	// Live counts the viewers and the pieces of the live stream.
	Live liveseed.Totals
}

// counters outlive the versions of a pack.
type counters struct {
	// Earlier processes have spent loggedAssistBytes by the delivery logs, and reportedAssistBytes
	// by the other origins. newAssistBytes is this process's.
	loggedAssistBytes, reportedAssistBytes, newAssistBytes atomic.Int64

	// matchedEgressBytes is what this process's matched rescue has cost on the wire.
	matchedEgressBytes atomic.Int64

	handshakeCount atomic.Int64
	grantedBytes   [superseed.GrantReasonCount]atomic.Int64
}

// sumAssistBytes returns what counts against the operator's limit, for all packs and earlier processes.
func (c *counters) sumAssistBytes() int64 {
	return max(c.loggedAssistBytes.Load(), c.reportedAssistBytes.Load()) + c.newAssistBytes.Load()
}

// RaiseAssistCount takes the Status.AssistBytes that other origins have recorded for this origin's address.
// A byteCount above the current one was spent with a state that has been lost.
func (o *Origin) RaiseAssistCount(byteCount int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if byteCount > o.counters.sumAssistBytes() {
		o.counters.reportedAssistBytes.Store(byteCount)
	}
}

// SetOtherLargeSwarms takes the Status.LargeSwarms of all other origins.
func (o *Origin) SetOtherLargeSwarms(contents []wire.ContentID) {
	for _, d := range o.listDistributions() {
		d.mutex.Lock()
		d.superSeeder.SetSwarmLargeElsewhere(slices.Contains(contents, d.content))
		d.mutex.Unlock()
	}
}

// Status returns a snapshot.
func (o *Origin) Status() Status {
	status := Status{
		Rate: o.computeRate(o.config.Directory.Catalog()), WireBytes: o.limiter.SpentBytes(), AssistBytes: o.counters.sumAssistBytes(),
		HandshakeCount: o.counters.handshakeCount.Load(), Live: o.live.Totals(), UnassignedBytes: map[wire.ContentID]int64{},
	}
	status.AssistLimit = o.computeAssistLimit(o.config.Directory.Catalog())
	for reason := range status.GrantedBytes {
		status.GrantedBytes[reason] = o.counters.grantedBytes[reason].Load()
	}
	for _, d := range o.listDistributions() {
		d.addStatus(&status)
	}
	return status
}

func (d *distribution) addStatus(status *Status) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	unassignedCount := d.superSeeder.UnassignedCount()
	status.SessionCount += len(d.sessions)
	if d.superSeeder.HasLargeSwarm() {
		status.LargeSwarms = append(status.LargeSwarms, d.content)
	}
	if !d.isBuild { // A platform may have no member.
		status.UnassignedCount += unassignedCount
		status.UnassignedBytes[d.content] = min(int64(unassignedCount)*int64(d.header.PieceSize), d.header.TotalSize)
	}
	if d.isMirrored {
		if d.scanError != nil || len(d.readErrors) > 0 {
			status.SourceError = cmp.Or(status.SourceError, ErrCopyingSource.Error())
			if unassignedCount > 0 {
				status.CopyingContents = append(status.CopyingContents, d.content)
			}
		}
		return
	}
	isBlocked := d.scanError != nil && unassignedCount > 0
	for piece, err := range d.readErrors {
		isBlocked = isBlocked || d.superSeeder.IsAwaited(piece)
		status.SourceError = max(status.SourceError, err.Error())
	}
	if d.scanError != nil {
		status.SourceError = d.scanError.Error()
	}
	if isBlocked {
		status.BlockedContents = append(status.BlockedContents, d.content)
	}
}
