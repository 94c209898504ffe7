package network

import (
	"net/netip"
	"testing"
	"time"

	"pollen/internal/scenario"
)

func expandPlan(t testing.TB, overrides ...string) *scenario.Plan {
	t.Helper()
	s, err := scenario.Parse("test.toml", []byte("members = 4\ndeadline = '1h'\npack.size = '1MB'"), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return s.Expand()
}

func TestEveryNodeHasOneMachineAndItsOwnAddress(t *testing.T) {
	plan := expandPlan(t, "members=1000", "coordinators=3", "origin.count=2", "live.bitrate=1Mbit/s", "live.duration=8s")
	for _, hosts := range [][]netip.Addr{nil, {netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")}} {
		topology, err := NewTopology(plan, hosts)
		if err != nil {
			t.Fatal(err)
		}
		nodeCount := 0
		for machine := range topology.MachineCount() {
			for _, node := range topology.ListNodes(machine) {
				nodeCount++
				address := topology.Address(node)
				if actual := topology.findNode(address); actual != node || hosts != nil && address.Addr() != hosts[machine] {
					t.Fatalf("%v on machine %d has address %v, which belongs to %v", node, machine, address, actual)
				}
			}
		}
		if nodeCount != 1006 {
			t.Errorf("hosts %v: actual %d nodes, expected 1006", hosts, nodeCount)
		}
	}
}

func TestPartitionsAndOutages(t *testing.T) {
	plan := expandPlan(t, `faults=[{kind="partition", indexes=[0, 1], start="10s", duration="10s"}, {kind="outage", indexes=[0, 1], start="30s", duration="10s"}]`)
	paths := newPathModel(plan)
	for _, test := range []struct {
		a, b     int
		instant  time.Duration
		expected bool
	}{
		{0, 2, 9 * time.Second, true},
		{0, 2, 10 * time.Second, false},
		{2, 0, 10 * time.Second, false},
		{0, 1, 10 * time.Second, true},
		{2, 3, 10 * time.Second, true},
		{0, 2, 20 * time.Second, true},
		{0, 1, 30 * time.Second, false},
		{2, 3, 30 * time.Second, true},
	} {
		if actual := paths.isConnected(plan.Members[test.a].Node(), plan.Members[test.b].Node(), test.instant); actual != test.expected {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
}

func TestServerMachinesHaveNoMember(t *testing.T) {
	hosts := []netip.Addr{netip.MustParseAddr("192.0.2.1")}
	for range 4 {
		hosts = append(hosts, hosts[len(hosts)-1].Next())
	}
	topology, err := NewTopology(expandPlan(t, "members=10", "coordinators=2", "server_machines=2"), hosts)
	if err != nil {
		t.Fatal(err)
	}
	for machine, expectedCount := range []int{2, 1, 4, 3, 3} {
		nodes := topology.ListNodes(machine)
		if len(nodes) != expectedCount {
			t.Errorf("machine %d has %v, expected %d nodes", machine, nodes, expectedCount)
		}
		for _, node := range nodes {
			address := topology.Address(node)
			if (node.Role == scenario.RoleMember) != (machine >= 2) || address.Addr() != hosts[machine] || topology.findNode(address) != node {
				t.Errorf("%v on machine %d has address %v, which belongs to %v", node, machine, address, topology.findNode(address))
			}
		}
	}
	if actual := topology.findNode(netip.AddrPortFrom(hosts[0], firstMemberPort)); actual != (scenario.Node{}) {
		t.Errorf("a member's port on a server machine belongs to %v, expected nobody", actual)
	}
}
