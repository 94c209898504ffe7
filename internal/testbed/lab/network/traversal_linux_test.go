package network

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/transport"
	"pollen/internal/transport/connecttest"
	"pollen/internal/transport/nat"
	"pollen/internal/transport/nat/entries"
)

// trialDirectoryVariable names a directory. If it is set, each pair of routers is
// measured measuredTrialCount times and gets a CSV file there.
const (
	trialDirectoryVariable = "POLLEN_TEST_TRIAL_DIRECTORY"
	measuredTrialCount     = 25
)

type routerKind struct {
	name, keys string
	expected   wire.Reachability
}

// homeNetwork opens sockets behind a router.
type homeNetwork struct {
	transport.SystemNetwork
	home Namespace
}

func callInside[T any](namespace Namespace, action func() (T, error)) (result T, err error) {
	err = namespace.runInside(func() (err error) {
		result, err = action()
		return err
	})
	return result, err
}

func (n homeNetwork) Listen(address string) (listener net.Listener, udp net.PacketConn, err error) {
	err = n.home.runInside(func() (err error) {
		listener, udp, err = n.SystemNetwork.Listen(address)
		return err
	})
	return listener, udp, err
}

func (n homeNetwork) ListenUDP(address netip.Addr) (net.PacketConn, error) {
	return callInside(n.home, func() (net.PacketConn, error) { return n.SystemNetwork.ListenUDP(address) })
}

func (n homeNetwork) DialTCP(ctx context.Context, source, target netip.AddrPort) (host.TCPSocket, error) {
	return callInside(n.home, func() (host.TCPSocket, error) { return n.SystemNetwork.DialTCP(ctx, source, target) })
}

func (n homeNetwork) FindSourceAddress(target netip.AddrPort) netip.Addr {
	address, _ := callInside(n.home, func() (netip.Addr, error) { return n.SystemNetwork.FindSourceAddress(target), nil })
	return address
}

// routerPair is two routers, an origin and a coordinator.
type routerPair struct {
	*Network
	t                   *testing.T
	kinds               [2]routerKind
	authority           *identity.Authority
	origin, coordinator *transport.Endpoint
}

func startRouterPair(t *testing.T, kinds [2]routerKind, overrides ...string) *routerPair {
	t.Helper()
	routers := fmt.Sprintf("nat.routers=[{share=0.5, %s}, {share=0.5, %s}]", kinds[0].keys, kinds[1].keys)
	p := &routerPair{t: t, kinds: kinds, authority: identitytest.NewAuthority(t)}
	p.Network = startNetwork(t, append(overrides, "members=2", "network.round_trip=30ms", routers)...)
	startServer := func(role scenario.Role, node *identity.Identity) *transport.Endpoint {
		return p.startEndpoint(transport.Config{Identity: node, Address: p.topology.Address(scenario.Node{Role: role}).String()})
	}
	p.origin = startServer(scenario.RoleOrigin, identitytest.NewServer(t, p.authority, identity.RoleOrigin))
	p.coordinator = startServer(scenario.RoleCoordinator, identitytest.NewServer(t, p.authority, identity.RoleCoordinator))
	return p
}

