// Package network builds the test bed's network on one Linux machine.
//
// A packet passes its sender's upload queue, then the delay line, then its
// receiver's download queue. The queues are kernel traffic control and also
// count bytes. The delay line and the download queues exist only if the
// scenario needs them.
package network

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"pollen/internal/scenario"
)

// RoleFeed is the role of the node that broadcasts the live stream.
const RoleFeed scenario.Role = "feed"

// observerPort is the test bed's own port, just below those of the nodes.
const observerPort = firstPort - 1

// Every node's port is in [firstPort, firstPort+portCount), a range that one
// mask selects and that lies below the ephemeral ports.
const (
	firstPort       = 0x2000
	portCount       = 0x2000
	firstMemberPort = 9001
)

// Address ranges of a private namespace, which RFC 2544 and RFC 5180 reserve for benchmarks.
const (
	routerPrefix = "198.19.0.0/16"
	ipv6Prefix   = "2001:2::/48"
)

// MachineRange is the machines to which the servers, or the members, are assigned round-robin.
type MachineRange struct{ first, count int }

// SplitMachines gives both kinds every machine, unless there are more than s.ServerMachines, and that is not 0.
func SplitMachines(s *scenario.Scenario, machineCount int) (servers, members MachineRange) {
	if s.ServerMachines == 0 || s.ServerMachines >= machineCount {
		return MachineRange{0, machineCount}, MachineRange{0, machineCount}
	}
	return MachineRange{0, s.ServerMachines}, MachineRange{s.ServerMachines, machineCount - s.ServerMachines}
}

// FindMachine returns the machine of the node at index among those of its kind.
func (r MachineRange) FindMachine(index int) int { return r.first + index%r.count }

// findIndex returns the index of the node that has portOffset on machine, if that is below nodeCount.
func (r MachineRange) findIndex(machine, portOffset, nodeCount int) (index int, exists bool) {
	index = portOffset*r.count + machine - r.first
	return index, machine >= r.first && machine < r.first+r.count && index < nodeCount
}

// Topology assigns every node a machine and an address.
//
// On several machines a node has its machine's IP address and is identified by
// its port. In a private namespace it also has an IP address of its own, whose
// low 16 bits are the port.
type Topology struct {
	plan          *scenario.Plan
	servers       []scenario.Node
	hosts         []netip.Addr
	machineByHost map[netip.Addr]int

	serverMachines, memberMachines MachineRange
}

// NewTopology places the plan's nodes on hosts, or in one private namespace if
// hosts is empty.
func NewTopology(plan *scenario.Plan, hosts []netip.Addr) (*Topology, error) {
	if len(hosts) > 0 && plan.Scenario.HasNAT() {
		return nil, fmt.Errorf("[nat] runs in the namespaces of one machine, not on %d hosts", len(hosts))
	}
	t := &Topology{plan: plan, hosts: hosts, machineByHost: make(map[netip.Addr]int)}
	for machine, host := range hosts {
		if other, exists := t.machineByHost[host]; exists {
			return nil, fmt.Errorf("hosts %d and %d both have the address %v", other, machine, host)
		}
		t.machineByHost[host] = machine
	}
	t.serverMachines, t.memberMachines = SplitMachines(plan.Scenario, t.MachineCount())
	if limit := (firstPort + portCount - firstMemberPort) * t.memberMachines.count; len(plan.Members) > limit {
		return nil, fmt.Errorf("%d members exceed the limit of %d for %d machines", len(plan.Members), limit, t.memberMachines.count)
	}
	for _, role := range []scenario.Role{scenario.RoleOrigin, scenario.RoleCoordinator} {
		for index := range plan.Scenario.NodeCount(role) {
			t.servers = append(t.servers, scenario.Node{Role: role, Index: index})
		}
	}
	if plan.Scenario.HasLive() {
		t.servers = append(t.servers, scenario.Node{Role: RoleFeed})
	}
	return t, nil
}

// MachineCount returns the number of machines in the run.
func (t *Topology) MachineCount() int { return max(1, len(t.hosts)) }

