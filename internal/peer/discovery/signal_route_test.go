package discovery

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
	"pollen/internal/transport/nat"
)

// innerService is an address of the target's own network.
var innerService = netip.MustParseAddrPort("192.168.1.77:8080")

// claimScenario has a member behind a router, to which member 2 states routes.
type claimScenario struct {
	t                         *testing.T
	cluster                   *coordinatortest.Cluster
	target                    *Service
	targetMachine, ownMachine *simnet.Host
}

func (s claimScenario) sendAsPartner(message wire.Message) {
	s.target.addLink(2, packContent, func(wire.Message) {}).Handle(message)
}

// signalThroughCoordinator registers member 2 on machine with route, and signals the target.
func (s claimScenario) signalThroughCoordinator(machine *simnet.Host, route wire.Route) {
	device := identitytest.NewMember(s.t, s.cluster.Authority, 2)
	endpoint, err := transport.Listen(transport.Config{Identity: device, Host: host.Host{Network: machine.NewProcess()}, Address: ":7411"})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { endpoint.Close() })
	conn, err := endpoint.Dial(s.t.Context(), s.cluster.Addresses[0])
	if err == nil {
		report := wire.Report{Content: packContent, State: wire.StateDownloading, TradesPack: true}
		err = conn.Send(&wire.Register{Report: report}, &wire.RouteUpdate{Route: route}, &wire.Signal{Target: 1})
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

// countInnerBytes returns the bytes that the target sends to innerService after claim, while it looks for partners.
func countInnerBytes(t *testing.T, claim func(s claimScenario, neighbour wire.Route)) (byteCount int64) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		s := claimScenario{t, cluster, nil, network.AddHost(simnet.HostConfig{NAT: simnet.PortPreserving}), network.AddHost(simnet.HostConfig{})}
		s.target = startIdleMember(t, cluster, s.targetMachine)
		public := netip.AddrPortFrom(s.targetMachine.Address(), 7411)
		claim(s, wire.Route{Reachability: wire.Punchable, Public: public, UDP: public, Local: innerService})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s.target.getQueue(packContent)
		s.cluster.Machines[0].SetLink(simnet.Link{Delay: 2 * lateAnswerDelay}) // The address book is used meanwhile.
		_, _ = s.target.Connect(ctx, packContent, func(identity.MemberID) bool { return false })
		byteCount = s.targetMachine.SentBytesTo(innerService.Addr())
	})
	return byteCount
}

func TestNoClaimDirectsAMemberIntoItsOwnNetwork(t *testing.T) {
	senders := map[string]func(claimScenario, wire.Contact){
		"signal":        func(s claimScenario, c wire.Contact) { s.sendAsPartner(&wire.Signal{Target: 1, Source: c}) },
		"own contact":   func(s claimScenario, c wire.Contact) { s.sendAsPartner(&wire.PeerInfo{Contact: c}) },
		"early contact": func(s claimScenario, c wire.Contact) { s.target.RecordContact(2, c) },
		"gossip": func(s claimScenario, c wire.Contact) {
			s.sendAsPartner(&wire.Candidates{Content: packContent, Contacts: []wire.Contact{c}})
		},
		"coordinator": func(s claimScenario, c wire.Contact) { s.signalThroughCoordinator(s.ownMachine, c.Route) },
	}
	routes := map[string]func(neighbour wire.Route) wire.Route{
		"local address":  func(neighbour wire.Route) wire.Route { return neighbour },
		"public address": func(wire.Route) wire.Route { return wire.Route{Public: innerService} },
		"UDP address": func(neighbour wire.Route) wire.Route {
			return wire.Route{Reachability: wire.Punchable, Public: neighbour.Public, UDP: innerService}
		},
	}
	for senderName, send := range senders {
		for routeName, buildRoute := range routes {
			claim := func(s claimScenario, neighbour wire.Route) {
				send(s, wire.Contact{Member: 2, Route: buildRoute(neighbour)})
			}
			if actual := countInnerBytes(t, claim); actual != 0 {
				t.Errorf("%s with a false %s: actual %d bytes to %s, expected none", senderName, routeName, actual, innerService)
			}
		}
	}
}

func TestMemberDialsANeighbourThatTheCoordinatorSeesBehindItsRouter(t *testing.T) {
	if countInnerBytes(t, func(s claimScenario, neighbour wire.Route) { s.signalThroughCoordinator(s.targetMachine, neighbour) }) == 0 {
		t.Errorf("nothing was sent to %s", innerService)
	}
}

func TestPartnersClaimKeepsTheLocalAddressThatACoordinatorHasStated(t *testing.T) {
	m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
	neighbour := newPublicContact(2, 7400)
	neighbour.Route.Local = innerService
	m.book.addContact(neighbour, packContent, time.Now())
	m.addLink(2, packContent, func(wire.Message) {}).Handle(&wire.PeerInfo{Contact: neighbour})
	if actual := m.book.entries[2].contact; actual != neighbour {
		t.Errorf("actual contact %+v, expected %+v", actual, neighbour)
	}
}

func TestLocalAddressOutlastsAChangeOfTheOtherAddresses(t *testing.T) {
	m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
	neighbour := newPublicContact(2, 7400)
	neighbour.Route.Local = innerService
	m.book.addContact(neighbour, packContent, time.Now())
	neighbour.Route.Reachability, neighbour.Route.UDP = wire.Punchable, neighbour.Route.Public
	m.addLink(2, packContent, func(wire.Message) {}).Handle(&wire.PeerInfo{Contact: neighbour})
	if actual := m.book.entries[2].contact; actual != neighbour {
		t.Errorf("actual contact %+v, expected %+v", actual, neighbour)
	}
}

// The coordinator introduces only one of two members to the other, and either may have to dial during an outage.
func TestConnectionProvesThePartnersLocalAddress(t *testing.T) {
	otherPort := netip.AddrPortFrom(innerService.Addr(), innerService.Port()+1)
	for remoteAddress, isProved := range map[netip.AddrPort]bool{innerService: true, otherPort: false} {
		m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
		neighbour := newPublicContact(2, 7400)
		neighbour.Route.Local = innerService
		link := m.addLink(2, packContent, func(wire.Message) {})
		link.remoteAddress = remoteAddress
		link.Handle(&wire.PeerInfo{Contact: neighbour})
		if actual := m.book.entries[2].contact.Route.Local; (actual == innerService) != isProved {
			t.Errorf("connection from %s: actual local address %s, expected %s to be kept: %t", remoteAddress, actual, innerService, isProved)
		}
	}
}

// The sender shares only the target's public address, and does not have the local one that it states.
func TestKnownIssueStrangerBehindTheSameNATDirectsOnlyDatagramsToAPrivateAddress(t *testing.T) {
	const packetBytes = nat.DatagramBytes + 42 // with the headers of Ethernet, IPv4 and UDP
	claim := func(s claimScenario, route wire.Route) { s.signalThroughCoordinator(s.targetMachine, route) }
	if actual := countInnerBytes(t, claim); actual == 0 || actual%packetBytes != 0 {
		t.Errorf("actual %d bytes to %s, expected only packets of %d", actual, innerService, packetBytes)
	}
}
