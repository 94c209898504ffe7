package simnet_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
	"pollen/internal/transport/connecttest"
	"pollen/internal/transport/nat/entries"
)

// counterSource makes the ports of a search the same in every run. It is safe for concurrent use.
type counterSource struct{ count atomic.Uint64 }

func (s *counterSource) Uint64() uint64 { return rand.NewPCG(s.count.Add(1), 0).Uint64() }

func newHost(machine *simnet.Host) host.Host {
	return host.Host{Network: machine.NewProcess(), Entropy: new(counterSource)}
}

func startEndpoint(t *testing.T, machine *simnet.Host, node *identity.Identity) *transport.Endpoint {
	t.Helper()
	endpoint, err := transport.Listen(transport.Config{Identity: node, Address: ":7400", Host: newHost(machine)})
	expectError(t, "Listen", err, nil)
	t.Cleanup(func() { expectError(t, "Close", endpoint.Close(), nil) })
	return endpoint
}

// discardMessages returns the number of messages that conn received before it failed.
func discardMessages(conn *transport.Conn) (messageCount int) {
	for ; ; messageCount++ {
		if _, err := conn.Receive(); err != nil {
			return messageCount
		}
	}
}

// registerMember connects member to coordinator, and returns the route that it discovers.
func registerMember(t *testing.T, member, coordinator *transport.Endpoint, beforeDiscovery func()) wire.Route {
	t.Helper()
	dialed, err := member.Dial(t.Context(), "coordinator.test:7400")
	expectError(t, "Dial", err, nil)
	accepted, err := coordinator.Accept(t.Context())
	expectError(t, "Accept", err, nil)
	go discardMessages(accepted)
	beforeDiscovery()
	return member.DiscoverRoute(t.Context(), dialed, accepted.RemoteAddress(), "origin.test:7400")
}

// startServers returns the coordinator, and the hosts by role.
func startServers(t *testing.T, network *simnet.Network, authority *identity.Authority) (*transport.Endpoint, map[identity.Role]*simnet.Host) {
	t.Helper()
	hosts := map[identity.Role]*simnet.Host{
		identity.RoleOrigin:      network.AddHost(simnet.HostConfig{Name: "origin.test"}),
		identity.RoleCoordinator: network.AddHost(simnet.HostConfig{Name: "coordinator.test"}),
	}
	startEndpoint(t, hosts[identity.RoleOrigin], identitytest.NewServer(t, authority, identity.RoleOrigin))
	return startEndpoint(t, hosts[identity.RoleCoordinator], identitytest.NewServer(t, authority, identity.RoleCoordinator)), hosts
}

// startMembers returns a member behind each NAT, after it has discovered its route.
func startMembers(t *testing.T, network *simnet.Network, kinds ...simnet.NAT) (members []*transport.Endpoint) {
	t.Helper()
	authority := identitytest.NewAuthority(t)
	coordinator, _ := startServers(t, network, authority)
	for index, kind := range kinds {
		member := startEndpoint(t, network.AddHost(simnet.HostConfig{Link: homeLink, NAT: kind}), identitytest.NewMember(t, authority, identity.MemberID(index+1)))
		registerMember(t, member, coordinator, func() {})
		members = append(members, member)
	}
	return members
}

func TestRouteDiscoveredDuringAnOutageIsDiscoveredAgain(t *testing.T) {
	for _, test := range []struct {
		kind        simnet.NAT
		offlineRole identity.Role
		expected    wire.Reachability
	}{
		{simnet.NoNAT, identity.RoleCoordinator, wire.Public},
		{simnet.PortPreserving, identity.RoleOrigin, wire.Punchable}, // Conclusive, but the first of its process.
		{simnet.PortTranslating, identity.RoleOrigin, wire.Punchable},
		{simnet.Symmetric, identity.RoleOrigin, wire.Symmetric},
	} {
		runInNetwork(t, func(t *testing.T, network *simnet.Network) {
			authority := identitytest.NewAuthority(t)
			coordinator, hosts := startServers(t, network, authority)
			member := startEndpoint(t, network.AddHost(simnet.HostConfig{Link: homeLink, NAT: test.kind}), identitytest.NewMember(t, authority, 1))
			route := registerMember(t, member, coordinator, func() { hosts[test.offlineRole].SetOffline(true) })
			hosts[test.offlineRole].SetOffline(false)
			recheckCount := 0
			for isWaiting := true; isWaiting; {
				select {
				case <-member.NetworkChanged():
					route, recheckCount = registerMember(t, member, coordinator, func() {}), recheckCount+1
				case <-time.After(time.Hour):
					isWaiting = false
				}
			}
			if route.Reachability != test.expected || recheckCount != 1 {
				t.Errorf("NAT %d: actual %s after %d more discoveries, expected %s after 1", test.kind, route.Reachability, recheckCount, test.expected)
			}
		})
	}
}

