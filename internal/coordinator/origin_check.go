package coordinator

import (
	"context"
	"sync"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	// The exchanges that registrations cause, of about originCheckBytes each way, take at most
	// originCheckShare of the budget, and one coordinator's are at least minOriginCheckInterval apart.
	originCheckBytes       = 2000
	originCheckShare       = 0.05
	minOriginCheckInterval = 250 * time.Millisecond
)

// originCheck has the sessions that get no wire.CatalogStatus until an exchange with the first origin, which
// begins after their registration, has ended. Otherwise a coordinator that has just been cut off would confirm a replaced version.
type originCheck struct {
	mutex    sync.Mutex
	sessions []*session
	changed  wait.Signal
}

// withholdStatus must precede every pushDocuments for added.
func (c *Coordinator) withholdStatus(added *session) {
	added.documents.isStatusWithheld = c.config.HasRemoteOrigin != nil && c.config.HasRemoteOrigin() && !c.config.IsCutOff()
}

// requestOriginCheck must follow the wire.RegisterResponse of added.
func (c *Coordinator) requestOriginCheck(added *session) {
	if !added.getDocuments().isStatusWithheld {
		return
	}
	check := &c.originCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	check.sessions = append(check.sessions, added)
	check.changed.Notify()
}

// checkFirstOrigin makes one exchange for all waiting sessions, and then sends each its status, until ctx is done.
func (c *Coordinator) checkFirstOrigin(ctx context.Context) {
	for check := &c.originCheck; ; {
		select {
		case <-ctx.Done():
			return
		case <-check.changed:
		}
		check.mutex.Lock()
		sessions := check.sessions
		check.sessions = nil
		check.mutex.Unlock()
		if len(sessions) == 0 {
			continue
		}
		if !c.config.IsCutOff() { // Otherwise the status says so, and confirms nothing.
			c.config.AskFirstOrigin(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		c.refreshCatalog()
		for _, waiting := range sessions {
			waiting.mutex.Lock()
			waiting.documents.isStatusWithheld = false
			waiting.mutex.Unlock()
			c.pushDocuments(waiting, wire.MaxPushBytes)
		}
		current := c.config.Catalogs.Current()
		wait.Sleep(ctx, max(minOriginCheckInterval, catalogsync.ComputePause(current, len(current.Coordinators)*originCheckBytes, originCheckShare)))
	}
}
