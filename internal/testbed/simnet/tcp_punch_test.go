package simnet_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// household is the network of one member.
type household struct {
	nat            simnet.NAT
	filter         simnet.Filter
	afterDiscovery func(*simnet.Host) // or nil
}

var withoutUDP = household{nat: simnet.PortPreserving, filter: simnet.Filter{DropsUDP: true}}

// startHouseholds returns the coordinator, and a member in each household after it has discovered its route.
func startHouseholds(t *testing.T, network *simnet.Network, households ...household) (coordinator *transport.Endpoint, members []*transport.Endpoint) {
	t.Helper()
	authority := identitytest.NewAuthority(t)
	coordinator, _ = startServers(t, network, authority)
	for index, home := range households {
		link := homeLink
		link.Filter = home.filter
		machine := network.AddHost(simnet.HostConfig{Link: link, NAT: home.nat})
		member, err := transport.Listen(transport.Config{Identity: identitytest.NewMember(t, authority, identity.MemberID(index+1)), Host: newHost(machine)})
		expectError(t, "Listen", err, nil)
		t.Cleanup(func() { expectError(t, "Close", member.Close(), nil) })
		registerMember(t, member, coordinator, func() {})
		if home.afterDiscovery != nil {
			home.afterDiscovery(machine)
		}
		members = append(members, member)
	}
	return coordinator, members
}

func TestMemberWithoutUDPPunchesTCP(t *testing.T) {
	resetting := household{nat: simnet.PortPreserving, filter: simnet.Filter{DropsUDP: true, ResetsSYNs: true}}
	for _, test := range []struct {
		other    household
		expected error
	}{
		{withoutUDP, nil},
		{resetting, nil},
		{household{nat: simnet.NoNAT}, nil},
		{household{nat: simnet.PortPreserving}, nil},
		{household{nat: simnet.PortTranslating}, transport.ErrUnreachable},
		{household{nat: simnet.Symmetric, filter: withoutUDP.filter}, transport.ErrUnreachable},
	} {
		for _, households := range [][]household{{withoutUDP, test.other}, {test.other, withoutUDP}, {resetting, test.other}} {
			runInNetwork(t, func(t *testing.T, network *simnet.Network) {
				_, members := startHouseholds(t, network, households...)
				for range 2 { // The second connection reuses the address pair.
					start := time.Now()
					dialed, accepted, err := connectMembers(t, members)
					expectError(t, fmt.Sprint("Connect ", households), err, test.expected)
					if err != nil {
						return
					}
					expectBetween(t, "seconds to connect", time.Since(start).Seconds(), 0, 1)
					expectBetween(t, "throughput over the link rate", exchangeBlocks(t, dialed, accepted, 5*time.Second)/homeLink.UplinkBytesPerSecond, 0.5, 1)
					expectError(t, "Close", errors.Join(dialed.Close(), accepted.Close()), nil)
					time.Sleep(time.Minute)
				}
			})
		}
	}
}

func TestCrossedTCPPunchesGiveOneConnection(t *testing.T) {
	for offset := -100 * time.Millisecond; offset <= 100*time.Millisecond; offset += 5 * time.Millisecond {
		runInNetwork(t, func(t *testing.T, network *simnet.Network) {
			_, members := startHouseholds(t, network, withoutUDP, withoutUDP)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			results := make(chan string)
			for index, source := range members {
				target := members[1-index]
				go func() {
					time.Sleep(offset * time.Duration(2*index-1))
					_, err := source.Connect(ctx, target.Identity().Member(), target.Route(), func() error {
						time.AfterFunc(30*time.Millisecond, func() { _ = target.Answer(ctx, source.Identity().Member(), source.Route()) })
						return nil
					})
					results <- fmt.Sprint("dialled ", err == nil)
				}()
				go func() {
					_, err := source.Accept(ctx)
					results <- fmt.Sprint("accepted ", err == nil)
				}()
			}
			counts := map[string]int{}
			for range 4 {
				counts[<-results]++
			}
			if counts["dialled true"] != 1 || counts["accepted true"] != 1 {
				t.Errorf("offset %v: actual %v, expected one dialled and one accepted connection", offset, counts)
			}
		})
	}
}

func TestMemberWhoseTCPPunchesAllFailBecomesRestricted(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		coordinator, members := startHouseholds(t, network, household{nat: simnet.PortPreserving, filter: simnet.Filter{DropsUDP: true, OnlyRemotePort: 7400}}, withoutUDP)
		expectClass := func(expected wire.Reachability) {
			t.Helper()
			if actual := registerMember(t, members[0], coordinator, func() {}).Reachability; actual != expected {
				t.Fatalf("actual class %s, expected %s", actual, expected)
			}
		}
		for range 6 {
			expectClass(wire.TCPOnly)
			_, _, err := connectMembers(t, members)
			expectError(t, "Connect", err, context.DeadlineExceeded)
		}
		expectClass(wire.Restricted)
	})
}
