package originclient

import (
	"context"
	"slices"
	"time"

	"pollen/internal/platform/wait"
)

// unservedTimeout is how long a pack must gain nothing before Config.OnUnserved is called.
const unservedTimeout = 15 * time.Second

// sourceFault is what an origin has last stated about its copy of the pack.
type sourceFault int32

const (
	sourceIntact sourceFault = iota
	sourceDamaged
	sourceAbsent
)

func (l *link) setSourceFault(fault sourceFault) { l.fault.Store(int32(fault)) }

func (c *client) hasSourceFault(fault sourceFault) bool {
	return slices.ContainsFunc(c.links, func(l *link) bool { return l.fault.Load() == int32(fault) })
}

// watchSupply calls OnUnserved while neither an origin nor a partner can supply the pack, until ctx is done.
func (c *client) watchSupply(ctx context.Context) {
	for ctx.Err() == nil {
		if c.hasWorkingOrigin() {
			select {
			case <-ctx.Done():
			case <-c.faultChanged:
			}
			continue
		}
		heldCount := c.Consumer.Demand().HeldCount
		if !wait.Sleep(ctx, unservedTimeout) {
			return
		}
		if state := c.Consumer.Demand(); !c.hasWorkingOrigin() && state.HeldCount == heldCount && c.canReceive(state) && !c.mayAwaitPiece(state) {
			c.OnUnserved(!c.hasSourceFault(sourceDamaged) && !c.hasSourceFault(sourceAbsent))
		}
	}
}

func (c *client) hasWorkingOrigin() bool {
	return slices.ContainsFunc(c.links, func(l *link) bool { return !l.isFailing.Load() })
}

// mayAwaitPiece reports whether a member without a working origin may be in a damaged origin's
// queue for its first piece, or may still find partners during an outage.
func (c *client) mayAwaitPiece(state Demand) bool {
	return !state.IsStarved && (c.hasSourceFault(sourceDamaged) || !c.hasSourceFault(sourceAbsent) && state.HeldCount > 0)
}
