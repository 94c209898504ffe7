package nat

import (
	"context"
	"sync/atomic"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/transport/nat/portmap"
)

// mappingWaitTimeout is how long a discovery waits for the router. A mapping that is granted
// later starts another discovery.
const mappingWaitTimeout = 4 * time.Second

// portForwarding is the state of the member's port mapping.
type portForwarding struct {
	requested wait.Signal
	// answered is notified when the router has granted or refused a request.
	answered     wait.Broadcast
	externalPort atomic.Uint32 // 0 without a mapping
}

func (f *portForwarding) getPort() uint16 { return uint16(f.externalPort.Load()) }

// requestPort returns the mapped external port, or 0 if there is none within mappingWaitTimeout.
func (f *portForwarding) requestPort(ctx context.Context) uint16 {
	answered := f.answered.Changed()
	if port := f.getPort(); port != 0 { // It answers the request of restoreLocation.
		return port
	}
	f.requested.Notify()
	select {
	case <-answered:
	case <-time.After(mappingWaitTimeout):
	case <-ctx.Done():
	}
	return f.getPort()
}

// maintainMappings asks the router for a mapping after each request, and renews it until it is lost.
func (t *Traversal) maintainMappings(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.forwarding.requested:
		}
		mapping, err := portmap.Add(ctx, t.config.Address.Port(), t.config.Identity.Sign("port mapping", nil))
		if err != nil { // Most routers have port mapping switched off.
			t.forwarding.answered.Notify()
			continue
		}
		t.forwarding.externalPort.Store(uint32(mapping.ExternalPort()))
		t.forwarding.answered.Notify()
		_ = mapping.Maintain(ctx) // A mapping that cannot be deleted expires.
		t.forwarding.externalPort.Store(0)
		t.networkChanged.Notify()
	}
}
