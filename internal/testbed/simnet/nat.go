package simnet

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

// NAT is how a router chooses external ports. Every kind silently drops inbound packets,
// except from an address and port that the machine has sent to.
type NAT int

// The kinds of NAT.
const (
	NoNAT NAT = iota
	// PortPreserving keeps the local port, which allows TCP and UDP hole punching.
	PortPreserving
	// PortTranslating uses one other port for all destinations, which allows UDP hole punching.
	PortTranslating
	// Symmetric draws a port for each destination.
	Symmetric
	// Sequential assigns the next port for each destination.
	Sequential
	// PortBlock is Symmetric within one block of portBlockSize ports (RFC 7422).
	PortBlock
)

// These are the shortest idle timeouts that RFC 4787 and RFC 5382 allow.
const (
	udpMappingTimeout = 2 * time.Minute
	tcpMappingTimeout = 124 * time.Minute
)

const (
	firstSequentialPort = 1024
	portBlockSize       = 1024
)

type router struct {
	kind                   NAT
	random                 *rand.Rand
	portMask               uint16 // PortTranslating inverts these bits, and they select the block of PortBlock
	lastPort               uint16 // of Sequential
	byInternal, byExternal map[flow]*mapping
}

// flow is an internal or external port, and the remote address that it exchanges packets with.
type flow struct {
	isTCP  bool
	port   uint16
	remote netip.AddrPort
}

type mapping struct {
	internalPort, externalPort uint16
	lastUseTime, timeout       time.Duration
}

func (m *mapping) isActive(now time.Duration) bool { return m != nil && now-m.lastUseTime <= m.timeout }

func newRouter(kind NAT, random *rand.Rand) *router {
	return &router{kind, random, uint16(1 + random.IntN(1023)), 0, make(map[flow]*mapping), make(map[flow]*mapping)}
}

// translateOutbound returns the external port of internal, and maps it if necessary.
func (r *router) translateOutbound(now time.Duration, internal flow) uint16 {
	entry := r.byInternal[internal]
	if !entry.isActive(now) {
		entry = &mapping{internalPort: internal.port, externalPort: r.selectPort(now, internal), timeout: udpMappingTimeout}
		if internal.isTCP {
			entry.timeout = tcpMappingTimeout
		}
		r.byInternal[internal], r.byExternal[flow{internal.isTCP, entry.externalPort, internal.remote}] = entry, entry
	}
	entry.lastUseTime = now
	return entry.externalPort
}

func (r *router) selectPort(now time.Duration, internal flow) uint16 {
	switch r.kind {
	case PortTranslating:
		return internal.port ^ r.portMask
	case Symmetric:
		return drawPort(r.random, func(port uint16) bool { return r.byExternal[flow{internal.isTCP, port, internal.remote}].isActive(now) })
	case PortBlock:
		firstPort, offset := (1+r.portMask%63)*portBlockSize, r.random.IntN(portBlockSize)
		for index := range portBlockSize {
			if port := firstPort + uint16((offset+index)%portBlockSize); !r.byExternal[flow{internal.isTCP, port, internal.remote}].isActive(now) {
				return port
			}
		}
		return firstPort
	case Sequential:
		r.lastPort = max(r.lastPort+1, firstSequentialPort)
		return r.lastPort
	default:
		return internal.port
	}
}

// translateInbound returns the internal port of external.
func (r *router) translateInbound(now time.Duration, external flow) (port uint16, isMapped bool) {
	entry := r.byExternal[external]
	if !entry.isActive(now) {
		return 0, false
	}
	entry.lastUseTime = now
	return entry.internalPort, true
}
