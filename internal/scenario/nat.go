package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"pollen/internal/platform/units"
)

const (
	maxTableSize      = 65536
	maxPortBlockSize  = 32768
	maxEntryRateScale = 100
	// defaultUDPTimeout is the least that RFC 4787 allows. Linux keeps an unanswered flow for 30 s.
	defaultUDPTimeout = 2 * time.Minute
)

// NAT gives the shares of members behind each class of router. The remaining
// members are reachable.
type NAT struct {
	PortPreserving float64 `toml:"port_preserving"`
	Symmetric      float64 `toml:"symmetric"`
	UDPBlocked     float64 `toml:"udp_blocked"`
	// Routers adds classes to those three.
	Routers  []RouterClass `toml:"routers"`
	Punching bool          `toml:"punching"`
	// RandomTCPPorts makes real routers change TCP source ports, so that only
	// QUIC can punch.
	RandomTCPPorts bool `toml:"random_tcp_ports"`
	// PunchSuccess is the probability that members behind two given routers can connect.
	PunchSuccess     float64 `toml:"punch_success"`
	MembersPerRouter int     `toml:"members_per_router"`
	// TableSize applies to the classes that state none.
	TableSize int `toml:"table_size"`
	// IPv6Share is the share of each class's routers that also forward IPv6,
	// through a stateful firewall.
	IPv6Share float64 `toml:"ipv6_share"`
	// UDPTimeout applies to the classes that state none.
	UDPTimeout units.Duration `toml:"udp_timeout"`
	// EntryRateScale multiplies each member's limit of new router entries, in a scenario
	// that compresses hours into minutes. Zero is the product's limit.
	EntryRateScale float64 `toml:"entry_rate_scale"`
}

// Dependence is the part of a remote endpoint that a router's mapping or
// filtering distinguishes, in the terms of RFC 4787.
type Dependence string

// The dependences.
const (
	EndpointIndependent     Dependence = "endpoint-independent"
	AddressDependent        Dependence = "address-dependent"
	AddressAndPortDependent Dependence = "address-and-port-dependent"
)

// PortAllocation is how a router chooses the external port of a new mapping.
type PortAllocation string

// The port allocations.
const (
	AllocationPreserving PortAllocation = "preserving"
	AllocationSequential PortAllocation = "sequential"
	AllocationRandom     PortAllocation = "random"
)

// ProxyScheme is the protocol of a router's proxy.
type ProxyScheme string

// The proxy schemes.
const (
	ProxyHTTP  ProxyScheme = "http"
	ProxySOCKS ProxyScheme = "socks5"
)

// RouterClass is one kind of NAT.
type RouterClass struct {
	// Name labels the class in reports.
	Name           string         `toml:"name"`
	Share          float64        `toml:"share"`
	Mapping        Dependence     `toml:"mapping"`
	Filtering      Dependence     `toml:"filtering"`
	PortAllocation PortAllocation `toml:"port_allocation"`
	// TableSize is the number of open flows beyond which a router drops the
	// packets of new ones. Zero is no limit.
	TableSize  int  `toml:"table_size"`
	UDPBlocked bool `toml:"udp_blocked"`
	// Proxy, unless empty, is the scheme of a proxy on the router, which then forwards nothing.
	Proxy ProxyScheme `toml:"proxy"`
	// PortBlock, unless zero, is the number of consecutive ports from which a random
	// allocation draws, as a carrier assigns them to a subscriber (RFC 7422).
	PortBlock int `toml:"port_block"`
	// UDPTimeout is how long the router keeps the entry of an idle UDP flow.
	UDPTimeout units.Duration `toml:"udp_timeout"`
}

// ListClasses returns the three predefined classes and then Routers, with defaults applied.
func (n NAT) ListClasses() []RouterClass {
	classes := append([]RouterClass{
		{Name: NATPortPreserving.String(), Share: n.PortPreserving},
		{Name: NATSymmetric.String(), Share: n.Symmetric, PortAllocation: AllocationRandom},
		{Name: NATUDPBlocked.String(), Share: n.UDPBlocked, UDPBlocked: true},
	}, n.Routers...)
	for index, class := range classes {
		classes[index] = n.applyDefaults(class)
	}
	return classes
}

func (n NAT) applyDefaults(class RouterClass) RouterClass {
	if class.PortBlock != 0 {
		class.PortAllocation = cmp.Or(class.PortAllocation, AllocationRandom)
		class.Name = cmp.Or(class.Name, fmt.Sprint("port-block-", class.PortBlock))
	}
	if class.Proxy != "" {
		class.UDPBlocked, class.Name = true, cmp.Or(class.Name, fmt.Sprint(class.Proxy, "-proxy"))
	}
	class.UDPTimeout = cmp.Or(class.UDPTimeout, n.UDPTimeout, units.Duration(defaultUDPTimeout))
	class.PortAllocation = cmp.Or(class.PortAllocation, AllocationPreserving)
	defaultMapping := AddressAndPortDependent
	if class.PortAllocation == AllocationPreserving {
		defaultMapping = EndpointIndependent
	}
	class.Mapping = cmp.Or(class.Mapping, defaultMapping)
	class.Filtering = cmp.Or(class.Filtering, AddressAndPortDependent)
	class.TableSize = cmp.Or(class.TableSize, n.TableSize)
	class.Name = cmp.Or(class.Name, fmt.Sprintf("%s/%s/%s", class.PortAllocation, class.Mapping, class.Filtering))
	return class
}

