package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"pollen/internal/scenario"
)

// receiveTimeout only ends a test that has failed.
const receiveTimeout = 20 * time.Second

// enterWithNAT is enterWithDelayLine for a test that also needs routers.
func enterWithNAT(t *testing.T) bool {
	t.Helper()
	const probe = "table ip probe { chain probe { type nat hook postrouting priority srcnat; ct count 1 masquerade; }; }"
	if output, err := exec.Command("unshare", "--map-root-user", "--net", "nft", probe).CombinedOutput(); err != nil {
		t.Skipf("no NAT with nftables in a user namespace: %v: %s", err, output)
	}
	return enterWithDelayLine(t)
}

// probeSocket is a UDP socket that fails its test on any error.
type probeSocket struct {
	t *testing.T
	*net.UDPConn
}

// listenPublic opens a socket on the address of a reachable node.
func listenPublic(t *testing.T, address netip.Addr, port uint16) probeSocket {
	t.Helper()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, port)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return probeSocket{t, socket}
}

func listenBehindRouter(t *testing.T, router *Router, port int) probeSocket {
	t.Helper()
	socket := probeSocket{t: t}
	if err := router.Home.runInside(func() (err error) {
		socket.UDPConn, err = net.ListenUDP("udp", &net.UDPAddr{Port: port})
		return err
	}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func (s probeSocket) getAddress() netip.AddrPort { return s.LocalAddr().(*net.UDPAddr).AddrPort() }

func (s probeSocket) sendText(text string, destination netip.AddrPort) {
	s.t.Helper()
	if _, err := s.WriteToUDPAddrPort([]byte(text), destination); err != nil {
		s.t.Fatal(err)
	}
}

// receiveUntil returns the datagrams that precede last, and the source of last.
func (s probeSocket) receiveUntil(last string) (texts []string, _ netip.AddrPort) {
	s.t.Helper()
	buffer := make([]byte, ethernetMTU)
	for {
		deadlineErr := s.SetReadDeadline(time.Now().Add(receiveTimeout))
		length, source, err := s.ReadFromUDPAddrPort(buffer)
		if err := errors.Join(deadlineErr, err); err != nil {
			s.t.Fatalf("receive %q: %v", last, err)
		}
		if string(buffer[:length]) == last {
			return texts, source
		}
		texts = append(texts, string(buffer[:length]))
	}
}

// discoverMapping returns the source address that remote sees for s.
func (s probeSocket) discoverMapping(remote probeSocket) netip.AddrPort {
	s.t.Helper()
	s.sendText("request", remote.getAddress())
	_, source := remote.receiveUntil("request")
	return source
}

// startRouters puts every member behind a router with the given keys. The first
// two remote sockets have the same IP address. With one queue in the delay line,
// packets stay in order across flows, so a later one proves that an earlier one was dropped.
func startRouters(t *testing.T, keys string, overrides ...string) (*Network, [3]probeSocket) {
	t.Helper()
	runtime.GOMAXPROCS(2)
	network := startNetwork(t, append(overrides, "nat.routers=[{share=1, "+keys+"}]", "network.round_trip=2ms")...)
	origin := network.topology.Address(scenario.Node{Role: scenario.RoleOrigin}).Addr()
	coordinator := network.topology.Address(scenario.Node{Role: scenario.RoleCoordinator}).Addr()
	return network, [3]probeSocket{listenPublic(t, origin, 10001), listenPublic(t, origin, 10002), listenPublic(t, coordinator, 10001)}
}

func TestRoutersMapAndFilterAsConfigured(t *testing.T) {
	sharedMappings := map[scenario.Dependence][2]bool{
		scenario.EndpointIndependent: {true, true}, scenario.AddressDependent: {true, false}, scenario.AddressAndPortDependent: {},
	}
	acceptedSenders := map[scenario.Dependence][]string{
		scenario.EndpointIndependent: {"other port", "other address"}, scenario.AddressDependent: {"other port"}, scenario.AddressAndPortDependent: nil,
	}
	for _, class := range []scenario.RouterClass{
		{PortAllocation: scenario.AllocationPreserving, Mapping: scenario.EndpointIndependent},
		{PortAllocation: scenario.AllocationRandom, Mapping: scenario.EndpointIndependent},
		{PortAllocation: scenario.AllocationSequential, Mapping: scenario.AddressDependent},
		{PortAllocation: scenario.AllocationSequential, Mapping: scenario.AddressAndPortDependent},
	} {
		for filtering, expected := range acceptedSenders {
			t.Run(fmt.Sprint(class.PortAllocation, ",", class.Mapping, ",", filtering), func(t *testing.T) {
				t.Parallel()
				if !enterWithNAT(t) {
					return
				}
				network, remotes := startRouters(t, fmt.Sprintf("port_allocation=%q, mapping=%q, filtering=%q", class.PortAllocation, class.Mapping, filtering), "members=1")
				home := listenBehindRouter(t, network.byNumber[1], 500)
				mapping := home.discoverMapping(remotes[0])
				remotes[1].sendText("other port", mapping)
				remotes[2].sendText("other address", mapping)
				remotes[0].sendText("response", mapping)
				if actual, _ := home.receiveUntil("response"); !slices.Equal(actual, expected) {
					t.Errorf("accepted senders: actual %q, expected %q", actual, expected)
				}
				home = listenBehindRouter(t, network.byNumber[1], firstMemberPort)
				first, second, third := home.discoverMapping(remotes[0]), home.discoverMapping(remotes[1]), home.discoverMapping(remotes[2])
				if [2]bool{first == second, first == third} != sharedMappings[class.Mapping] {
					t.Errorf("actual mappings %v, %v and %v", first, second, third)
				}
			})
		}
	}
}

func TestRoutersAllocatePortsAsConfigured(t *testing.T) {
	preserved, sequential := []uint16{9100, 9200, 9300}, []uint16{firstSequentialPort, firstSequentialPort + 1, firstSequentialPort + 2}
	for _, allocation := range []string{"preserving", "sequential", "random"} {
		t.Run(allocation, func(t *testing.T) {
			if !enterWithNAT(t) {
				return
			}
			network, remotes := startRouters(t, fmt.Sprintf("port_allocation=%q", allocation), "members=1")
			var actual []uint16
			for _, port := range preserved {
				actual = append(actual, listenBehindRouter(t, network.byNumber[1], int(port)).discoverMapping(remotes[0]).Port())
			}
			if slices.Equal(actual, preserved) != (allocation == "preserving") || slices.Equal(actual, sequential) != (allocation == "sequential") {
				t.Errorf("internal ports %v have the external ports %v", preserved, actual)
			}
		})
	}
}

func TestFullTableDropsOnlyNewFlows(t *testing.T) {
	if !enterWithNAT(t) {
		return
	}
	network, remotes := startRouters(t, "table_size=3", "members=2")
	var sockets []probeSocket
	for index := range 6 {
		sockets = append(sockets, listenBehindRouter(t, network.byNumber[1], 9100+index))
		sockets[index].sendText(fmt.Sprint(index), remotes[0].getAddress())
	}
	sockets[0].sendText("last", remotes[0].getAddress())
	if actual, _ := remotes[0].receiveUntil("last"); !slices.Equal(actual, []string{"0", "1", "2"}) {
		t.Errorf("actual flows %q, expected the first 3", actual)
	}
	if counts, err := network.CountEntries(); err != nil || counts[1] != 3 || counts[2] != 0 {
		t.Errorf("actual entry counts %v, %v, expected 3 and 0", counts, err)
	}
}

func TestRoutersWithChangedPortsReachEachOther(t *testing.T) {
	if !enterWithNAT(t) {
		return
	}
	network, remotes := startRouters(t, `port_allocation="sequential", filtering="endpoint-independent"`, "members=2")
	sender, receiver := listenBehindRouter(t, network.byNumber[1], 9100), listenBehindRouter(t, network.byNumber[2], 9100)
	sender.sendText("request", receiver.discoverMapping(remotes[0]))
	_, source := receiver.receiveUntil("request")
	receiver.sendText("response", source)
	sender.receiveUntil("response")
}

func TestDualStackCoordinatorReachesAFullConeFromAnotherPort(t *testing.T) {
	if !enterWithNAT(t) {
		return
	}
	network, remotes := startRouters(t, `filtering="endpoint-independent"`, "members=1", "nat.ipv6_share=1")
	home := listenBehindRouter(t, network.byNumber[1], firstMemberPort)
	listenPublic(t, netip.IPv6Unspecified(), 0).sendText("dial-back", home.discoverMapping(remotes[0]))
	if _, source := home.receiveUntil("dial-back"); source.Addr().Unmap() != remotes[2].getAddress().Addr() {
		t.Errorf("actual source %v, expected the coordinator's address", source)
	}
}

func TestIPv6FirewallAcceptsOnlyContactedEndpoints(t *testing.T) {
	if !enterWithNAT(t) {
		return
	}
	network, _ := startRouters(t, `port_allocation="random"`, "members=2", "nat.ipv6_share=1", `links=[{share=1, upload="1MB/s", download="1MB/s"}]`)
	member := network.plan.Members[0].Node()
	routerA, routerB := network.FindRouter(member), network.FindRouter(network.plan.Members[1].Node())
	a, b := listenBehindRouter(t, routerA, 9100), listenBehindRouter(t, routerB, 9100)
	addressA, addressB := netip.AddrPortFrom(routerA.IPv6Address, 9100), netip.AddrPortFrom(routerB.IPv6Address, 9100)
	a.sendText("unsolicited", addressB)

	published := network.topology.Address(scenario.Node{Role: scenario.RoleCoordinator})
	coordinator := listenPublic(t, netip.IPv6Unspecified(), published.Port())
	for _, address := range []netip.Addr{published.Addr(), buildIPv6Address(published.Port())} {
		b.sendText("request", netip.AddrPortFrom(address, published.Port()))
		_, source := coordinator.receiveUntil("request")
		coordinator.sendText("response", source)
		if unexpected, _ := b.receiveUntil("response"); len(unexpected) > 0 {
			t.Errorf("the firewall accepted %q", unexpected)
		}
	}

	b.sendText("punch", addressA)
	if _, source := a.receiveUntil("punch"); source != addressB {
		t.Errorf("actual source %v, expected %v", source, addressB)
	}
	const expected = int64(14 + ipv6HeaderSize + udpHeaderSize + len("unsolicited"))
	if counters, err := network.ReadCounters(); err != nil || counters[member] != expected {
		t.Errorf("actual counters %v, %v, expected %d bytes from %v", counters, err, expected, member)
	}
}
