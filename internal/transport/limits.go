package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

const (
	// maxConnectionsPerMember allows one for the pack, one for the live stream and
	// their replacements.
	maxConnectionsPerMember = 4
	// The connections with one member may open at twice the rate at which a member dials.
	memberConnectionsPerSecond = 20
	memberConnectionBurst      = 128
	// largeFrameBytes bounds the unfinished frames of all members together, apart from
	// those that fit a connection's own buffer.
	largeFrameBytes = 32 << 20
	// ipv6SourceBits covers the addresses that a provider may give one customer.
	ipv6SourceBits = 48
	// Of the process's descriptors, each pool of pending sockets takes at most one in
	// descriptorShareDivisor. As many, up to maxReservedDescriptors, are left to files.
	descriptorShareDivisor = 8
	maxReservedDescriptors = 512
	// A coordinator leaves another such part, up to maxOriginDescriptors, to the origin and to other servers.
	maxOriginDescriptors = 8192
	// maxServerConnections is how far the connections of servers and commands may exceed Limits.Connections at a server.
	maxServerConnections = 1024
	// refusalReportTime is how long CheckCapacity reports a refused connection.
	refusalReportTime = time.Minute
	// The sockets of all port searches take at most one in searchDescriptorDivisor.
	searchDescriptorDivisor = 4
)

// ErrConnectionLimit reports that a connection was refused or closed because too many are open.
var ErrConnectionLimit = errors.New("reached the connection limit")

// Limits bounds the resources of an Endpoint. A zero field takes the default of the role.
type Limits struct {
	// Connections is the number of open connections. Further ones are refused.
	// A coordinator's default leaves descriptors for other servers, and for an origin in its process.
	Connections int
	// Handshakes is the number of concurrent dials and the burst of DialsPerSecond. It is
	// also the number of inbound handshakes that wait for the CPU or the budget.
	Handshakes int
	// DialsPerSecond is the rate of new outbound connections.
	DialsPerSecond float64
	// PendingSockets is the number of inbound sockets that wait for the first flight of
	// their handshake, and again for the second. It is also the burst of SourceHandshakesPerSecond.
	PendingSockets int
	// SourceHandshakesPerSecond is the rate of inbound handshakes from one source.
	SourceHandshakesPerSecond float64
}

func (l Limits) applyDefaults(role identity.Role, descriptorLimit int) Limits {
	defaults := Limits{Connections: 250_000, Handshakes: 256, DialsPerSecond: 20_000, PendingSockets: 2048, SourceHandshakesPerSecond: 1000}
	if part := descriptorLimit / descriptorShareDivisor; role == identity.RoleCoordinator {
		defaults.Connections = min(defaults.Connections, descriptorLimit-min(part, maxReservedDescriptors)-min(part, maxOriginDescriptors))
	} else if role == identity.RoleMember {
		defaults = Limits{Connections: 160, Handshakes: 64, DialsPerSecond: 10, PendingSockets: 256, SourceHandshakesPerSecond: 200}
	}
	return Limits{
		Connections:               cmp.Or(l.Connections, defaults.Connections),
		Handshakes:                cmp.Or(l.Handshakes, defaults.Handshakes),
		DialsPerSecond:            cmp.Or(l.DialsPerSecond, defaults.DialsPerSecond),
		PendingSockets:            cmp.Or(l.PendingSockets, min(defaults.PendingSockets, descriptorLimit/descriptorShareDivisor)),
		SourceHandshakesPerSecond: cmp.Or(l.SourceHandshakesPerSecond, defaults.SourceHandshakesPerSecond),
	}
}

// refusal is a connection that an endpoint had no room for.
type refusal struct {
	time  time.Time
	cause error
}

// recordRefusal returns the error for a connection beyond the endpoint's limits.
func (e *Endpoint) recordRefusal() error {
	cause := fmt.Errorf("%w of %d", ErrConnectionLimit, e.config.Limits.Connections)
	if !e.isMember() {
		cause = fmt.Errorf("the %v refuses members, because it has %w, which is %d connections or the process's %d open files; raise that limit (ulimit -n, LimitNOFILE), or add a server",
			e.Identity().Role(), ErrConnectionLimit, e.config.Limits.Connections, disk.DescriptorLimit())
	}
	e.lastRefusal.Store(&refusal{time.Now(), cause})
	return cause
}

// CheckCapacity returns an error if the endpoint has had no room for a connection within refusalReportTime. e may be nil.
func (e *Endpoint) CheckCapacity() error {
	if e == nil {
		return nil
	}
	if last := e.lastRefusal.Load(); last != nil && time.Since(last.time) < refusalReportTime {
		return last.cause
	}
	return nil
}

// getSource returns the addresses that count as one party with address.
func getSource(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), ipv6SourceBits)).Masked()
}