// connectMembers connects member 1 to member 2.
func connectMembers(t *testing.T, members []*transport.Endpoint) (dialed, accepted *transport.Conn, err error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	return connecttest.ConnectMembers(ctx, members[0], members[1], 30*time.Millisecond)
}

func TestMembersConnectThroughEachPairOfNATs(t *testing.T) {
	expectedPaths := [6][4]string{
		simnet.NoNAT:           {"TCP", "TCP", "TCP", "TCP"},
		simnet.PortPreserving:  {"TCP", "TCP", "QUIC", "none"},
		simnet.PortTranslating: {"TCP", "QUIC", "QUIC", "none"},
		simnet.Symmetric:       {"TCP", "QUIC", "QUIC", "none"},
		simnet.PortBlock:       {"TCP", "QUIC", "QUIC", "none"},
		simnet.Sequential:      {"TCP", "QUIC", "QUIC", "none"},
	}
	for source, row := range expectedPaths {
		for target, expected := range row {
			runInNetwork(t, func(t *testing.T, network *simnet.Network) {
				members := startMembers(t, network, simnet.NAT(source), simnet.NAT(target))
				dialed, _, err := connectMembers(t, members)
				// Within the limit of router entries, a search of all ports succeeds two times in five.
				for attempt := 1; err != nil && simnet.NAT(source) == simnet.Symmetric && attempt < 30; attempt++ {
					time.Sleep(entries.Lifetime)
					dialed, _, err = connectMembers(t, members)
				}
				actual := "TCP"
				switch {
				case errors.Is(err, transport.ErrUnreachable):
					actual = "none"
				case err != nil:
					actual = err.Error()
				case dialed.NetConn() == nil:
					actual = "QUIC"
				}
				if actual != expected {
					t.Errorf("path from NAT %d to NAT %d: actual %s, expected %s", source, target, actual, expected)
				}
			})
		}
	}
}

// exchangeBlocks sends blocks in both directions for duration, and returns the rate of one.
func exchangeBlocks(t *testing.T, dialed, accepted *transport.Conn, duration time.Duration) (bytesPerSecond float64) {
	t.Helper()
	for _, conn := range []*transport.Conn{dialed, accepted} {
		go func() {
			for conn.Send(&wire.Block{Data: make([]byte, wire.BlockSize)}) == nil {
			}
		}()
	}
	go discardMessages(dialed)
	expectError(t, "SetReadDeadline", accepted.SetReadDeadline(time.Now().Add(duration)), nil)
	return float64(discardMessages(accepted)*wire.BlockSize) / duration.Seconds()
}

func TestPacerMeasuresTheUplink(t *testing.T) {
	for _, kind := range []simnet.NAT{simnet.NoNAT, simnet.PortTranslating} {
		runInNetwork(t, func(t *testing.T, network *simnet.Network) {
			members := startMembers(t, network, kind, kind)
			dialed, accepted, err := connectMembers(t, members)
			expectError(t, "Connect", err, nil)
			throughput := exchangeBlocks(t, dialed, accepted, 30*time.Second)
			expectBetween(t, "throughput over the link rate", throughput/homeLink.UplinkBytesPerSecond, 0.8, 1)
			expectBetween(t, "Pacer.Rate over the link rate", members[0].Uplink().Rate()/homeLink.UplinkBytesPerSecond, 0.8, 1.05)
		})
	}
}
