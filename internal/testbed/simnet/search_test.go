package simnet_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
	"pollen/internal/transport/nat"
	"pollen/internal/transport/nat/entries"
)

func TestSearchOfAKnownRangeTakesFewRouterEntries(t *testing.T) {
	const searchCount = 40
	for kind, maxMeanEntries := range map[simnet.NAT]float64{simnet.Sequential: 10, simnet.PortBlock: 45} {
		runInNetwork(t, func(t *testing.T, network *simnet.Network) {
			members := startMembers(t, network, kind, simnet.PortPreserving)
			successCount, entryCount := 0, 0
			for range searchCount {
				time.Sleep(entries.Lifetime + time.Second)
				if dialed, accepted, err := connectMembers(t, members); err == nil {
					successCount++
					expectError(t, "Close", errors.Join(dialed.Close(), accepted.Close()), nil)
				} else {
					t.Log(err)
				}
				for _, member := range members {
					entryCount += entries.Limit - member.CountFreeEntries(entries.Server)
				}
			}
			expectBetween(t, "successes", float64(successCount), searchCount-3, searchCount)
			expectBetween(t, "mean entries of one side", float64(entryCount)/searchCount/2, 1, maxMeanEntries)
		})
	}
}

// The member registers while a search of its previous process still holds the entries.
func TestSequentialPortsArePredictedWithoutSamplesOrACoordinator(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		authority := identitytest.NewAuthority(t)
		coordinator, hosts := startServers(t, network, authority)
		var members []*transport.Endpoint
		for index, kind := range []simnet.NAT{simnet.Sequential, simnet.PortPreserving} {
			member := startEndpoint(t, network.AddHost(simnet.HostConfig{Link: homeLink, NAT: kind}), identitytest.NewMember(t, authority, identity.MemberID(index+1)))
			_ = member.AnswerSearch(t.Context(), 9, netip.MustParseAddr("192.0.2.200"), nat.PortRange{First: 2000, Count: 1000}, func(bool) {})
			registerMember(t, member, coordinator, func() {})
			members = append(members, member)
		}
		hosts[identity.RoleCoordinator].SetOffline(true)
		for range 40 {
			time.Sleep(entries.Lifetime)
			dialed, accepted, err := connectMembers(t, members)
			expectError(t, "Connect", err, nil)
			expectError(t, "Close", errors.Join(dialed.Close(), accepted.Close()), nil)
		}
	})
}

// No other member ever answers, so every attempt runs to its end.
func TestAllKindsOfFlowsShareTheLimitAndLeaveRoomForServers(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		authority, silent := identitytest.NewAuthority(t), netip.MustParseAddr("192.0.2.200")
		coordinator, _ := startServers(t, network, authority)
		machine := network.AddHost(simnet.HostConfig{Link: homeLink, NAT: simnet.PortPreserving})
		member := startEndpoint(t, machine, identitytest.NewMember(t, authority, 1))
		registerMember(t, member, coordinator, func() {})
		var attempts sync.WaitGroup
		for index := range uint16(1500) {
			other, address := identity.MemberID(2+index), netip.AddrPortFrom(silent, 2000+index*40)
			route := wire.Route{Reachability: []wire.Reachability{wire.Public, wire.Punchable}[index/4%2], Public: address, UDP: address, Local: address}
			attempts.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				switch index % 4 {
				case 0:
					_ = member.AnswerSearch(ctx, other, silent, nat.PortRange{First: address.Port(), Count: 60000}, func(bool) {})
				case 1:
					_, _ = member.SearchAndDial(ctx, other, func(context.Context, nat.PortRange) (netip.AddrPort, error) { return address, nil })
				case 2:
					_ = member.Answer(ctx, other, route)
				default:
					_, _ = member.Connect(ctx, other, route, func() error { return nil })
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		_, err := member.Dial(t.Context(), "origin.test:7400")
		expectError(t, "Dial", err, nil)
		attempts.Wait()
		times, peakCount := machine.ListFlowTimes(), 0
		for index, start := range times {
			end, _ := slices.BinarySearchFunc(times, start.Add(entries.Lifetime), time.Time.Compare)
			peakCount = max(peakCount, end-index)
		}
		expectBetween(t, "new flows in 120 s", float64(peakCount), 200, 256)
	})
}