func (p *routerPair) requireNoError(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *routerPair) startEndpoint(config transport.Config) *transport.Endpoint {
	endpoint, err := transport.Listen(config)
	p.requireNoError(err)
	p.t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

// startMember returns a new member behind the router at side, after it has discovered its route.
func (p *routerPair) startMember(side, trial int) *transport.Endpoint {
	member := p.startEndpoint(transport.Config{
		Identity:       identitytest.NewMember(p.t, p.authority, identity.MemberID(1+side+2*trial)),
		EntryRateScale: p.plan.Scenario.NAT.EntryRateScale,
		Address:        fmt.Sprint(":", firstMemberPort+trial), Host: host.Host{Network: homeNetwork{home: p.byNumber[1+side].Home}},
	})
	dialed, err := member.Dial(p.t.Context(), p.coordinator.Address().String())
	p.requireNoError(err)
	accepted, err := p.coordinator.Accept(p.t.Context())
	p.requireNoError(err)
	go func() { _, _ = accepted.Receive() }() // It serves the dial-back.
	if actual := member.DiscoverRoute(p.t.Context(), dialed, accepted.RemoteAddress(), p.origin.Address().String()); actual.Reachability != p.kinds[side].expected {
		p.t.Fatalf("%+v: actual class %s", p.kinds[side], actual.Reachability)
	}
	return member
}

// runTrial connects two new members. record has the outcome, the milliseconds and each router's new entries.
func (p *routerPair) runTrial(trial int) (record string, connectErr error) {
	source, target := p.startMember(0, trial), p.startMember(1, trial)
	before, err := p.CountEntries()
	p.requireNoError(err)
	ctx, cancel := context.WithTimeout(p.t.Context(), receiveTimeout)
	defer cancel()
	start := time.Now()
	_, _, connectErr = connecttest.ConnectMembers(ctx, source, target, 30*time.Millisecond)
	duration := time.Since(start)
	after, err := p.CountEntries()
	p.requireNoError(err)
	return fmt.Sprintf("%t,%d,%d,%d\n", connectErr == nil, duration.Milliseconds(), after[1]-before[1], after[2]-before[2]), connectErr
}

// checkTraversal requires a connection within maxTrialCount trials.
func checkTraversal(t *testing.T, kinds [2]routerKind, maxTrialCount int, overrides ...string) {
	t.Helper()
	name := strings.Join(append([]string{kinds[0].name, kinds[1].name}, overrides...), ",")
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		if !enterWithNAT(t) {
			return
		}
		pair, directory := startRouterPair(t, kinds, overrides...), os.Getenv(trialDirectoryVariable)
		var records []byte
		for trial, failureCount := 0, 0; trial < measuredTrialCount; trial++ {
			record, err := pair.runTrial(trial)
			if err != nil {
				failureCount++
			} else if directory == "" {
				return
			}
			if failureCount == maxTrialCount {
				t.Fatal(err)
			}
			records = append(records, record...)
		}
		pair.requireNoError(os.WriteFile(filepath.Join(directory, name+".csv"), records, 0o600))
	})
}

func TestMembersConnectThroughKernelNAT(t *testing.T) {
	const wholeSearchTrialCount = 3 // One such search in 100 fails by chance.
	cones := []routerKind{
		{"preserving", `port_allocation="preserving"`, wire.Punchable},
		{"translating", `port_allocation="random", mapping="endpoint-independent"`, wire.Punchable},
		{"address-filtering", `filtering="address-dependent"`, wire.Permissive},
		{"full-cone", `filtering="endpoint-independent"`, wire.Permissive},
	}
	symmetric := []routerKind{
		{"random", `port_allocation="random"`, wire.Symmetric},
		{"sequential", `port_allocation="sequential"`, wire.Symmetric},
		{"port-block", `port_block=1024`, wire.Symmetric},
	}
	for index, target := range cones {
		for _, source := range slices.Concat(cones[:index+1], symmetric) {
			switch kinds, filtersPorts := [2]routerKind{source, target}, target.expected == wire.Punchable; {
			case filtersPorts && source.name == "random":
				// The default limit allows a search that succeeds 44% of the time. A whole one takes 545 entries.
				checkTraversal(t, kinds, measuredTrialCount)
				checkTraversal(t, kinds, wholeSearchTrialCount, "nat.entry_rate_scale=3")
			case filtersPorts && source.name == "port-block":
				checkTraversal(t, kinds, wholeSearchTrialCount)
			default:
				checkTraversal(t, kinds, 1)
			}
		}
	}
	checkTraversal(t, [2]routerKind{cones[2], symmetric[0]}, 1)
	withoutUDP := routerKind{"without-udp", `udp_blocked=true`, wire.TCPOnly}
	for _, kinds := range [][2]routerKind{{withoutUDP, withoutUDP}, {withoutUDP, cones[0]}, {cones[0], withoutUDP}, {withoutUDP, cones[3]}, {cones[2], withoutUDP}} {
		checkTraversal(t, kinds, 1)
	}
	checkTraversal(t, [2]routerKind{symmetric[0], symmetric[0]}, 1, "nat.ipv6_share=1")
}

func TestPortSearchesLeaveRoomInTheRouterTable(t *testing.T) {
	if !enterWithNAT(t) {
		return
	}
	kinds := [2]routerKind{{"random", `port_allocation="random"`, wire.Symmetric}, {"preserving", `port_allocation="preserving"`, wire.Punchable}}
	pair := startRouterPair(t, kinds)
	source, silentTarget := pair.startMember(0, 0), pair.startMember(1, 0)
	for range 8 {
		if _, err := source.SearchAndDial(t.Context(), 2, func(context.Context, nat.PortRange) (netip.AddrPort, error) { return silentTarget.Route().UDP, nil }); err == nil {
			t.Fatal("the search succeeded without probes")
		}
	}
	counts, err := pair.CountEntries()
	pair.requireNoError(err)
	if counts[1] < entries.Limit/2 || counts[1] > entries.Limit {
		t.Errorf("actual entries %d, expected %d to %d", counts[1], entries.Limit/2, entries.Limit)
	}
}
