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

func (l *link) setSourceFault(fault sourceFault) {
	if l.fault.Swap(int32(fault)) != int32(fault) {
		l.faultChanged.Notify()
	}
}

func (c *client) hasSourceFault(fault sourceFault) bool {
	return slices.ContainsFunc(c.links, func(l *link) bool { return l.fault.Load() == int32(fault) })
}

// watchSupply calls OnUnserved while neither an origin nor a partner can supply the pack, until ctx is done.
func (c *client) watchSupply(ctx context.Context) {
	for ctx.Err() == nil {
		if !c.hasSourceFault(sourceDamaged) && !c.hasSourceFault(sourceAbsent) {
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
		state, hasOrigin := c.Consumer.Demand(), slices.ContainsFunc(c.links, func(l *link) bool { return !l.isFailing.Load() })
		// A member that is not starved may be in a damaged origin's queue for its first piece.
		if !hasOrigin && state.HeldCount == heldCount && c.canReceive(state) && (state.IsStarved || !c.hasSourceFault(sourceDamaged)) {
			c.OnUnserved()
		}
	}
}
