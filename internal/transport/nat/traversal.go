// Package nat finds UDP paths between members behind routers. It classifies a member's
// NAT, notices when its addresses change, punches holes and searches for ports.
//
// It deals in addresses and unauthenticated datagrams only. Package transport runs the
// handshake over the path, which decides who is there. Every datagram is admitted by the
// member's entries.Limiter first. A Traversal is safe for concurrent use, and keeps
// nothing across a restart.
package nat

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat/entries"
)

// Endpoint is the owner of the member's UDP socket and connections.
type Endpoint interface {
	// WriteDatagram sends data from the listening port. A failure counts as packet loss.
	WriteDatagram(data []byte, target netip.AddrPort)
	// CountPartnerWrites returns the number of writes received from partners so far.
	CountPartnerWrites() uint64
	// AbortConnections closes every connection.
	AbortConnections()
	// AbortIPv6Paths closes the connections over UDP and IPv6.
	AbortIPv6Paths()
}

// Config holds the dependencies of a Traversal.
type Config struct {
	Identity *identity.Identity
	Host     host.Host
	Endpoint Endpoint
	// Address is the listening address.
	Address netip.AddrPort
	Entries *entries.Limiter
	// PortMapping lets a member behind NAT ask its router to forward the port.
	PortMapping bool
	// MaxSearchSockets bounds the open sockets of all port searches together.
	MaxSearchSockets int
}

// Traversal is the NAT traversal of one member.
type Traversal struct {
	config         Config
	location       atomic.Pointer[location]
	hasDiscovered  atomic.Bool
	retestDelay    atomic.Int64 // a time.Duration
	networkChanged wait.Broadcast
	datagrams      wait.Map[datagramID, netip.AddrPort]
	forwarding     portForwarding
	searches       searchBudget
	tcpPunches     tcpPunchRecord
}

// New returns a Traversal with an empty route. The caller must call Run, and HandleDatagram
// for each datagram that arrives at the listening port.
func New(config Config) *Traversal {
	t := &Traversal{config: config}
	t.forwarding.requested = wait.NewSignal()
	t.searches.entries, t.searches.maxCount = config.Entries, config.MaxSearchSockets
	t.SetRoute(wire.Route{})
	return t
}

// Run monitors the network and maintains the port mapping until ctx ends.
func (t *Traversal) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { t.maintainMappings(ctx) })
	t.monitorNetwork(ctx)
	tasks.Wait()
}

// HandleDatagram ignores data unless it is a datagram that a call is waiting for, or kindIdentify.
func (t *Traversal) HandleDatagram(data []byte, source netip.AddrPort) {
	if received, ok := decodeDatagram(data); received.kind == kindIdentify {
		t.answerIdentification(received.key, source)
	} else if ok {
		if received.kind != kindObserved {
			received.address = source
		}
		t.datagrams.DeliverValue(received.datagramID, received.address)
	}
}

// sendDatagram sends from the listening port. It returns entries.ErrLimit if no target was admitted.
func (t *Traversal) sendDatagram(purpose entries.Purpose, id datagramID, targets ...netip.AddrPort) error {
	err := entries.ErrLimit
	for _, target := range targets {
		if t.config.Entries.AdmitFlow(purpose, entries.IdentifyFlow("udp", t.config.Address.Port(), target)) == nil {
			t.config.Endpoint.WriteDatagram(datagram{datagramID: id}.encode(), target)
			err = nil
		}
	}
	return err
}