func (n NAT) listShares() []float64 {
	return collectShares(n.ListClasses(), func(class RouterClass) float64 { return class.Share })
}

func (n NAT) sumShares() float64 {
	sum := n.PortPreserving + n.Symmetric + n.UDPBlocked
	for _, class := range n.Routers {
		sum += class.Share
	}
	return sum
}

func (c RouterClass) getType() NATType {
	switch {
	case c.UDPBlocked:
		return NATUDPBlocked
	case c.Mapping == EndpointIndependent:
		return NATPortPreserving
	default:
		return NATSymmetric
	}
}

// HasNAT reports whether any member is behind a router.
func (s *Scenario) HasNAT() bool { return s.NAT.sumShares() > 0 }

// HasIPv6 reports whether the network carries IPv6.
func (s *Scenario) HasIPv6() bool { return s.NAT.IPv6Share > 0 }

func (s *Scenario) validateNAT(v validator) {
	requireRange(v, "nat.port_preserving", s.NAT.PortPreserving, 0, 1)
	requireRange(v, "nat.symmetric", s.NAT.Symmetric, 0, 1)
	requireRange(v, "nat.udp_blocked", s.NAT.UDPBlocked, 0, 1)
	requireRange(v, "nat.table_size", s.NAT.TableSize, 0, maxTableSize)
	requireRange(v, "nat.entry_rate_scale", s.NAT.EntryRateScale, 0, maxEntryRateScale)
	v.requireUDPTimeout("nat", s.NAT.applyDefaults(RouterClass{}))
	for index, class := range s.NAT.Routers {
		v.requireRouterClass(fmt.Sprintf("nat.routers[%d]", index), s.NAT.applyDefaults(class))
	}
	v.requireShareSum("nat", s.NAT.sumShares())
	requireRange(v, "nat.punch_success", s.NAT.PunchSuccess, 0, 1)
	requireRange(v, "nat.members_per_router", s.NAT.MembersPerRouter, 1, 250)
	requireRange(v, "nat.ipv6_share", s.NAT.IPv6Share, 0, 1)
	v.Require("nat.ipv6_share", s.HasNAT() || !s.HasIPv6(), "nat.ipv6_share is a share of the routers, but no member is behind one")
}

func (v validator) requireRouterClass(key string, class RouterClass) {
	requireRange(v, key+".share", class.Share, 0, 1)
	requireChoice(v, key+".port_allocation", class.PortAllocation, AllocationPreserving, AllocationSequential, AllocationRandom)
	requireChoice(v, key+".mapping", class.Mapping, EndpointIndependent, AddressDependent, AddressAndPortDependent)
	requireChoice(v, key+".filtering", class.Filtering, EndpointIndependent, AddressDependent, AddressAndPortDependent)
	if class.Proxy != "" {
		requireChoice(v, key+".proxy", class.Proxy, ProxyHTTP, ProxySOCKS)
	}
	requireRange(v, key+".table_size", class.TableSize, 0, maxTableSize)
	requireRange(v, key+".port_block", class.PortBlock, 0, maxPortBlockSize)
	v.requireUDPTimeout(key, class)
	v.Require(key+".port_block", class.PortBlock == 0 || class.PortAllocation == AllocationRandom,
		"%s.port_block needs a port_allocation of %q, not %q", key, AllocationRandom, class.PortAllocation)
	v.Require(key+".mapping", class.PortAllocation != AllocationPreserving || class.Mapping == EndpointIndependent,
		"%s.mapping is %q, which needs a port_allocation of %q or %q", key, class.Mapping, AllocationSequential, AllocationRandom)
}

func (v validator) requireUDPTimeout(key string, class RouterClass) {
	requireRange(v, key+".udp_timeout", class.UDPTimeout, units.Duration(time.Second), units.Duration(time.Hour))
}

// CanPunch reports whether packets pass between two routers, given by their numbers. The
// result is the same in both directions and for the whole run.
func (p *Plan) CanPunch(router, otherRouter int) bool {
	pair := uint64(min(router, otherRouter))<<32 | uint64(max(router, otherRouter))
	return router == otherRouter || rand.New(rand.NewPCG(p.Scenario.Seed, pair)).Float64() < p.Scenario.NAT.PunchSuccess
}

func (p *Plan) assignRouters() {
	nat := p.Scenario.NAT
	classes := nat.ListClasses()
	routersByClass := make([][]int, len(classes))
	routerCount, occupancy := 0, 0
	p.partitionMembers("nat", nat.listShares(), func(member *Member, class int, _ *rand.Rand) {
		if len(routersByClass[class]) == 0 || occupancy == nat.MembersPerRouter {
			routerCount, occupancy = routerCount+1, 0
			routersByClass[class] = append(routersByClass[class], routerCount)
		}
		member.NAT, member.Router, member.RouterClass = classes[class].getType(), routerCount, class
		occupancy++
	})
	// The members are in random order, so the first routers of a class are a random subset.
	hasIPv6 := make([]bool, 1+routerCount)
	for _, routers := range routersByClass {
		for _, router := range routers[:countShare(nat.IPv6Share, len(routers))] {
			hasIPv6[router] = true
		}
	}
	for index := range p.Members {
		p.Members[index].HasIPv6 = hasIPv6[p.Members[index].Router]
	}
}