func (t *Topology) isPrivate() bool { return len(t.hosts) == 0 }

// ListNodes returns the nodes of one machine, servers first.
func (t *Topology) ListNodes(machine int) []scenario.Node {
	var nodes []scenario.Node
	for index, server := range t.servers {
		if t.serverMachines.FindMachine(index) == machine {
			nodes = append(nodes, server)
		}
	}
	for index := range t.plan.Members {
		if t.memberMachines.FindMachine(index) == machine {
			nodes = append(nodes, t.plan.Members[index].Node())
		}
	}
	return nodes
}

// Address returns the address at which other nodes reach node.
func (t *Topology) Address(node scenario.Node) netip.AddrPort {
	basePort, machines, position := firstPort, t.serverMachines, node.Index
	switch node.Role {
	case scenario.RoleMember:
		basePort, machines = firstMemberPort, t.memberMachines
	case scenario.RoleCoordinator:
		position += t.plan.Scenario.Origin.Count
	case RoleFeed:
		position = len(t.servers) - 1
	}
	return t.buildAddress(machines.FindMachine(position), uint16(basePort+position/machines.count))
}

// ObserverAddress returns the address from which the test bed connects to the
// nodes of machine. What they send to it is neither shaped nor counted.
func (t *Topology) ObserverAddress(machine int) netip.AddrPort {
	return t.buildAddress(machine, observerPort)
}

func (t *Topology) buildAddress(machine int, port uint16) netip.AddrPort {
	if t.isPrivate() {
		// 198.18.0.0/15 is reserved for benchmarks by RFC 2544.
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(port >> 8), byte(port)}), port)
	}
	return netip.AddrPortFrom(t.hosts[machine], port)
}

// buildIPv6Address returns the address in ipv6Prefix whose subnet and low 16 bits are port.
func buildIPv6Address(port uint16) netip.Addr {
	octets := netip.MustParsePrefix(ipv6Prefix).Addr().As16()
	binary.BigEndian.PutUint16(octets[6:], port)
	binary.BigEndian.PutUint16(octets[14:], port)
	return netip.AddrFrom16(octets)
}

func (t *Topology) isDualStackServer(node scenario.Node) bool {
	return node.Role == scenario.RoleCoordinator && t.plan.Scenario.HasIPv6()
}

// PublishedAddress returns the address of server in the catalog. That of a
// dual-stack server has a host name, which FormatHostsFile resolves.
func (t *Topology) PublishedAddress(server scenario.Node) string {
	if t.isDualStackServer(server) {
		return fmt.Sprintf("%v.test:%d", server, t.Address(server).Port())
	}
	return t.Address(server).String()
}

// FormatHostsFile returns the content of the nodes' /etc/hosts.
func (t *Topology) FormatHostsFile() []byte {
	text := []byte("127.0.0.1 localhost\n")
	for _, server := range t.servers {
		if address := t.Address(server); t.isDualStackServer(server) {
			text = fmt.Appendf(text, "%[2]v %[1]v.test\n%[3]v %[1]v.test\n", server, address.Addr(), buildIPv6Address(address.Port()))
		}
	}
	return text
}

// findNode is the inverse of Address. It returns the zero Node for any other address.
func (t *Topology) findNode(address netip.AddrPort) scenario.Node {
	machine, isHost := t.machineByHost[address.Addr()]
	port := int(address.Port())
	if t.isPrivate() {
		octets := address.Addr().As16()
		port, isHost = int(binary.BigEndian.Uint16(octets[14:])), true
	}
	if !isHost || port < firstPort {
		return scenario.Node{}
	}
	if port < firstMemberPort {
		if position, exists := t.serverMachines.findIndex(machine, port-firstPort, len(t.servers)); exists {
			return t.servers[position]
		}
	} else if index, exists := t.memberMachines.findIndex(machine, port-firstMemberPort, len(t.plan.Members)); exists {
		return t.plan.Members[index].Node()
	}
	return scenario.Node{}
}
